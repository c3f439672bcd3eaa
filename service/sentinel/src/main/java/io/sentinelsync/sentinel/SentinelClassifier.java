package io.sentinelsync.sentinel;

import io.sentinelsync.core.ServiceException;
import io.sentinelsync.sentinel.ParsedSentinel.Malformed;
import io.sentinelsync.sentinel.SentinelVerdict.AheadOfMetadata;
import io.sentinelsync.sentinel.SentinelVerdict.Damaged;
import io.sentinelsync.sentinel.SentinelVerdict.Gap;
import io.sentinelsync.sentinel.SentinelVerdict.NewEpoch;
import io.sentinelsync.sentinel.SentinelVerdict.Next;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Classifies consecutive sentinel events of one stream. */
public final class SentinelClassifier {
    private SentinelClassifier() {}

    /**
     * Classifies {@code event}. The caller first applies {@link #findUnsupportedVersion}.
     *
     * @param previous the last accepted event, or null for the first event of a cursor opened without a token
     * @param known the epoch record, possibly stale; {@link SentinelEpoch#NONE} if there is none
     */
    public static SentinelVerdict classifyEvent(
            @Nullable SentinelId previous, ParsedSentinel event, SentinelEpoch known) {
        long previousEpoch = previous == null ? 0 : previous.epoch();
        // An epoch that metadata never issued cannot be reported: no later epoch might ever follow it.
        long damagedEpoch = Math.max(previousEpoch, event.epoch() <= known.epoch() ? event.epoch() : 0);
        if (!(event instanceof SentinelDocument document)) {
            return new Damaged(
                    damagedEpoch,
                    event instanceof Malformed malformed
                            ? malformed.reason()
                            : "The change stream holds a sentinel of a later release, which has since been replaced.");
        }
        boolean isKnownEpoch = document.epoch() == known.epoch();
        if (document.epoch() > known.epoch() || (isKnownEpoch && document.getCheckpointCounter() > known.ceiling())) {
            return new AheadOfMetadata(new Damaged(damagedEpoch, describeRangeViolation(document, known)));
        }
        if (isKnownEpoch
                ? document.counter() < known.firstCounter()
                : document.getCheckpointCounter() >= known.firstCounter()) {
            return new Damaged(damagedEpoch, describeRangeViolation(document, known));
        }
        if (previous == null || document.getId().isSuccessorOf(previous)) {
            return new Next(document);
        }
        String change = "from epoch=%d, counter=%d to epoch=%d, counter=%d"
                .formatted(previousEpoch, previous.counter(), document.epoch(), document.counter());
        if (document.epoch() < previousEpoch || document.counter() <= previous.counter()) {
            return new Damaged(damagedEpoch, "The sentinel did not increase: it went %s.".formatted(change));
        }
        return document.epoch() > previousEpoch
                ? new NewEpoch(document, "The sentinel was repaired after damage: it went %s.".formatted(change))
                : new Gap(document, "The change stream skipped events: the sentinel went %s.".formatted(change));
    }

    /**
     * Returns the error with which a stream stops before {@code event} and keeps its position, if a later release wrote
     * that event. Once the cluster has replaced the epoch of {@code previous}, the stream must re-snapshot anyway.
     */
    public static Optional<ServiceException> findUnsupportedVersion(
            @Nullable SentinelId previous, ParsedSentinel event, SentinelEpoch known) {
        return event instanceof ParsedSentinel.LaterVersion later
                        && previous != null
                        && known.epoch() <= previous.epoch()
                ? Optional.of(later.createError())
                : Optional.empty();
    }

    /**
     * Checks the first own barrier of a snapshot, which has no previous event that would reveal a restore from backup.
     *
     * @param highestLoggedCounter the highest counter that a stream of the rule set had logged before the barrier was
     *     requested
     */
    public static Optional<Damaged> checkFirstBarrier(SentinelDocument barrier, long highestLoggedCounter) {
        if (barrier.getCheckpointCounter() > highestLoggedCounter) {
            return Optional.empty();
        }
        return Optional.of(new Damaged(
                barrier.epoch(),
                "The sentinel decreased: a new barrier has counter=%d, but highestLoggedCounter=%d."
                        .formatted(barrier.getCheckpointCounter(), highestLoggedCounter)));
    }

    /** Returns whether a server whose sentinel is {@code read} has applied every write up to {@code required}. */
    public static boolean isAtLeast(ParsedSentinel read, SentinelId required) {
        return read instanceof SentinelDocument document
                && document.epoch() == required.epoch()
                && (document.counter() > required.counter() || document.getId().equals(required));
    }

    private static String describeRangeViolation(SentinelDocument document, SentinelEpoch known) {
        return "The sentinel has epoch=%d, counter=%d, which the cluster did not issue (epoch=%d has counters %d..%d)."
                .formatted(
                        document.epoch(),
                        document.getCheckpointCounter(),
                        known.epoch(),
                        known.firstCounter(),
                        known.ceiling());
    }
}
