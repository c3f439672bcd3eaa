package io.sentinelsync.replicator.protocol;

import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.sentinel.ParsedSentinel;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.source.ResumeToken;
import java.util.List;

/** A change event after the work that needs no order: rule evaluation and parsing. */
public sealed interface StreamEvent
        permits EvaluatedDocument,
                StreamEvent.Sentinel,
                StreamEvent.Discontinuity,
                StreamEvent.KeyMark,
                StreamEvent.PossibleDelete,
                StreamEvent.Reopened {
    /**
     * A write to the sentinel.
     *
     * @param knownEpoch the epoch record; read linearizably after the event if the event is beyond the local copy
     */
    record Sentinel(ResumeToken token, ParsedSentinel content, SentinelEpoch knownEpoch) implements StreamEvent {}

    /**
     * The source changed documents without describing the changes.
     *
     * @param collections those that changed; empty if the stream's position is lost too
     * @param removesSentinel whether the sentinel's collection was dropped or renamed
     * @param isDrop whether the event is the drop of its one collection
     */
    record Discontinuity(String reason, List<String> collections, boolean removesSentinel, boolean isDrop)
            implements StreamEvent {
        /** Returns what the event adds to the position's digest. The wording of {@code reason} can differ by release. */
        long computeHash() {
            return new BinaryWriter().writeStrings(collections).toBytes().computeHash();
        }
    }

    /** A discontinuity that concerns only the document at {@code indexKey}. It counts in a position like {@code discontinuity}. */
    record KeyMark(Bytes indexKey, Discontinuity discontinuity) implements StreamEvent {}

    /** The document may have been deleted while its collection had another name. Cursors can differ in these, so no position counts them. */
    record PossibleDelete(String collection, Bytes indexKey) implements StreamEvent {}

    /** The source may have been restored from a backup since any earlier read. */
    record Reopened() implements StreamEvent {}

    static void prefetchRecords(List<StreamEvent> events, IndexOverlay.Prefetch prefetch) {
        for (StreamEvent event : events) {
            if (event instanceof EvaluatedDocument document) {
                // During staging, the previous record is needed also for an update in place.
                prefetch.readValue(document.indexKey(), document.staging() == null ? document.indexRecord() : null);
            }
        }
    }
}
