package io.sentinelsync.simulation;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.sentinelsync.core.BackgroundBudget;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.ingest.protocol.AsyncCursor;
import io.sentinelsync.ingest.protocol.AsyncSource;
import io.sentinelsync.ingest.protocol.SharedReadMethods.Poll;
import io.sentinelsync.ingest.protocol.SharedReadMethods.ReadResult;
import io.sentinelsync.ingest.protocol.SourceReader;
import io.sentinelsync.ingest.protocol.SpoolMethods;
import io.sentinelsync.ingest.protocol.SpoolMethods.ReadOutcome;
import io.sentinelsync.ingest.protocol.SpoolMethods.ReadReply;
import io.sentinelsync.ingest.protocol.SpoolMethods.ReadRequest;
import io.sentinelsync.ingest.protocol.SpoolNode;
import io.sentinelsync.ingest.protocol.SpoolSettings;
import io.sentinelsync.ingest.protocol.SpoolStatus;
import io.sentinelsync.ingest.spool.EventCodec;
import io.sentinelsync.ingest.spool.Spool;
import io.sentinelsync.replicator.ReplicatorSettings;
import io.sentinelsync.rpc.RpcError;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.sentinel.ParsedSentinel;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs the production {@link SpoolNode} on a model disk, the model source and the simulated network. */
final class ModelSpool implements SpoolMethods.Registry, AsyncSource {
    final NodeId id;
    final ModelDisk disk;

    /** By method name. */
    final Map<String, Integer> requestCounts = new TreeMap<>();

    private final Simulation simulation;
    private final Map<RpcMethod<?, ?>, Function<?, ?>> handlers = new HashMap<>();
    private final Map<Long, ReadRequest> sharedReads = new HashMap<>();
    private ModelProcess process;
    private SpoolNode node;
    private ModelSource.Cursor cursor;

    long maxBytes = Long.MAX_VALUE;
    boolean isCutOffFromSource;
    boolean ignoresMetadata;
    boolean hasFailed;
    long maxPollReplyBytes;
    long sentEventCount;
    boolean refusesReads;
    boolean refusesCopies;
    boolean refusesHeartbeats;
    boolean failsSentinelReads;
    Duration readDelay = Duration.ZERO;
    private Duration lag = Duration.ZERO;

    ModelSpool(Simulation simulation, NodeId id) {
        this.simulation = simulation;
        this.id = id;
        disk = new ModelDisk(simulation.loop);
        SpoolNode.registerHandlers(this, () -> node);
    }

    /** Starts a process on the disk, unless one is running. While the disk cannot be read, it tries again every second. */
    void startSpool() {
        if (process == null || process.isCrashed()) {
            Spool spool;
            try {
                spool = new Spool(disk);
            } catch (ServiceException e) {
                simulation.loop.scheduleTask(Duration.ofSeconds(1), this::startSpool);
                return;
            }
            ReplicatorSettings settings = Simulation.SETTINGS;
            process = new ModelProcess(simulation, id);
            node = new SpoolNode(
                    id,
                    spool,
                    simulation.listStreamFilters(),
                    this,
                    process,
                    new SpoolSettings(
                            settings.fetchInterval(),
                            settings.keepaliveInterval(),
                            settings.stallTimeout(),
                            1 << 20,
                            simulation.segmentBytes),
                    () -> maxBytes,
                    new SplittableRandom(simulation.loop.getRandom().nextLong()));
        }
    }

    void crashSpool() {
        process.crashProcess();
        if (cursor != null) {
            cursor.closeCursor();
        }
    }

    CompletableFuture<?> handOverEvents() {
        return node.handOverEvents();
    }

    boolean isReplacedBy(List<ModelSpool> successors) {
        return node.isReplacedBy(successors.stream().map(spool -> spool.id).toList());
    }

    /** Makes the spool's present and future cursors deliver each event only after {@code newLag}. */
    void setLag(Duration newLag) {
        lag = newLag;
        if (cursor != null) {
            cursor.lag = newLag;
        }
    }

    void pauseSpool(Duration duration) {
        process.pauseProcess(duration);
    }

    /** Lets the spool learn the present streams, after the delay of a message. */
    void sendMetadata() {
        process.receiveMessage(() -> {
            if (!ignoresMetadata) {
                node.setStreamFilters(simulation.listStreamFilters());
            }
        });
    }

    BackgroundBudget getBudget() {
        return process.getBackgroundBudget();
    }

    SpoolStatus getStatus() {
        return node.getStatus();
    }

    /** Returns the spool's latest cursor on the source, or null. */
    ModelSource.Cursor getCursor() {
        return cursor;
    }

    @SuppressWarnings("unchecked") // Each handler was registered with the types of its method.
    <Q, R> CompletableFuture<R> handleRequest(RpcMethod<Q, R> method, Q request) {
        boolean isRead = request instanceof ReadRequest || request instanceof Poll;
        requestCounts.merge(method.name(), 1, Integer::sum);
        if (request instanceof Poll poll) {
            poll.newReads().forEach(read -> sharedReads.put(read.id(), read));
        }
        if (process.isCrashed()
                || (refusesReads && isRead)
                || (refusesHeartbeats && method.name().equals("ingest.getState"))
                || (refusesCopies && request instanceof SpoolMethods.OfferRequest)) {
            return failedFuture(new ServiceException(RpcError.RPC_UNAVAILABLE, "The connection was refused."));
        }
        var arrival = new CompletableFuture<Q>();
        if (isRead && !readDelay.isZero()) {
            process.scheduleTask(readDelay.toNanos(), () -> arrival.complete(request));
        } else {
            process.runTask(() -> arrival.complete(request));
        }
        return arrival.thenCompose((Function<Q, CompletableFuture<R>>) handlers.get(method))
                .thenApply(reply -> {
                    if (refusesReads && isRead) {
                        throw new ServiceException(RpcError.RPC_UNAVAILABLE, "The connection was closed.");
                    }
                    if (request instanceof Poll) {
                        maxPollReplyBytes = Math.max(
                                maxPollReplyBytes,
                                ((List<ReadResult>) reply)
                                        .stream()
                                                .filter(result -> result.reply() != null)
                                                .mapToLong(result -> EventCodec.estimateSize(
                                                        result.reply().events()))
                                                .sum());
                        return (R) ((List<ReadResult>) reply)
                                .stream().map(this::introduceDefect).toList();
                    }
                    return reply instanceof ReadReply events
                            ? (R) introduceDefect((ReadRequest) request, events)
                            : reply;
                });
    }

    /** Sends one read that is not chained, as a stream of release 0.2.0 does. */
    @SuppressWarnings("unchecked") // The name determines the types.
    CompletableFuture<ReadReply> readEvents(ReadRequest request) {
        RpcMethod<?, ?> method = handlers.keySet().stream()
                .filter(each -> each.name().equals("ingest.readEvents") && each.version() == 2)
                .findFirst()
                .orElseThrow();
        return handleRequest((RpcMethod<ReadRequest, ReadReply>) method, request);
    }

    @Override
    public <Q, R> void register(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
        handlers.put(method, handler);
    }

    @Override
    public CompletableFuture<?> checkCollections(CollectionFilter filter) {
        throw new AssertionError("A reader must not depend on the state of the collections.");
    }

    @Override
    public CompletableFuture<AsyncCursor> openCursor(ShardId owner, CollectionFilter coverage, ResumeToken token) {
        if (isCutOffFromSource) {
            return process.callSource(() -> {
                throw new SourceException(SourceError.SOURCE_UNAVAILABLE, "The node cannot reach the source.");
            });
        }
        CollectionFilter selected = simulation.defect == Defect.SPOOL_CLAIMS_WIDER_COVERAGE
                ? CollectionFilter.of(List.of(), List.of("orders"))
                : coverage;
        return process.openSourceCursor(selected, token, opened -> {
            cursor = opened;
            opened.lag = lag;
        });
    }

    @Override
    public void requestBump() {
        simulation.sendStamp(new Stamp.Barrier(SourceReader.READER_ID, 0));
    }

    @Override
    public CompletableFuture<ParsedSentinel> readSentinel() {
        if (failsSentinelReads) {
            return CompletableFuture.failedFuture(new IOException("The read of the sentinel timed out."));
        }
        return process.callSource(() -> {
            simulation.source.checkAvailable();
            return SentinelDocument.parse(isCutOffFromSource ? null : simulation.source.getLastCommit().sentinel);
        });
    }

    private ReadResult introduceDefect(ReadResult result) {
        ReadRequest request = sharedReads.remove(result.readId());
        return result.reply() == null
                ? result
                : new ReadResult(result.readId(), introduceDefect(request, result.reply()), result.isDeferrable());
    }

    private ReadReply introduceDefect(ReadRequest request, ReadReply reply) {
        sentEventCount += reply.events().size();
        List<ChangeEvent> events = new ArrayList<>(reply.events());
        ReadOutcome outcome = reply.outcome();
        if (simulation.defect == Defect.SPOOL_OMITS_EVENT && simulation.loop.drawChance(0.05)) {
            events.removeIf(ChangeEvent.DocumentChange.class::isInstance);
        } else if (simulation.defect == Defect.CHANGEOVER_IS_NOT_VERIFIED
                && outcome == ReadOutcome.RESTARTED
                && request.offset() != null) {
            // The stream then takes the events since the last sentinel event for new ones.
            outcome = ReadOutcome.CONTINUED;
            events.remove(0);
        }
        long cursorId = simulation.defect == Defect.REOPEN_IS_NOT_REPORTED ? 1 : reply.cursorId();
        return new ReadReply(outcome, events, reply.nextOffset(), cursorId, reply.hasBacklog(), reply.withheldBytes());
    }
}
