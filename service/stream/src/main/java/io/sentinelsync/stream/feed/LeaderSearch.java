package io.sentinelsync.stream.feed;

import io.sentinelsync.stream.feed.FeedProtocol.MemberRole;
import java.time.Duration;

/**
 * Decides when a bucket feed looks for a new leader, so that it finds one as soon as the election ends. Followers
 * campaign after 350 ms of silence, and the feed would leave a silent member only after that. No I/O or clock.
 */
final class LeaderSearch {
    static final Duration PROBE_INTERVAL = Duration.ofMillis(25);

    /** A leader sends a message at least every two heartbeat intervals. */
    private static final long SUSPICION_NANOS = Duration.ofMillis(220).toNanos();

    /** Probes at every interval would multiply the RPCs of a longer outage. */
    private static final long END_NANOS = Duration.ofMillis(1500).toNanos();

    private LeaderSearch() {}

    /** {@code leaderSilenceNanos} is the time since the last message from any member that was the leader. */
    static boolean isProbeDue(long leaderSilenceNanos, boolean isAtLeader) {
        return leaderSilenceNanos < END_NANOS && (!isAtLeader || leaderSilenceNanos > SUSPICION_NANOS);
    }

    /** Returns whether the feed leaves its member, which has been silent for {@code silenceNanos}, for another. */
    static boolean shouldMove(MemberRole current, long silenceNanos, MemberRole other) {
        return other.isBetterThan(current) || (other.isLeader() && silenceNanos > SUSPICION_NANOS);
    }
}
