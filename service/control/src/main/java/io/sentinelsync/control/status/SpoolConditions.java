package io.sentinelsync.control.status;

import static io.sentinelsync.control.status.Condition.Severity.WARNING;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.sentinelsync.control.status.ClusterStatus.SpoolView;
import io.sentinelsync.control.status.Condition.Code;
import io.sentinelsync.ingest.protocol.SpoolMethods.CounterRange;
import io.sentinelsync.ingest.protocol.SpoolStatus;
import io.sentinelsync.replicator.StreamStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Interprets the status of the spools. No spool condition is critical, because a stream can read the source itself. */
final class SpoolConditions {
    private static final int EXPECTED_READER_COUNT = 2;

    private static final long MAX_READER_LAG_MILLIS = 5000;

    private SpoolConditions() {}

    static List<Condition> listConditions(List<SpoolView> spools, boolean hasStreams) {
        List<Condition> conditions = new ArrayList<>();
        for (SpoolView spool : spools) {
            SpoolStatus status = spool.status();
            if (status == null) {
                conditions.add(Condition.ofNode(
                        WARNING, Code.SPOOL_UNREACHABLE, spool.node(), "has a spool that does not answer."));
                continue;
            }
            if (status.lagMillis() >= MAX_READER_LAG_MILLIS && status.problem() == null) {
                conditions.add(Condition.ofNode(
                        WARNING,
                        Code.READER_LAGGING,
                        spool.node(),
                        "has a reader that is lagSeconds=%d behind the source.".formatted(status.lagMillis() / 1000)));
            }
            if (status.soleCounterCount() > 0 && spools.size() > 1) {
                conditions.add(Condition.ofNode(
                        WARNING,
                        Code.SPOOL_SINGLE_COPY,
                        spool.node(),
                        "has the only copy of the events of bumpCount=%d bumps that a stream needs. Keep it running until a peer has copied them."
                                .formatted(status.soleCounterCount())));
            }
            if (status.problem() != null) {
                conditions.add(Condition.ofNode(
                        WARNING, Code.SPOOL_FAILING, spool.node(), "has a failing spool. " + status.problem()));
            }
        }
        long readerCount = countHealthyReaders(spools);
        int expectedCount = Math.min(EXPECTED_READER_COUNT, spools.size());
        if (hasStreams && readerCount < expectedCount) {
            conditions.add(Condition.ofCluster(
                    WARNING,
                    Code.TOO_FEW_READERS,
                    "%d of the expected %d spools receive events from the source."
                            .formatted(readerCount, expectedCount)));
        }
        return conditions;
    }

    /**
     * Returns how long {@code stream} can stand still before it must re-snapshot, or null if no limit is known. The
     * spools extend the token's life only while a reader continues them, and only if together they hold every event after
     * the stream's position. A spool that has not been told that position is ignored.
     */
    static @Nullable Long computeResumableSeconds(
            StreamStatus stream, @Nullable Long tokenExpiresInSeconds, List<SpoolView> spools) {
        List<SpoolStatus> statuses = listStatuses(spools).toList();
        long counter = statuses.stream()
                .flatMap(spool -> findBacklog(spool, stream))
                .mapToLong(SpoolStatus.Backlog::counter)
                .max()
                .orElse(0);
        if (counter == 0 || countHealthyReaders(spools) == 0) {
            return tokenExpiresInSeconds;
        }
        // A spool that has just started has measured no rate, so the faster reader counts.
        long bytesPerSecond = statuses.stream()
                .filter(SpoolStatus::isHealthy)
                .mapToLong(SpoolStatus::bytesPerSecond)
                .max()
                .orElseThrow();
        long lastCounter =
                statuses.stream().mapToLong(SpoolStatus::lastCounter).max().orElseThrow();
        RangeSet<Long> missing =
                TreeRangeSet.create(List.of(Range.closedOpen(Math.min(counter, lastCounter), lastCounter)));
        long freeBytes = 0;
        for (SpoolStatus spool : statuses) {
            for (SpoolStatus.Backlog backlog : findBacklog(spool, stream).toList()) {
                freeBytes =
                        Math.max(freeBytes, counter < spool.evictedCounter() ? 0 : spool.maxBytes() - backlog.bytes());
                if (backlog.holdsPosition()) {
                    missing.remove(Range.lessThan(spool.lastCounter()));
                }
            }
            Objects.requireNonNullElse(spool.heldCounters(), List.<CounterRange>of())
                    .forEach(held -> missing.remove(held.toRange()));
        }
        boolean isHeld = missing.isEmpty();
        if (isHeld && bytesPerSecond == 0) {
            return null;
        }
        return Math.max(Objects.requireNonNullElse(tokenExpiresInSeconds, 0L), isHeld ? freeBytes / bytesPerSecond : 0);
    }

    /** Returns the backlog of the stream's slowest shard. */
    private static Stream<SpoolStatus.Backlog> findBacklog(SpoolStatus spool, StreamStatus stream) {
        return spool.backlogs().stream()
                .filter(backlog -> backlog.shardId().getStreamId().equals(stream.id()) && backlog.counter() > 0)
                .min(Comparator.comparingLong(SpoolStatus.Backlog::counter))
                .stream();
    }

    private static long countHealthyReaders(List<SpoolView> spools) {
        return listStatuses(spools).filter(SpoolStatus::isHealthy).count();
    }

    private static Stream<SpoolStatus> listStatuses(List<SpoolView> spools) {
        return spools.stream().flatMap(spool -> Stream.ofNullable(spool.status()));
    }
}
