package io.sentinelsync.stream.feed;

import io.sentinelsync.core.Address;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.raft.VoterHistory;
import io.sentinelsync.rpc.LeaderCache;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.stream.feed.FeedProtocol.MemberRole;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;

/** Finds the reachable member of a stream that applies entries first. */
final class MemberLocator {
    private static final Duration PROBE_TIMEOUT = FailureTimeouts.scaleMillis(1000);

    /** How long a follower's response waits for the leader's, so that a silent member does not delay the search. */
    private static final long LEADER_WAIT_MILLIS = FailureTimeouts.scaleCount(50);

    record LocatedMember(Address address, MemberRole role, long headIndex, VoterHistory voterHistory) {}

    private final Rpc rpc;
    private final Function<ShardId, List<Address>> memberLookup;
    private final Predicate<Address> hasFailed;
    private final Predicate<ShardId> awaitsSecondVoter;

    /** Shared by a node's feeds and head reads, so that a read after a failover does not wait for the previous leader. */
    private final Map<ShardId, LeaderCache> leaders = new ConcurrentHashMap<>();

    MemberLocator(
            Rpc rpc,
            Function<ShardId, List<Address>> memberLookup,
            Predicate<Address> hasFailed,
            Predicate<ShardId> awaitsSecondVoter) {
        this.rpc = rpc;
        this.hasFailed = hasFailed;
        this.awaitsSecondVoter = awaitsSecondVoter;
        this.memberLookup = memberLookup;
    }

    List<Address> getMembers(ShardId shardId) {
        return memberLookup.apply(shardId);
    }

    /** Calls the member that last reported to lead, or else the result of {@link #findMember}. */
    LeaderCache getLeaderCache(ShardId shardId) {
        return leaders.computeIfAbsent(
                shardId, id -> new LeaderCache(rpc, () -> findMember(id).thenApply(LocatedMember::address)));
    }

    /**
     * Probes all members. Fails with FEED_UNAVAILABLE if none responds. A founder with a disk from before its group grew is its own
     * quorum, so a member that has resumed alone is compared with all others first, and is refused if none of them responds.
     */
    CompletableFuture<LocatedMember> findMember(ShardId shardId) {
        return findMember(shardId, LEADER_WAIT_MILLIS);
    }

    /** Like {@link #findMember(ShardId)}, but accepts the first response, because the leader has just exited and no other is elected yet. */
    CompletableFuture<LocatedMember> findSurvivingMember(ShardId shardId) {
        return findMember(shardId, 0);
    }

    private CompletableFuture<LocatedMember> findMember(ShardId shardId, long leaderWaitMillis) {
        List<CompletableFuture<LocatedMember>> responses = getMembers(shardId).stream()
                .map(address -> probeMember(shardId, address, PROBE_TIMEOUT).whenComplete((member, failure) -> {
                    if (failure != null) {
                        // The member can return with another disk.
                        getLeaderCache(shardId).invalidateLeader(address);
                    }
                }))
                .toList();
        return selectFirstMember(shardId, responses, leaderWaitMillis).thenCompose(first -> {
            if (!first.voterHistory().hasResumedAlone()) {
                return CompletableFuture.completedFuture(first);
            }
            return Futures.collectResults(responses.stream()).thenApply(members -> {
                if (members.size() == 1 && requiresComparison(shardId, first.address())) {
                    getLeaderCache(shardId).invalidateLeader(first.address());
                    throw new ServiceException(
                            FeedError.FEED_UNAVAILABLE,
                            "Only the member at address=%s of streamId=%s is reachable. It has resumed as the sole voter, so its disk can be older than the other members' disks."
                                    .formatted(first.address(), shardId));
                }
                LocatedMember best = excludeForks(members).stream()
                        .reduce((left, right) -> right.role().isBetterThan(left.role()) ? right : left)
                        .orElseThrow();
                // Even a follower must replace a cached fork. The next call to it fails and clears the cache.
                getLeaderCache(shardId).recordLeader(best.address());
                return best;
            });
        });
    }

    /** A member that never finished joining must not stop the sole voter's own node, nor the others if it never started or has failed. */
    private boolean requiresComparison(ShardId shardId, Address soleVoter) {
        return !soleVoter.equals(rpc.getAddress())
                && !awaitsSecondVoter.test(shardId)
                && getMembers(shardId).stream().anyMatch(other -> !other.equals(soleVoter) && !hasFailed.test(other));
    }

    private CompletableFuture<LocatedMember> selectFirstMember(
            ShardId shardId, List<CompletableFuture<LocatedMember>> responses, long leaderWaitMillis) {
        var result = new CompletableFuture<LocatedMember>();
        CompletableFuture<?>[] probes = responses.stream()
                .map(response -> response.thenCompose(member -> {
                    if (member.role().isLeader()) {
                        if (!member.voterHistory().hasResumedAlone()) {
                            getLeaderCache(shardId).recordLeader(member.address());
                        }
                        result.complete(member);
                    }
                    return result.completeOnTimeout(
                            member, leaderWaitMillis * (member.role().knowsLeader() ? 1 : 2), TimeUnit.MILLISECONDS);
                }))
                .toArray(CompletableFuture<?>[]::new);
        Futures.onCompletion(
                CompletableFuture.allOf(probes),
                (unused, failure) -> result.completeExceptionally(new ServiceException(
                        FeedError.FEED_UNAVAILABLE,
                        "No member of streamId=%s is reachable.".formatted(shardId),
                        failure)));
        return result;
    }

    /** Returns the members that respond within {@code timeout}, except those whose log is a fork. */
    CompletableFuture<List<LocatedMember>> probeMembers(ShardId shardId, Duration timeout) {
        return Futures.collectResults(
                        getMembers(shardId).stream().map(address -> probeMember(shardId, address, timeout)))
                .thenApply(MemberLocator::excludeForks);
    }

    private static List<LocatedMember> excludeForks(List<LocatedMember> members) {
        return members.stream()
                .filter(member -> members.stream()
                        .noneMatch(other -> member.voterHistory().isForkOf(other.voterHistory())))
                .toList();
    }

    private CompletableFuture<LocatedMember> probeMember(ShardId shardId, Address address, Duration timeout) {
        return rpc.call(address, FeedProtocol.GET_STATE, shardId, timeout)
                .thenApply(state -> new LocatedMember(address, state.role(), state.headIndex(), state.voterHistory()));
    }
}
