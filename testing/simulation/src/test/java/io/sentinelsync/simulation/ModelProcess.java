package io.sentinelsync.simulation;

import io.sentinelsync.core.BackgroundBudget;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.ingest.protocol.AsyncCursor;
import io.sentinelsync.ingest.protocol.IngestEnvironment;
import io.sentinelsync.ingest.protocol.SpoolClient;
import io.sentinelsync.ingest.spool.SpoolError;
import io.sentinelsync.replicator.scan.ScanEnvironment;
import io.sentinelsync.rpc.RpcError;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One run of a process, with its clock and network. It can pause, and after a crash it runs nothing. */
final class ModelProcess implements IngestEnvironment, ScanEnvironment {
    private final Simulation simulation;
    private final EventLoop loop;
    private final NodeId id;
    private final BackgroundBudget budget;
    private long pausedUntilNanos = Long.MIN_VALUE;
    private boolean isCrashed;

    ModelProcess(Simulation simulation, NodeId id) {
        this.id = id;
        this.simulation = simulation;
        loop = simulation.loop;
        budget = new BackgroundBudget(1, loop.getNanos());
    }

    void crashProcess() {
        isCrashed = true;
    }

    boolean isCrashed() {
        return isCrashed;
    }

    void pauseProcess(Duration duration) {
        pausedUntilNanos = Math.max(pausedUntilNanos, loop.getNanos() + duration.toNanos());
    }

    /** Runs {@code action} as soon as the process is not paused, unless it has crashed. */
    void runTask(Runnable action) {
        if (isCrashed) {
            return;
        }
        if (loop.getNanos() < pausedUntilNanos) {
            scheduleTask(pausedUntilNanos - loop.getNanos(), action);
        } else {
            action.run();
        }
    }

    /** Runs {@code call} at the source, with a message in each direction. */
    <T> CompletableFuture<T> callSource(Supplier<T> call) {
        var result = new CompletableFuture<T>();
        loop.sendMessage(() -> {
            try {
                T value = call.get();
                receiveMessage(() -> result.complete(value));
            } catch (SourceException e) {
                receiveMessage(() -> result.completeExceptionally(e));
            }
        });
        return result;
    }

    /** Opens a cursor on the source, and passes it to {@code onOpened} there. */
    CompletableFuture<AsyncCursor> openSourceCursor(
            CollectionFilter filter, ResumeToken token, Consumer<ModelSource.Cursor> onOpened) {
        return callSource(() -> {
            ModelSource.Cursor cursor = simulation.source.openCursor(filter, token);
            onOpened.accept(cursor);
            return new AsyncCursor() {
                @Override
                public CompletableFuture<Batch> fetchBatch(long targetBytes) {
                    var commit = new CompletableFuture<Void>();
                    cursor.awaitCommit(() -> commit.complete(null));
                    return commit.thenCompose(unused -> callSource(() -> new Batch(
                            cursor.fetchBatch(1 << loop.getRandom().nextInt(10)),
                            simulation.source.holdsCursors && simulation.source.advancesHeldCursors)));
                }

                @Override
                public void close() {
                    cursor.closeCursor();
                }
            };
        });
    }

    void receiveMessage(Runnable action) {
        loop.sendMessage(() -> runTask(action));
    }

    @Override
    public boolean hasFailed(NodeId node) {
        return simulation.spools.get(listSpools().indexOf(node)).hasFailed;
    }

    @Override
    public SentinelEpoch getEpoch() {
        return simulation.metadata.getLocalEpoch();
    }

    @Override
    public boolean hasFeatureLevel6() {
        return simulation.hasFeatureLevel6;
    }

    @Override
    public boolean hasFeatureLevel7() {
        return simulation.hasFeatureLevel6 && simulation.hasFeatureLevel7;
    }

    @Override
    public SpoolClient getSpoolClient() {
        return simulation.getWorkerOfLeaders().spoolClient;
    }

    @Override
    public long createReadId() {
        return ++simulation.lastReadId;
    }

    @Override
    public BackgroundBudget getBackgroundBudget() {
        return budget;
    }

    @Override
    public long getNanos() {
        return loop.getNanos();
    }

    @Override
    public void scheduleTask(long delayNanos, Runnable task) {
        loop.scheduleTask(Duration.ofNanos(delayNanos), () -> runTask(task));
    }

    @Override
    public Executor getExecutor() {
        return task -> scheduleTask(0, task);
    }

    @Override
    public NodeId getNodeId() {
        return id;
    }

    @Override
    public List<NodeId> listWorkers() {
        return simulation.workers.stream().map(worker -> worker.id).toList();
    }

    /** Leaders learn of a crashed worker only from their calls, and so can disagree about it. */
    @Override
    public boolean isAlive(NodeId node) {
        return true;
    }

    @Override
    public List<NodeId> listSpools() {
        return simulation.spools.stream().map(spool -> spool.id).toList();
    }

    /** Both messages pass through the method's codecs, and either can be lost. */
    @Override
    public <Q, R> CompletableFuture<R> callNode(NodeId node, RpcMethod<Q, R> method, Q request, Duration timeout) {
        var result = new CompletableFuture<R>();
        scheduleTask(timeout.toNanos(), () -> {
            if (!result.isDone()) {
                result.completeExceptionally(new ServiceException(RpcError.RPC_TIMEOUT, "The call has timed out."));
            }
        });
        Q received = method.requestCodec().decode(method.requestCodec().encode(request));
        int workerIndex = listWorkers().indexOf(node);
        Supplier<CompletableFuture<R>> handler = () -> workerIndex >= 0
                ? simulation.workers.get(workerIndex).handleRequest(method, received)
                : simulation.spools.get(listSpools().indexOf(node)).handleRequest(method, received);
        if (!simulation.drawMessageFault()) {
            loop.sendMessage(() -> handler.get().whenComplete((reply, failure) -> {
                if (failure == null) {
                    Bytes encoded = method.responseCodec().encode(reply);
                    receiveMessage(() -> result.complete(method.responseCodec().decode(encoded)));
                } else if (ServiceException.hasCode(failure, RpcError.RPC_UNAVAILABLE)
                        || ServiceException.hasCode(failure, SpoolError.SPOOL_UNAVAILABLE)
                        || (workerIndex >= 0 && ServiceException.unwrapFailure(failure) instanceof ServiceException)) {
                    receiveMessage(() -> result.completeExceptionally(failure));
                } else {
                    reportDefect(failure);
                }
            }));
        }
        return result;
    }

    /** Fails the run from the event loop, where no future can swallow the failure. */
    @Override
    public void reportDefect(Throwable failure) {
        loop.scheduleTask(Duration.ZERO, () -> {
            throw new AssertionError(failure);
        });
    }
}
