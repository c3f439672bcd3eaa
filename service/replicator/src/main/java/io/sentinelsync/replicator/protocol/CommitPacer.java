package io.sentinelsync.replicator.protocol;

import io.sentinelsync.replicator.ReplicatorSettings;

/**
 * Decides when unpublished operations or a newer resume token justify a log entry. An entry that answers a checkpoint
 * request is appended without waiting for this class.
 */
final class CommitPacer {
    private final long checkpointIntervalNanos;
    private final long keepaliveNanos;
    private final StreamEffects effects;
    private long nextCheckpointNanos;
    private boolean isTimerScheduled;
    private long loggedTokenNanos;

    CommitPacer(ReplicatorSettings settings, StreamEffects effects, long nowNanos) {
        this.effects = effects;
        checkpointIntervalNanos = settings.checkpointInterval().toNanos();
        keepaliveNanos = settings.keepaliveInterval().toNanos();
        nextCheckpointNanos = nowNanos;
        loggedTokenNanos = nowNanos;
    }

    /** Returns whether data may be published now; otherwise sets a timer for when it may. */
    boolean checkDataDue(long nowNanos) {
        boolean isDue = nowNanos - nextCheckpointNanos >= 0;
        if (!isDue && !isTimerScheduled) {
            isTimerScheduled = true;
            effects.scheduleTimer(nextCheckpointNanos);
        }
        return isDue;
    }

    void markTimerFired() {
        isTimerScheduled = false;
    }

    boolean isKeepaliveDue(long nowNanos) {
        return getTokenAgeNanos(nowNanos) >= keepaliveNanos;
    }

    /**
     * Returns whether a token is new enough to log. The position holds the token of the sentinel event before last, so
     * on an idle source this takes two barriers in a row, and on a busy one none.
     */
    boolean isTokenWorthLogging(long receivedAtNanos) {
        return receivedAtNanos - loggedTokenNanos >= keepaliveNanos * 3 / 4;
    }

    long getTokenAgeNanos(long nowNanos) {
        return nowNanos - loggedTokenNanos;
    }

    void markDataPublished(long nowNanos) {
        nextCheckpointNanos = nowNanos + checkpointIntervalNanos;
    }

    void markTokenLogged(long receivedAtNanos) {
        loggedTokenNanos = receivedAtNanos;
    }
}
