package io.sentinelsync.simulator.replica;

import static java.util.Objects.requireNonNullElse;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.raft.Member;
import io.sentinelsync.raft.RaftHost;
import io.sentinelsync.raft.ReplicatedLog;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.simulator.CommitPage;
import io.sentinelsync.simulator.SimulatorConfig;
import io.sentinelsync.simulator.SimulatorError;
import io.sentinelsync.simulator.SourceBehavior;
import io.sentinelsync.simulator.query.Filter;
import io.sentinelsync.simulator.query.OverlayPage;
import io.sentinelsync.simulator.query.SeededDocuments;
import io.sentinelsync.simulator.replica.PrimaryProtocol.CounterValues;
import io.sentinelsync.simulator.replica.PrimaryProtocol.EventPoll;
import io.sentinelsync.simulator.replica.PrimaryProtocol.LogRequest;
import io.sentinelsync.simulator.replica.PrimaryProtocol.LogResponse;
import io.sentinelsync.simulator.replica.PrimaryProtocol.PageRequest;
import io.sentinelsync.simulator.replica.SourceState.StoredCollection;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A voter: a member of the Raft group that serves {@link PrimaryProtocol} while it leads. */
public final class Replica implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
    private static final long GROUP_ID = 1;

    private final SimulatorConfig config;
    private final Rpc rpc;
    private final Executor workers;
    private final HeadWaiters waiters = new HeadWaiters();
    private final Throttle throttle = new Throttle(System.nanoTime());
    /** The index at which the next poll of each session starts. */
    private final Cache<Long, CompletableFuture<Long>> pollSessions =
            CacheBuilder.newBuilder().expireAfterAccess(Duration.ofSeconds(10)).build();

    /** Completes when the newest entry has been passed to the log, or has failed before that. */
    private final AtomicReference<CompletableFuture<Boolean>> lastSubmission =
            new AtomicReference<>(CompletableFuture.completedFuture(true));

    private final SourceStateMachine stateMachine;
    private final RaftHost host;
    private final ReplicatedLog log;
    private final MutationBatcher batcher;

    /** Opens the database and the log. Reads that need the disk run on {@code workers}. */
    public Replica(
            SimulatorConfig config,
            Map<String, SeededDocuments> seededByName,
            Rpc rpc,
            Executor workers,
            Consumer<Throwable> onFatalError) {
        this.config = config;
        this.rpc = rpc;
        this.workers = workers;
        Path directory = Path.of(config.dataDirectory()).toAbsolutePath();
        stateMachine = new SourceStateMachine(config, seededByName, directory.resolve("database"), waiters, workers);
        host = RaftHost.start(config.nodeId(), directory.resolve("raft"), rpc, onFatalError);
        List<Member> members = config.listVoters().stream()
                .map(node -> new Member(node.id(), node.rpcAddress()))
                .toList();
        log = host.openLog(GROUP_ID, members, true, stateMachine);
        batcher = new MutationBatcher(this::appendEntry, workers);
        long pollMillis = PrimaryProtocol.POLL_INTERVAL.toMillis();
        PeriodicTasks.scheduleTask(
                rpc.getEventLoops(), waiters::releaseAll, pollMillis, pollMillis, TimeUnit.MILLISECONDS);
        registerMethods();
    }

    @Override
    public void close() {
        host.close();
        stateMachine.close();
    }

    private void registerMethods() {
        register(PrimaryProtocol.PROBE, CompletableFuture::completedFuture);
        register(PrimaryProtocol.STEP_DOWN, request -> stepDown());
        register(PrimaryProtocol.MUTATE, this::executeMutation);
        register(
                PrimaryProtocol.READ_HEAD,
                request ->
                        commitNoOp().thenApply(done -> LogResponse.create(request, stateMachine.getHead(), List.of())));
        register(
                PrimaryProtocol.POLL_STATE,
                request -> waiters.awaitHead(
                                stateMachine::getHead, head -> head.state().version() > request.stateVersion())
                        .thenApply(done -> LogResponse.create(request, stateMachine.getHead(), List.of())));
        register(PrimaryProtocol.POLL_EVENTS, this::continueSession);
        register(PrimaryProtocol.READ_EVENTS, this::pollEvents);
        register(PrimaryProtocol.READ_PAGE, request -> CompletableFuture.supplyAsync(() -> readPage(request), workers));
        register(
                PrimaryProtocol.RESERVE_SCAN,
                byteCount -> CompletableFuture.completedFuture(
                        throttle.reserveScan(byteCount, getBehavior().snapshotReadMbPerSecond(), System.nanoTime())));
        register(
                PrimaryProtocol.READ_COMMITS,
                afterIndex -> commitNoOp()
                        .thenApplyAsync(
                                done -> CommitPage.compressPage(
                                        stateMachine.getStore().readCommits(afterIndex)),
                                workers));
        register(
                PrimaryProtocol.READ_COUNTERS,
                request -> commitNoOp()
                        .thenApplyAsync(
                                done -> new CounterValues(
                                        config.nodeId(), stateMachine.getStore().readCounters()),
                                workers));
    }

    private <Q, R> void register(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
        rpc.register(
                method,
                request -> log.isLeader()
                        ? handler.apply(request)
                        : CompletableFuture.failedFuture(createNotPrimaryError()));
    }

    /** Shares an entry with concurrent writes, so under load a linearizable read adds no Raft work. */
    private CompletableFuture<Bytes> commitNoOp() {
        return batcher.submitMutation(Mutation.NO_OP);
    }

    /**
     * Prepares entries concurrently and appends them in the order of the calls, so a small entry does not overtake a large
     * one. Statements are not prepared on arrival, because the results for a whole backlog would be evicted or outdated.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The nested future separates the submission from the commit.
    private CompletableFuture<Bytes> appendEntry(List<Mutation> mutations) {
        CompletableFuture<Void> prepared =
                CompletableFuture.runAsync(() -> stateMachine.prepareStatements(mutations), workers);
        var submitted = new CompletableFuture<Boolean>();
        return CompletableFuture.allOf(prepared, lastSubmission.getAndSet(submitted))
                .thenApply(done -> log.append(SourceStateMachine.encodeEntry(mutations, Instant.now())))
                .whenComplete((reply, failure) -> submitted.complete(true))
                .thenCompose(reply -> reply);
    }

    private CompletableFuture<Bytes> executeMutation(Mutation mutation) {
        long delayNanos =
                throttle.reserveWrite(mutation, getBehavior().documentWriteLimitPerSecond(), System.nanoTime());
        return Delays.runAfter(rpc.getEventLoops(), delayNanos, () -> batcher.submitMutation(mutation));
    }

    private CompletableFuture<LogResponse> continueSession(EventPoll poll) {
        LogRequest request = poll.request();
        CompletableFuture<LogResponse> response = requireNonNullElse(
                        pollSessions.getIfPresent(poll.sessionId()), CompletableFuture.completedFuture(0L))
                .thenCompose(sentIndex ->
                        pollEvents(new LogRequest(Math.max(sentIndex, request.afterIndex()), request.stateVersion())));
        pollSessions.put(
                poll.sessionId(), response.handle((sent, failure) -> failure == null ? sent.getLastIndex() : 0L));
        return response;
    }

    private CompletableFuture<LogResponse> pollEvents(LogRequest request) {
        long afterIndex = request.afterIndex();
        return waiters.awaitHead(stateMachine::getHead, head -> head.commitIndex() > afterIndex)
                // On a worker, because the completing thread also encodes and compresses the response.
                .thenApplyAsync(
                        done -> {
                            LogHead head = stateMachine.getHead();
                            List<EventBatch> recent = stateMachine.findRecentBatches(afterIndex);
                            boolean needsDisk = recent.isEmpty()
                                    && head.commitIndex() > afterIndex
                                    && head.truncatedIndex() <= afterIndex;
                            return LogResponse.create(
                                    request,
                                    head,
                                    needsDisk ? stateMachine.getStore().readEvents(afterIndex) : recent);
                        },
                        workers);
    }

    private OverlayPage readPage(PageRequest request) {
        if (stateMachine.getHead().entryIndex() < request.minEntryIndex()) {
            throw createNotPrimaryError();
        }
        OverlayPage page = stateMachine.getStore().readPage(request.collectionId(), request.ranges());
        StoredCollection collection =
                stateMachine.getHead().state().collections().get(request.namespace());
        if (collection == null
                || (collection.id() != request.collectionId()
                        && collection.computeSampleIndexId() != request.collectionId())) {
            throw new ServiceException(
                    SimulatorError.SIMULATOR_COLLECTION_DROPPED,
                    "The collection %s was dropped or renamed during the scan.".formatted(request.namespace()));
        }
        Filter filter = Filter.parse(request.query());
        List<OverlayPage.Entry> entries = page.entries().stream()
                .map(entry -> entry.document().length() == 0 || filter.matchesDocument(entry.document())
                        ? entry
                        : entry.withoutDocument())
                .toList();
        return new OverlayPage(entries, page.endKey());
    }

    private CompletableFuture<Bytes> stepDown() {
        List<SimulatorConfig.Node> voters = config.listVoters();
        NodeId successor = voters.get((voters.indexOf(config.findLocalNode()) + 1) % voters.size())
                .id();
        if (voters.size() > 1) {
            Futures.onCompletion(log.transferLeadership(successor), (done, failure) -> {
                if (failure != null) {
                    LOG.warn("The transfer of the primary to node={} failed: {}", successor, failure.toString());
                }
            });
        }
        return CompletableFuture.completedFuture(Bytes.EMPTY);
    }

    private SourceBehavior getBehavior() {
        return stateMachine.getHead().state().resolveBehavior(config);
    }

    private ServiceException createNotPrimaryError() {
        return new ServiceException(
                SimulatorError.SIMULATOR_NOT_PRIMARY, "node=%s is not the primary.".formatted(config.nodeId()));
    }
}
