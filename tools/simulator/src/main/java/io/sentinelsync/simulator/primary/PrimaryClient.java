package io.sentinelsync.simulator.primary;

import io.sentinelsync.core.Address;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.simulator.SimulatorConfig;
import io.sentinelsync.simulator.SimulatorError;
import io.sentinelsync.simulator.replica.Delays;
import io.sentinelsync.simulator.replica.Mutation;
import io.sentinelsync.simulator.replica.PrimaryProtocol;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Sends calls to whichever voter is the primary. Thread-safe. */
public final class PrimaryClient {
    private static final Duration DISCOVERY_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private record Call(Address address, CompletableFuture<?> response) {}

    private final Rpc rpc;
    private final List<Address> voters;
    private final AtomicReference<@Nullable CompletableFuture<Address>> discovery = new AtomicReference<>();
    private final Set<Call> callsInFlight = ConcurrentHashMap.newKeySet();
    private volatile boolean isClosed;

    public PrimaryClient(SimulatorConfig config, Rpc rpc) {
        this.rpc = rpc;
        voters = config.listVoters().stream()
                .map(SimulatorConfig.Node::rpcAddress)
                .toList();
    }

    /** Executes {@code mutation} at most once and returns its BSON reply. After a failure its outcome is unknown. */
    public CompletableFuture<Bytes> submitMutation(Mutation mutation) {
        return callUntil(
                PrimaryProtocol.MUTATE, mutation, CALL_TIMEOUT, false, System.nanoTime() + DISCOVERY_TIMEOUT.toNanos());
    }

    /** Adds to a statistic. The increment is lost if the primary fails meanwhile. */
    public CompletableFuture<Bytes> addToCounter(String name, long increment) {
        return submitMutation(Mutation.createInternal(Mutation.Kind.ADD_TO_COUNTER, name, increment))
                .exceptionally(failure -> Bytes.EMPTY);
    }

    /** Calls an idempotent method, retrying for a few seconds while there is no primary. */
    public <Q, R> CompletableFuture<R> callPrimary(RpcMethod<Q, R> method, Q request) {
        return callPrimary(method, request, CALL_TIMEOUT);
    }

    <Q, R> CompletableFuture<R> callPrimary(RpcMethod<Q, R> method, Q request, Duration timeout) {
        return callUntil(method, request, timeout, true, System.nanoTime() + DISCOVERY_TIMEOUT.toNanos());
    }

    /** Fails current and future calls. */
    public void close() {
        isClosed = true;
        callsInFlight.forEach(
                call -> call.response().completeExceptionally(createUnavailableError("This node is stopping")));
    }

    private <Q, R> CompletableFuture<R> callUntil(
            RpcMethod<Q, R> method, Q request, Duration timeout, boolean isIdempotent, long deadlineNanos) {
        if (isClosed) {
            return CompletableFuture.failedFuture(createUnavailableError("This node is stopping"));
        }
        CompletableFuture<Address> primary = findPrimary();
        CompletableFuture<Address> bounded = primary.isDone()
                ? primary
                : primary.copy().orTimeout(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        return bounded.thenCompose(address -> callNode(address, method, request, timeout))
                .exceptionallyCompose(failure -> {
                    if (ServiceException.hasCode(failure, SimulatorError.SIMULATOR_COLLECTION_DROPPED)) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    if (primary.isDone()) {
                        discovery.compareAndSet(primary, null);
                    }
                    boolean isRetryable =
                            isIdempotent || ServiceException.hasCode(failure, SimulatorError.SIMULATOR_NOT_PRIMARY);
                    if (isClosed || !isRetryable || System.nanoTime() - deadlineNanos >= 0) {
                        return CompletableFuture.failedFuture(createUnavailableError(
                                ServiceException.unwrapFailure(failure).toString()));
                    }
                    return Delays.runAfter(
                            rpc.getEventLoops(),
                            PROBE_INTERVAL_NANOS,
                            () -> callUntil(method, request, timeout, isIdempotent, deadlineNanos));
                });
    }

    private <Q, R> CompletableFuture<R> callNode(Address address, RpcMethod<Q, R> method, Q request, Duration timeout) {
        CompletableFuture<R> response = rpc.call(address, method, request, timeout);
        var call = new Call(address, response);
        callsInFlight.add(call);
        return response.whenComplete((value, failure) -> callsInFlight.remove(call));
    }

    private CompletableFuture<Address> findPrimary() {
        CompletableFuture<Address> current = discovery.get();
        if (current != null) {
            return current;
        }
        var started = new CompletableFuture<Address>();
        if (!discovery.compareAndSet(null, started)) {
            return findPrimary();
        }
        probeVoters(started);
        return started;
    }

    private void probeVoters(CompletableFuture<Address> primary) {
        if (primary.isDone() || isClosed) {
            return;
        }
        for (Address voter : voters) {
            Futures.onSuccess(rpc.call(voter, PrimaryProtocol.PROBE, Bytes.EMPTY, PROBE_TIMEOUT), unused -> {
                if (primary.complete(voter)) {
                    failCallsToOthers(voter);
                }
            });
        }
        PeriodicTasks.scheduleOnce(
                rpc.getEventLoops(), () -> probeVoters(primary), PROBE_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
    }

    /** A paused or unreachable former primary would otherwise hold these calls until their timeout. */
    private void failCallsToOthers(Address primary) {
        for (Call call : callsInFlight) {
            if (!call.address().equals(primary)) {
                call.response()
                        .completeExceptionally(
                                new IOException("The primary moved from %s to %s".formatted(call.address(), primary)));
            }
        }
    }

    private static ServiceException createUnavailableError(String cause) {
        return new ServiceException(
                SimulatorError.SIMULATOR_UNAVAILABLE,
                "The primary is unavailable (%s). A write may or may not have been applied.".formatted(cause));
    }
}
