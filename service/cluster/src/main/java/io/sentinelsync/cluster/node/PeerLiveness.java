package io.sentinelsync.cluster.node;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.cluster.placement.NodeHealth;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Decides whether one peer is alive, and whether it needs a heartbeat. No I/O or clock. Thread-safe.
 *
 * <p>Any recent message from a live peer replaces a heartbeat. The next heartbeat's timeout is then shorter by that
 * message's age, so a peer that falls silent is suspected as if it had answered a heartbeat when the message arrived.
 */
final class PeerLiveness {
    /** Only a message that is younger than this replaces a heartbeat. */
    static final long MAX_MESSAGE_AGE_NANOS = Duration.ofMillis(100).toNanos();

    /** Only an answer shows that the peer receives this node's messages, and that it belongs to this cluster. */
    static final long MAX_ANSWER_AGE_NANOS = Duration.ofSeconds(1).toNanos();

    private final Duration timeout;
    private volatile boolean isAlive;

    @GuardedBy("this")
    private long decidedSentNanos;

    @GuardedBy("this")
    private long outcomeNanos;

    @GuardedBy("this")
    private long changedNanos;

    @GuardedBy("this")
    private long messageAgeNanos;

    /** The peer starts in the state {@code isAlive}, which it has had for {@code stateAge}. */
    PeerLiveness(boolean isAlive, Duration stateAge, Duration timeout, long nowNanos) {
        this.isAlive = isAlive;
        this.timeout = timeout;
        decidedSentNanos = nowNanos;
        outcomeNanos = nowNanos - MAX_ANSWER_AGE_NANOS;
        changedNanos = nowNanos - stateAge.toNanos();
    }

    boolean isAlive() {
        return isAlive;
    }

    /** Returns the timeout of the heartbeat that is due now, or nothing if the peer's last message replaces it. */
    synchronized Optional<Duration> startHeartbeat(OptionalLong receivedAtNanos, long nowNanos) {
        long lastMessageNanos = receivedAtNanos.orElse(outcomeNanos);
        // The answer to a heartbeat arrives before its outcome is recorded, so it does not replace the next heartbeat.
        if (isAlive
                && lastMessageNanos - outcomeNanos > 0
                && nowNanos - lastMessageNanos < MAX_MESSAGE_AGE_NANOS
                && nowNanos - outcomeNanos < MAX_ANSWER_AGE_NANOS) {
            messageAgeNanos = Math.max(0, nowNanos - lastMessageNanos);
            return Optional.empty();
        }
        Duration remaining = timeout.minusNanos(messageAgeNanos);
        messageAgeNanos = 0;
        return Optional.of(remaining);
    }

    /** The most recently sent heartbeat that has an outcome decides. */
    synchronized void recordOutcome(long sentNanos, boolean isAnswered, long nowNanos) {
        if (sentNanos - decidedSentNanos >= 0) {
            decidedSentNanos = sentNanos;
            outcomeNanos = nowNanos;
            changedNanos = isAnswered == isAlive ? changedNanos : nowNanos;
            isAlive = isAnswered;
        }
    }

    synchronized NodeHealth getHealth(Duration settleTime, Duration replacementTimeout, long nowNanos) {
        long elapsedNanos = nowNanos - changedNanos;
        if (isAlive) {
            return elapsedNanos >= settleTime.toNanos() ? NodeHealth.STABLE : NodeHealth.SETTLING;
        }
        return elapsedNanos >= replacementTimeout.toNanos() ? NodeHealth.TIMED_OUT : NodeHealth.UNREACHABLE;
    }
}
