package io.sentinelsync.simulator.primary;

import static java.util.Objects.requireNonNullElse;

import io.sentinelsync.core.Futures;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.simulator.Fault;
import io.sentinelsync.simulator.SimulatorConfig;
import io.sentinelsync.simulator.SourceBehavior;
import io.sentinelsync.simulator.query.ServerCode;
import io.sentinelsync.simulator.replica.LogHead;
import io.sentinelsync.simulator.replica.PrimaryProtocol;
import io.sentinelsync.simulator.replica.PrimaryProtocol.EventPoll;
import io.sentinelsync.simulator.replica.PrimaryProtocol.LogRequest;
import io.sentinelsync.simulator.replica.PrimaryProtocol.LogResponse;
import io.sentinelsync.simulator.replica.SourceState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;

/** A router's copy of the newest {@link LogHead} that it has received. Thread-safe. */
public final class LogHeadCache {
    /** The state poll doubles as the failure detector of the primary. */
    private static final Duration STATE_POLL_TIMEOUT = PrimaryProtocol.POLL_INTERVAL.multipliedBy(3);

    private final SimulatorConfig config;
    private final PrimaryClient primary;
    private final Executor executor;
    private volatile LogHead head;
    private volatile boolean isClosed;

    /** Starts to follow the primary's state. Polls are restarted on {@code executor}. */
    public LogHeadCache(SimulatorConfig config, PrimaryClient primary, Executor executor) {
        this.config = config;
        this.primary = primary;
        this.executor = executor;
        head = new LogHead(0, 0, 0, SourceState.createInitial(config));
        pollState();
    }

    public LogHead getHead() {
        return head;
    }

    public SourceBehavior getBehavior() {
        return head.state().resolveBehavior(config);
    }

    /** Returns the active faults of a type that does not select streams. */
    public <T extends Fault.Timed> List<T> findFaults(Class<T> type) {
        return head.state().findFaults(type, "", System.currentTimeMillis());
    }

    /** Returns the active faults of {@code type} that a random draw selects for one command. */
    public <T extends Fault.Probabilistic> List<T> drawFaults(Class<T> type) {
        List<T> faults = findFaults(type);
        return faults.isEmpty()
                ? faults
                : faults.stream()
                        .filter(fault -> ThreadLocalRandom.current().nextDouble() < fault.probability())
                        .toList();
    }

    /** Fails while a {@link Fault.SourceFailover} lasts. */
    public void checkNoFailover() {
        if (!findFaults(Fault.SourceFailover.class).isEmpty()) {
            throw ServerCode.SHUTDOWN_IN_PROGRESS.createError(
                    "A failover is in progress; the command was not executed.");
        }
    }

    /** Returns a head that includes every write acknowledged before this call. */
    public CompletableFuture<LogHead> readLatestHead() {
        return readLog(PrimaryProtocol.READ_HEAD, 0).thenApply(response -> head);
    }

    /** Calls {@code method} and adopts the head of its response before the result completes. */
    public CompletableFuture<LogResponse> readLog(RpcMethod<LogRequest, LogResponse> method, long afterIndex) {
        return primary.callPrimary(
                        method, new LogRequest(afterIndex, head.state().version()))
                .thenApply(this::adoptHead);
    }

    /** Equals {@link #readLog} for one of the pipelined polls of {@code sessionId}. */
    public CompletableFuture<LogResponse> pollEvents(long sessionId, long afterIndex) {
        return primary.callPrimary(
                        PrimaryProtocol.POLL_EVENTS,
                        new EventPoll(
                                sessionId,
                                new LogRequest(afterIndex, head.state().version())))
                .thenApply(this::adoptHead);
    }

    public boolean isClosed() {
        return isClosed;
    }

    public void close() {
        isClosed = true;
    }

    private void pollState() {
        if (!isClosed) {
            Futures.onCompletion(
                    primary.callPrimary(
                                    PrimaryProtocol.POLL_STATE,
                                    new LogRequest(0, head.state().version()),
                                    STATE_POLL_TIMEOUT)
                            .thenApply(this::adoptHead),
                    (response, failure) -> pollState(),
                    executor);
        }
    }

    private synchronized LogResponse adoptHead(LogResponse response) {
        if (response.entryIndex() > head.entryIndex()) {
            head = new LogHead(
                    response.entryIndex(),
                    response.commitIndex(),
                    response.truncatedIndex(),
                    requireNonNullElse(response.state(), head.state()));
        }
        return response;
    }
}
