package io.sentinelsync.rpc;

import io.sentinelsync.core.Address;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Remembers which member of a group last reported to lead, until a call to it fails. Thread-safe. */
public final class LeaderCache {
    private final AtomicReference<@Nullable Address> leader = new AtomicReference<>();
    private final Rpc rpc;
    private final Supplier<CompletableFuture<Address>> search;

    /** {@code search} selects the member to call while no leader is known. */
    public LeaderCache(Rpc rpc, Supplier<CompletableFuture<Address>> search) {
        this.rpc = rpc;
        this.search = search;
    }

    public void recordLeader(Address address) {
        leader.set(address);
    }

    /** Does nothing if another member has been recorded since {@code address}. */
    public void invalidateLeader(Address address) {
        leader.updateAndGet(current -> address.equals(current) ? null : current);
    }

    public Optional<Address> findLeader() {
        return Optional.ofNullable(leader.get());
    }

    /** Makes one attempt; a {@link RetryPolicy} repeats it across an election. */
    public <Q, R> CompletableFuture<R> callLeader(RpcMethod<Q, R> method, Q request, Duration timeout) {
        Address known = leader.get();
        return (known == null ? search.get() : CompletableFuture.completedFuture(known))
                .thenCompose(address -> rpc.call(address, method, request, timeout)
                        .whenComplete((response, failure) -> {
                            if (failure != null) {
                                invalidateLeader(address);
                            }
                        }));
    }
}
