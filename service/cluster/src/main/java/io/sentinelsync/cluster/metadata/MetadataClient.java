package io.sentinelsync.cluster.metadata;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.sentinelsync.core.Address;
import io.sentinelsync.core.CoalescedRead;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.raft.Member;
import io.sentinelsync.rpc.LeaderCache;
import io.sentinelsync.rpc.RetryPolicy;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcError;
import io.sentinelsync.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the metadata leader and calls it, retrying across elections. While only other nodes reach the leader, one of them
 * relays the calls. Thread-safe.
 */
final class MetadataClient {
    private static final Duration FIRST_CALL_TIMEOUT = FailureTimeouts.scaleMillis(700);
    private static final RetryPolicy RETRY_POLICY =
            new RetryPolicy(FIRST_CALL_TIMEOUT, Duration.ofMillis(40), FailureTimeouts.scaleMillis(10_000));

    /** A search starts again after this time, so that a silent node does not hide a newly elected leader. */
    private static final long SEARCH_MILLIS = FailureTimeouts.scaleCount(100);

    private final Rpc rpc;
    private final Supplier<MetadataImage> copy;
    private final Consumer<List<Member>> onVotersReported;
    private final Set<Address> candidates = ConcurrentHashMap.newKeySet();
    private final CoalescedRead<Address> searches = new CoalescedRead<>(this::searchLeader);
    private final LeaderCache leader;
    private final MetadataRelay relay;
    private final AtomicReference<MetadataRelay.@Nullable Route> relayRoute = new AtomicReference<>();
    private volatile MetadataRoute route = MetadataRoute.UNKNOWN;
    private volatile @Nullable ServiceException lastMismatch;
    private volatile boolean closed;

    MetadataClient(Rpc rpc, Supplier<MetadataImage> copy, Consumer<List<Member>> onVotersReported) {
        this.rpc = rpc;
        this.copy = copy;
        leader = new LeaderCache(rpc, searches::readValue);
        relay = new MetadataRelay(rpc, leader::findLeader, FIRST_CALL_TIMEOUT);
        this.onVotersReported = onVotersReported;
    }

    static long generateCommandId() {
        return UUID.randomUUID().getLeastSignificantBits();
    }

    void addCandidate(Address address) {
        candidates.add(address);
    }

    CompletableFuture<MetadataImage.Delta> readDelta() {
        return callLeader(MetadataProtocol.READ, getCopyId());
    }

    CompletableFuture<Boolean> awaitChange() {
        return callLeader(MetadataProtocol.WATCH, getCopyId());
    }

    CompletableFuture<Boolean> submitCommand(MetadataLogCommand command) {
        return callLeader(
                MetadataProtocol.SUBMIT, new MetadataProtocol.Submission(getCopyId(), command.encodeCommand()));
    }

    CompletableFuture<MetadataProtocol.Location> locateLeaderAt(Address address) {
        return rpc.call(address, MetadataProtocol.LOCATE, getCopyId(), FIRST_CALL_TIMEOUT);
    }

    MetadataRoute getRoute() {
        return route;
    }

    boolean isClosed() {
        return closed;
    }

    void stopRetries() {
        closed = true;
    }

    private <Q, R> CompletableFuture<R> callLeader(RpcMethod<Q, R> method, Q request) {
        return RETRY_POLICY
                .retryCall(timeout -> attemptCall(method, request, timeout), this::isClosed)
                .exceptionallyCompose(failure -> failedFuture(createUnavailableError(failure)));
    }

    private <Q, R> CompletableFuture<R> attemptCall(RpcMethod<Q, R> method, Q request, Duration timeout) {
        if (leader.findLeader().isPresent()) {
            relayRoute.set(null);
        }
        MetadataRelay.Route relayed = relayRoute.get();
        CompletableFuture<R> call;
        if (relayed == null) {
            call = leader.callLeader(method, request, timeout);
        } else {
            // This search restores the direct route once the leader answers again.
            Futures.ignoreResult(searches.readValue());
            call = relay.callLeader(relayed, method, request, timeout);
        }
        return call.whenComplete((response, failure) -> {
            if (failure != null) {
                relayRoute.compareAndSet(relayed, null);
                route = MetadataRoute.UNKNOWN;
            } else if (method.equals(MetadataProtocol.READ)) {
                route = relayed == null ? MetadataRoute.DIRECT : MetadataRoute.RELAYED;
            }
        });
    }

    /** Selects the first candidate that reaches an acceptable leader. */
    private void searchRelay() {
        MetadataProtocol.CopyId copyId = getCopyId();
        for (Address candidate : candidates) {
            Futures.onSuccess(relay.locateLeaderVia(candidate, copyId, FIRST_CALL_TIMEOUT), report -> {
                Address address = Address.parse(report.address());
                if (acceptLeader(address, report.location(), copyId)) {
                    relayRoute.compareAndSet(null, new MetadataRelay.Route(candidate, address));
                }
            });
        }
    }

    private CompletableFuture<Address> searchLeader() {
        var found = new CompletableFuture<Address>();
        MetadataProtocol.CopyId copyId = getCopyId();
        for (Address candidate : candidates) {
            locateLeaderAt(candidate)
                    .thenAccept(location -> {
                        location.voters().forEach(voter -> candidates.add(voter.address()));
                        if (copyId.clusterId() == 0 || copyId.clusterId() == location.clusterId()) {
                            onVotersReported.accept(location.voters());
                        }
                        if (acceptLeader(candidate, location, copyId)) {
                            leader.recordLeader(candidate);
                            found.complete(candidate);
                        }
                    })
                    .exceptionally(failure -> {
                        if (ServiceException.hasCode(failure, RpcError.FEATURE_LEVEL_UNSUPPORTED)) {
                            lastMismatch = ServiceException.from(failure);
                        }
                        return null;
                    });
        }
        return found.orTimeout(SEARCH_MILLIS, TimeUnit.MILLISECONDS).whenComplete((address, failure) -> {
            if (failure != null && relayRoute.get() == null) {
                searchRelay();
            }
        });
    }

    /** Returns whether the node at {@code address} leads this node's cluster, and records the reason if it leads another. */
    private boolean acceptLeader(Address address, MetadataProtocol.Location location, MetadataProtocol.CopyId copyId) {
        if (!location.leading()) {
            return false;
        }
        if (predatesGrowth(location)) {
            lastMismatch = createOldLeaderError(address);
            return false;
        }
        try {
            MetadataProtocol.checkClusterId(copyId, location.clusterId());
            lastMismatch = null;
            return true;
        } catch (ServiceException e) {
            lastMismatch = isAccidentalFounder(address, location) ? createFounderError(address) : e;
            return false;
        }
    }

    /**
     * Returns whether the leader of another cluster is a member of this node's cluster that has lost its disk. This
     * node's cluster then still exists, because it has a voter outside the other, and this node must wait for it.
     */
    private boolean isAccidentalFounder(Address address, MetadataProtocol.Location location) {
        MetadataView metadata = copy.get().view();
        return metadata.list(NodeRecord.TABLE).stream()
                        .anyMatch(node -> node.address().equals(address))
                && metadata.get(MetadataPlacement.KEY)
                        .filter(placement -> !location.voters().containsAll(placement.members()))
                        .isPresent();
    }

    /** Returns whether the leader has neither a record nor a tombstone of at least half of the copy's voters. */
    private boolean predatesGrowth(MetadataProtocol.Location location) {
        MetadataImage image = copy.get();
        List<NodeId> knownNodeIds = location.knownNodeIds();
        if (knownNodeIds == null
                || location.clusterId() != image.clusterId()
                || !image.view().isEnabled(FeatureLevel.LEVEL_5)) {
            return false;
        }
        List<Member> voters = image.view()
                .get(MetadataPlacement.KEY)
                .map(MetadataPlacement::members)
                .orElse(List.of());
        long unknownCount = voters.stream()
                .filter(voter -> !knownNodeIds.contains(voter.id()))
                .count();
        return unknownCount > 0 && 2 * unknownCount >= voters.size();
    }

    private static ServiceException createOldLeaderError(Address address) {
        return new ServiceException(ClusterError.METADATA_UNAVAILABLE, """
                The member at %s leads with metadata from before the cluster grew. This node keeps its data and waits. \
                Remedy: if this node was removed from the cluster, restart it with an empty disk. Otherwise start the other \
                metadata voters, or restart that member with an empty disk.\
                """.formatted(address));
    }

    private static ServiceException createFounderError(Address address) {
        return new ServiceException(ClusterError.METADATA_UNAVAILABLE, """
                The metadata has no leader, and the member at %s now leads another cluster, as it does after losing \
                its disk. This node keeps its data and waits. Remedy: start the other metadata voters, and restart \
                that member with an empty disk.\
                """.formatted(address));
    }

    private MetadataProtocol.CopyId getCopyId() {
        MetadataImage image = copy.get();
        return new MetadataProtocol.CopyId(image.clusterId(), image.commandId());
    }

    private ServiceException createUnavailableError(Throwable cause) {
        ServiceException mismatch = lastMismatch;
        return mismatch != null
                ? mismatch
                : new ServiceException(
                        ClusterError.METADATA_UNAVAILABLE,
                        """
                No metadata leader answers among %s. Running streams continue; new connections and cluster changes wait. \
                Remedy: start a majority of the metadata voters, or all founders of a new cluster.\
                """.formatted(candidates),
                        ServiceException.unwrapFailure(cause));
    }
}
