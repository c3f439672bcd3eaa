package io.sentinelsync.simulation;

import io.sentinelsync.replicator.log.StreamProgress;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.simulation.ModelSource.Commit;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.stream.StreamState;
import java.util.List;

/** Checks that a stream applies each write once (P1). A write that is applied again changes no row, so no operation shows it. */
final class ChangeCountChecker {
    private ChangeCountChecker() {}

    /** Compares the changes between the sentinel events of two consecutive entries with the source's writes between them. */
    static void checkEntry(
            ModelSource source, CollectionFilter collections, StreamProgress previous, StreamProgress next) {
        if (previous.state() != StreamState.STREAMING || next.state() != StreamState.STREAMING) {
            return;
        }
        Commit first = findSentinelWrite(source, previous);
        Commit commit = findSentinelWrite(source, next);
        if (first == null || commit == null) {
            return;
        }
        long writeCount = 0;
        for (; commit.sequence > first.sequence; commit = commit.parent) {
            if (commit.dataEvent instanceof ChangeEvent.DocumentChange change
                    && change.findPossiblyDeletedKey() == null
                    && collections.matchesCollection(change.collection())) {
                writeCount++;
            } else if (commit.dataEvent instanceof ChangeEvent.Discontinuity event
                    && event.collections().stream().anyMatch(collections::matchesCollection)) {
                // The stream has kept streaming, so this is a mark, or only its staged rules read these collections.
                writeCount += commit.likelyWrite == null ? 1 : 2;
            }
        }
        long appliedCount = countChangesAtSentinel(next) - countChangesAtSentinel(previous);
        if (commit.equals(first) && appliedCount != writeCount) {
            throw new PromiseChecker.Violation("P1: the stream applied changeCount=%d for the source's writeCount=%d"
                    .formatted(appliedCount, writeCount));
        }
    }

    private static long countChangesAtSentinel(StreamProgress progress) {
        return progress.changeCount() - progress.position().eventCount();
    }

    /** Returns null if a foreign write has repeated the sentinel, so that the position is ambiguous. */
    private static Commit findSentinelWrite(ModelSource source, StreamProgress progress) {
        List<Commit> writes = source.findSentinelWrites(progress.highestCounter()).stream()
                .filter(write -> progress.position().sentinel().equals(SentinelDocument.parseId(write.sentinel)))
                .toList();
        return writes.size() == 1 ? writes.get(0) : null;
    }
}
