package io.sentinelsync.sentinel.identity;

import static java.util.stream.Collectors.toSet;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.MetadataPlacement;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.core.Backoff;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.TrafficClass;
import io.sentinelsync.sentinel.protocol.MarkerVotes;
import io.sentinelsync.sentinel.protocol.MarkerVotes.Vote;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Proves, after each connection to the source, that this node reaches the same database as its peers: it writes a marker,
 * and they search for it. A recorded address is no such proof, because a stale DNS entry or proxy can lead to a copy that
 * has a valid sentinel. Thread-safe.
 */
public final class ConnectionVerifier {
    public record Marker(String id, long nonce) {}

    /** {@code generation} is one in which this node's connection has led to the database that received the marker. */
    private record WrittenMarker(Marker marker, long generation) {}

    public static final RpcMethod<Marker, Vote> VOTE_ON_MARKER = new RpcMethod<>(
            "sentinel.voteOnMarker", TrafficClass.CONTROL, Codec.ofJson(Marker.class), Codec.ofJson(Vote.class));

    private static final long UNVERIFIED = -1;
    private static final Backoff RETRY_BACKOFF =
            Backoff.createExponential(Duration.ofMillis(50), 2, Duration.ofMillis(500));

    private final ClusterClient cluster;
    private final SentinelStore store;
    private final Executor blockingPool;

    private volatile long verifiedGeneration = UNVERIFIED;
    private volatile List<NodeId> contradictingPeers = List.of();

    /** Whether this node lacks a peer's marker. It may be the only node whose old connections lead elsewhere. */
    private volatile boolean hasMissedMarker;

    /** Callers share the last attempt's failure until {@link #retryAtNanos}. */
    @GuardedBy("this")
    private @Nullable SourceException lastFailure;

    @GuardedBy("this")
    private @Nullable WrittenMarker unacknowledgedMarker;

    private volatile long retryAtNanos;

    /** The connection generation of the last attempt that failed. */
    private volatile long failedGeneration = UNVERIFIED;

    @GuardedBy("this")
    private Duration retryDelay = RETRY_BACKOFF.initial();

    public ConnectionVerifier(ClusterClient cluster, SentinelStore store, Executor blockingPool) {
        this.cluster = cluster;
        this.store = store;
        this.blockingPool = blockingPool;
    }

    public boolean needsVerification() {
        return !isVerified();
    }

    /** Returns whether an attempt to verify the current connection has ended without a decision. */
    public boolean isUndecided() {
        return failedGeneration == store.getConnectionGeneration()
                && contradictingPeers.isEmpty()
                && needsVerification();
    }

    public boolean isRetryDue() {
        return isUndecided() && System.nanoTime() - retryAtNanos >= 0;
    }

    /** Returns the peers that have shown that this node reaches another database. */
    List<NodeId> getContradictingPeers() {
        return contradictingPeers;
    }

    /** Throws {@link SourceException} unless the current connection is verified. Blocks. */
    synchronized void verifyConnection() {
        if (!needsVerification()) {
            return;
        }
        if (lastFailure != null && System.nanoTime() - retryAtNanos < 0) {
            throw lastFailure;
        }
        try {
            // A reconnection during the comparison makes its result obsolete.
            if (!compareWithPeers(false) || !isVerified()) {
                throw new SourceException(
                        SourceError.SOURCE_UNAVAILABLE,
                        "This node has connected to the source, and too few replicators have confirmed that they reach the same database.",
                        "start the other nodes, and check their routes to this node and to the source.");
            }
            lastFailure = null;
            failedGeneration = UNVERIFIED;
            retryDelay = RETRY_BACKOFF.initial();
        } catch (SourceException e) {
            lastFailure = e;
            failedGeneration = store.getConnectionGeneration();
            retryAtNanos = System.nanoTime() + retryDelay.toNanos();
            retryDelay = RETRY_BACKOFF.computeNext(retryDelay);
            throw e;
        }
    }

    /** Like {@link #verifyConnection}, but also asks about a verified connection, which silent peers leave verified. Blocks. */
    synchronized void repeatVerification() {
        if (isVerified()) {
            compareWithPeers(false);
        }
        verifyConnection();
    }

    /** Like {@link #verifyConnection}, and also repeats a verification that a peer's marker has put in doubt. Blocks. */
    synchronized void refreshVerification() {
        if (hasMissedMarker && isVerified()) {
            hasMissedMarker = !compareWithPeers(true);
        }
        verifyConnection();
    }

    /** Blocks. {@code checkWriteAllowed} throws if this node must not write to its source, and so withholds a negative vote. */
    public Vote voteOnMarker(Marker marker, Runnable checkWriteAllowed) {
        if (hasMarker(marker)) {
            return new Vote(true, isVerified());
        }
        checkWriteAllowed.run();
        // A deposed primary lacks the marker too, and fails this call.
        store.readLatestSentinel();
        boolean hasMarker = hasMarker(marker);
        if (!hasMarker) {
            hasMissedMarker = true;
        }
        return new Vote(hasMarker, isVerified());
    }

    private boolean isVerified() {
        return verifiedGeneration == store.getConnectionGeneration();
    }

    /** Returns whether the peers reach the same database. Without {@code awaitsAllVotes}, a silent peer delays no success. */
    @GuardedBy("this")
    private boolean compareWithPeers(boolean awaitsAllVotes) {
        MetadataView metadata = cluster.metadata().getView();
        List<NodeRecord> replicators = metadata.list(NodeRecord.TABLE).stream()
                .filter(node -> node.hasRole(Role.REPLICATOR))
                .toList();
        Set<NodeId> voters = replicators.stream()
                .filter(node -> !node.failed() || node.id().equals(cluster.nodeId()))
                .map(NodeRecord::id)
                .collect(toSet());
        if (voters.equals(Set.of(cluster.nodeId())) && contradictingPeers.isEmpty()) {
            verifiedGeneration = store.getConnectionGeneration();
            return true;
        }
        WrittenMarker written = writeMarker();
        Marker marker = written.marker();
        Set<NodeId> tieBreakers = metadata.get(MetadataPlacement.KEY).stream()
                .flatMap(placement -> metadata.list(NodeRecord.TABLE).stream()
                        .map(NodeRecord::id)
                        .filter(placement::hasMember))
                .collect(toSet());
        Map<NodeId, Vote> votes = new ConcurrentHashMap<>(Map.of(cluster.nodeId(), new Vote(true, false)));
        var decision = new CompletableFuture<MarkerVotes>();
        var allCalls = Futures.collectResults(replicators.stream()
                .filter(peer -> !peer.id().equals(cluster.nodeId()))
                .map(peer -> cluster.rpc()
                        .call(peer.address(), VOTE_ON_MARKER, marker, SourceViews.TIMEOUT)
                        .thenApply(vote -> {
                            votes.put(peer.id(), vote);
                            var received = new MarkerVotes(voters, tieBreakers, Map.copyOf(votes));
                            if (!awaitsAllVotes && isAccepted(received)) {
                                decision.complete(received);
                            }
                            return vote;
                        })));
        Futures.onSuccess(
                allCalls, unused -> decision.complete(new MarkerVotes(voters, tieBreakers, Map.copyOf(votes))));
        try {
            return applyVotes(decision.join(), marker, written.generation());
        } finally {
            // The next verification overwrites a marker that remains.
            Futures.ignoreResult(allCalls.thenRunAsync(() -> store.deleteMarker(marker.id()), blockingPool));
        }
    }

    /** A write can apply although it loses its connection, or although a majority acknowledges it too late. */
    @GuardedBy("this")
    private WrittenMarker writeMarker() {
        WrittenMarker previous = unacknowledgedMarker;
        unacknowledgedMarker = null;
        long generation = store.getConnectionGeneration();
        if (previous != null && previous.generation() == generation && hasMarker(previous.marker())) {
            return previous;
        }
        // A retry keeps its nonce, so that it does not overwrite the marker that a majority is about to have.
        Marker marker = previous != null && previous.generation() == generation
                ? previous.marker()
                : new Marker(
                        "temporary-marker-" + cluster.nodeId().value(),
                        ThreadLocalRandom.current().nextLong());
        try {
            store.writeMarker(marker.id(), marker.nonce());
            return new WrittenMarker(marker, generation);
        } catch (SourceException e) {
            // The first read waits for the reconnection.
            boolean isApplied = hasMarker(marker);
            var written = new WrittenMarker(marker, store.getConnectionGeneration());
            if (isApplied && hasMarker(marker)) {
                return written;
            }
            unacknowledgedMarker = written;
            throw e;
        }
    }

    private boolean hasMarker(Marker marker) {
        return store.hasMarker(marker.id(), marker.nonce());
    }

    /** A refused node becomes the majority when its peers fail, so only a peer that finds its marker ends the refusal. */
    private boolean isAccepted(MarkerVotes votes) {
        return votes.isSameDatabase()
                && (contradictingPeers.isEmpty()
                        || votes.votes().values().stream()
                                        .filter(Vote::hasMarker)
                                        .count()
                                > 1);
    }

    private boolean applyVotes(MarkerVotes votes, Marker marker, long generation) {
        if (isAccepted(votes)) {
            verifiedGeneration = generation;
            contradictingPeers = List.of();
            return true;
        }
        // A drop of the sentinel's collection removes the marker for this node too.
        if (!votes.listContradictingNodes().isEmpty() && hasMarker(marker)) {
            contradictingPeers = votes.listContradictingNodes();
            verifiedGeneration = UNVERIFIED;
        }
        return false;
    }
}
