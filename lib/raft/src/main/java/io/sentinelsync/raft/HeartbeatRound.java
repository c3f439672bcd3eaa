package io.sentinelsync.raft;

import io.sentinelsync.core.Futures;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** Asks voters whether they accept the local leader. Only answers to the round's own heartbeats count. */
final class HeartbeatRound {
    private HeartbeatRound() {}

    /**
     * Completes with true as soon as a majority of {@code voters} has accepted the leader's term, and with false once that is
     * impossible. It counts the leader and the followers that satisfy {@code isEligible}. Never fails.
     */
    static CompletableFuture<Boolean> confirmMajority(
            RatisMember leader, Collection<Member> voters, Predicate<PipelinedAppender> isEligible) {
        List<PipelinedAppender> followers = leader.getAppenders().stream()
                .filter(appender -> voters.contains(appender.getMember()) && isEligible.test(appender))
                .toList();
        int requiredCount =
                voters.size() / 2 + (voters.contains(leader.getHost().self()) ? 0 : 1);
        if (requiredCount == 0 || followers.size() < requiredCount) {
            return CompletableFuture.completedFuture(requiredCount == 0);
        }
        var result = new CompletableFuture<Boolean>();
        var acceptedCount = new AtomicInteger();
        var failedCount = new AtomicInteger();
        for (PipelinedAppender follower : followers) {
            Futures.onSuccess(follower.confirmTerm(), isAccepted -> {
                if (isAccepted
                        ? acceptedCount.incrementAndGet() == requiredCount
                        : failedCount.incrementAndGet() > followers.size() - requiredCount) {
                    result.complete(isAccepted);
                }
            });
        }
        return result;
    }
}
