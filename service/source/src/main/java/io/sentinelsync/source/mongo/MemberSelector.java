package io.sentinelsync.source.mongo;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.mongodb.ReadPreference;
import com.mongodb.ServerAddress;
import com.mongodb.connection.ClusterConnectionMode;
import com.mongodb.connection.ClusterDescription;
import com.mongodb.connection.ClusterType;
import com.mongodb.connection.ServerDescription;
import com.mongodb.connection.ServerType;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the server for the successive cursors of one reader or stream. Thread-safe.
 *
 * <p>Each reader has a fixed order of the servers, and uses the first one that is not silent, lagging or recently failed.
 * Readers with consecutive indexes have different first choices, so they separate again after a fault. The primary comes
 * last, because there a cursor's one thread competes with all writers for the cores, and falls behind them.
 */
final class MemberSelector {
    /** How long a server on which a cursor failed ranks behind the others. */
    static final long FAILURE_MEMORY_NANOS = Duration.ofSeconds(10).toNanos();

    private static final int READER_COUNT = 2;

    /** What a cursor is opened for. A reopen with an equal request shows that the last server did not deliver. */
    record Request(ReadPreference readPreference, int readerIndex, CollectionFilter filter, boolean isSplit) {}

    private final ServerHealth health;

    @GuardedBy("this")
    private final Map<ServerAddress, Long> failedAtNanos = new HashMap<>();

    /** The members on which a cursor has failed since the last new sentinel event. */
    @GuardedBy("this")
    private final Set<ServerAddress> failedMembers = new HashSet<>();

    /** The members that have refused {@link #token}, or that lag and have delivered nothing new after it. */
    @GuardedBy("this")
    private final Set<ServerAddress> refusingMembers = new HashSet<>();

    @GuardedBy("this")
    private long firstRefusalNanos;

    @GuardedBy("this")
    private Request request = new Request(ReadPreference.primary(), 0, CollectionFilter.NONE, false);

    @GuardedBy("this")
    private @Nullable ResumeToken token;

    @GuardedBy("this")
    private @Nullable ServerAddress lastServer;

    @GuardedBy("this")
    private long openedAtNanos;

    MemberSelector(ServerHealth health) {
        this.health = health;
    }

    /** Must precede the {@link #selectServer} of each cursor. */
    synchronized void beginCursor(Request newRequest, @Nullable ResumeToken newToken, long nowNanos) {
        if (lastServer != null && newRequest.equals(request)) {
            failedAtNanos.put(lastServer, nowNanos);
            failedMembers.add(lastServer);
        }
        if (newToken == null || !newToken.equals(token)) {
            refusingMembers.clear();
        } else if (lastServer != null && isStale(lastServer, nowNanos)) {
            refusingMembers.add(lastServer);
        }
        request = newRequest;
        token = newToken;
        lastServer = null;
        openedAtNanos = nowNanos;
    }

    /**
     * A member that has stopped replicating, as under fsyncLock, accepts an old token and never delivers the next sentinel
     * event. A wait for its refusal would prevent the re-snapshot for as long as it stays behind.
     */
    @GuardedBy("this")
    private boolean isStale(ServerAddress member, long nowNanos) {
        return !refusingMembers.isEmpty()
                && nowNanos - firstRefusalNanos >= FAILURE_MEMORY_NANOS
                && health.getMemberLag().isLagging(member);
    }

    /** Records a new sentinel event. Until then, each return to a failed member would start the same backlog again. */
    synchronized void recordProgress() {
        failedMembers.clear();
    }

    /** Returns nothing while the driver has yet to discover the members or a primary. */
    synchronized Optional<ServerAddress> selectServer(ClusterDescription cluster, long nowNanos) {
        if (cluster.getType() == ClusterType.REPLICA_SET && isDiscovering(cluster, nowNanos)) {
            return Optional.empty();
        }
        // A position is worth more than the read preference, so every member gets to try a refused token.
        List<ServerDescription> untried = refusingMembers.isEmpty() ? List.of() : listUntriedMembers(cluster);
        Optional<ServerAddress> server =
                findBestServer(cluster, untried.isEmpty() ? listEligibleServers(cluster) : untried, nowNanos);
        if (server.isEmpty() && cluster.hasWritableServer()) {
            throw new SourceException(
                    SourceError.SOURCE_UNAVAILABLE,
                    "No reachable member of the source satisfies readPreference=%s."
                            .formatted(request.readPreference().toDocument().toJson()),
                    "start such a member, or change the read preference and its tags in the source URI.");
        }
        lastServer = server.orElse(null);
        return server;
    }

    /** Fails if the cursor on {@code server} should be reopened on another member. */
    synchronized void checkServer(ServerAddress server, ClusterDescription cluster, long nowNanos) {
        if (cluster.getType() != ClusterType.REPLICA_SET) {
            return;
        }
        // A caller can reopen with the same token at once, and would then return to this member without any progress.
        List<ServerDescription> eligible = listEligibleServers(cluster);
        List<ServerDescription> candidates =
                nowNanos - openedAtNanos < FAILURE_MEMORY_NANOS ? omitRefusingMembers(eligible) : eligible;
        ServerAddress best = findBestServer(cluster, candidates, nowNanos).orElse(server);
        MemberLag lag = health.getMemberLag();
        if (best.equals(server) || health.isSilent(best, nowNanos) || lag.isLagging(best)) {
            return;
        }
        if (lag.isLagging(server)) {
            throw new SourceException(
                    SourceError.SOURCE_TIMEOUT,
                    "The source member=%s is lagMillis=%d behind its replica set. The change cursor moves to member=%s."
                            .formatted(server, lag.getLag(server).toMillis(), best));
        }
        if (getFailurePenalty(best, nowNanos) == 0
                && !failedMembers.contains(best)
                && !health.isSilent(server, nowNanos)) {
            lastServer = null;
            throw new SourceException(
                    SourceError.SOURCE_TIMEOUT,
                    "The change cursor moves from the source member=%s to its preferred member=%s."
                            .formatted(server, best));
        }
    }

    /**
     * Returns the failure to report for {@code error} of a cursor on {@code server}. Each member has its own oplog, which
     * is short after a resync, so a position is lost only once the primary and every other reachable member refuse it.
     */
    synchronized SourceException classifyError(
            SourceException error, ServerAddress server, ClusterDescription cluster, long nowNanos) {
        boolean isRefusal = ServiceException.hasCode(error, SourceError.RESUME_TOKEN_EXPIRED)
                || ServiceException.hasCode(error, SourceError.RESUME_TOKEN_REJECTED);
        if (!isRefusal || cluster.getType() != ClusterType.REPLICA_SET) {
            return error;
        }
        if (refusingMembers.isEmpty()) {
            firstRefusalNanos = nowNanos;
        }
        refusingMembers.add(server);
        if (listUntriedMembers(cluster).isEmpty() && cluster.hasWritableServer() && !isDiscovering(cluster, nowNanos)) {
            return error;
        }
        return new SourceException(
                SourceError.SOURCE_UNAVAILABLE,
                "The source member=%s refused the position with %s. Another member may still hold it."
                        .formatted(server, error.getCode()));
    }

    @GuardedBy("this")
    private Optional<ServerAddress> findBestServer(
            ClusterDescription cluster, List<ServerDescription> candidates, long nowNanos) {
        List<ServerAddress> order = orderServers(cluster);
        boolean hasRouters = cluster.getType() != ClusterType.REPLICA_SET;
        return candidates.stream()
                .map(ServerDescription::getAddress)
                .min(Comparator.comparing((ServerAddress server) -> health.isSilent(server, nowNanos))
                        .thenComparing(health.getMemberLag()::isLagging)
                        .thenComparingLong(server -> hasRouters ? health.getFailurePenalty(server, nowNanos) : 0)
                        .thenComparingLong(server -> getFailurePenalty(server, nowNanos))
                        .thenComparingInt(order::indexOf));
    }

    /**
     * Returns all servers in this reader's order: its own secondary, those of no reader, the other reader's, the primary,
     * and then distant ones. A server that is down keeps its index, so its failure moves no other reader.
     */
    @GuardedBy("this")
    private List<ServerAddress> orderServers(ClusterDescription cluster) {
        List<ServerDescription> eligible = listEligibleServers(cluster);
        // The driver reports zero until it has two samples.
        long maxRoundTripNanos = PinningServerSelector.LATENCY_WINDOW_NANOS
                + eligible.stream()
                        .mapToLong(ServerDescription::getMinRoundTripTimeNanos)
                        .filter(nanos -> nanos > 0)
                        .min()
                        .orElse(0);
        Predicate<ServerDescription> isPreferred = server ->
                (eligible.contains(server) && server.getMinRoundTripTimeNanos() <= maxRoundTripNanos) || !server.isOk();
        Predicate<ServerDescription> isPrimary = server -> server.getType() == ServerType.REPLICA_SET_PRIMARY;
        List<ServerDescription> servers = new ArrayList<>(cluster.getServerDescriptions());
        servers.sort(Comparator.comparing((ServerDescription server) -> !isPreferred.test(server))
                .thenComparing(server -> server.isOk() && !eligible.contains(server))
                .thenComparing(isPrimary::test)
                .thenComparing(server -> server.getAddress().toString()));
        int preferredCount = (int) servers.stream().filter(isPreferred).count();
        int secondaryCount = (int)
                servers.stream().filter(isPreferred.and(isPrimary.negate())).count();
        int choiceCount = secondaryCount >= READER_COUNT ? secondaryCount : preferredCount;
        if (choiceCount > 1) {
            List<ServerDescription> choices = servers.subList(0, choiceCount);
            ServerDescription first = choices.get(Math.floorMod(request.readerIndex(), choiceCount));
            Collections.rotate(choices, -READER_COUNT);
            Collections.rotate(choices.subList(0, choices.indexOf(first) + 1), 1);
        }
        return servers.stream().map(ServerDescription::getAddress).toList();
    }

    /** The read preference applies to neither routers nor a direct connection. DocumentDB refuses most of its values. */
    @GuardedBy("this")
    private List<ServerDescription> listEligibleServers(ClusterDescription cluster) {
        if (cluster.getConnectionMode() != ClusterConnectionMode.MULTIPLE
                || cluster.getType() != ClusterType.REPLICA_SET) {
            return cluster.getServerDescriptions().stream()
                    .filter(ServerDescription::isOk)
                    .toList();
        }
        ReadPreference preference = request.readPreference();
        List<ServerDescription> chosen = preference.choose(cluster);
        boolean allowsPrimary =
                preference.getName().equals(ReadPreference.secondaryPreferred().getName());
        return cluster.getServerDescriptions().stream()
                .filter(server -> chosen.contains(server) || (allowsPrimary && server.isPrimary()))
                .toList();
    }

    @GuardedBy("this")
    private List<ServerDescription> listUntriedMembers(ClusterDescription cluster) {
        return omitRefusingMembers(ReadPreference.nearest().choose(cluster));
    }

    @GuardedBy("this")
    private List<ServerDescription> omitRefusingMembers(List<ServerDescription> members) {
        Set<ServerAddress> refusing = refusingMembers;
        return members.stream()
                .filter(member -> !refusing.contains(member.getAddress()))
                .toList();
    }

    /** Returns whether a server answers the heartbeats of {@link ServerHealth}, but is unknown in {@code cluster}. */
    private boolean isDiscovering(ClusterDescription cluster, long nowNanos) {
        return cluster.getServerDescriptions().stream()
                .anyMatch(server -> !server.isOk()
                        && server.getException() == null
                        && !health.isSilent(server.getAddress(), nowNanos));
    }

    /** Returns 0 if no cursor has failed on {@code server} recently, otherwise a value that is higher for a later failure. */
    private synchronized long getFailurePenalty(ServerAddress server, long nowNanos) {
        Long failureNanos = failedAtNanos.get(server);
        return failureNanos == null ? 0 : Math.max(0, FAILURE_MEMORY_NANOS - (nowNanos - failureNanos));
    }
}
