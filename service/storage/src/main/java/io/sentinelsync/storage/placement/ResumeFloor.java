package io.sentinelsync.storage.placement;

import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataTable;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.stream.StreamHead;

/**
 * A resume floor that applies before the resume window has passed. No client receives a row version or a removal that precedes
 * {@code checkpointId}, so a client below it downloads its changed buckets again. An operator can raise it. Storage raises it
 * once for a stream whose buckets an earlier release kept through a change of rules (I11).
 *
 * @param revision a revision of the rules that was published at or before {@code checkpointId}. Releases before 0.6.0 omit it
 */
public record ResumeFloor(StreamId streamId, long checkpointId, int revision) {
    public static final MetadataTable<ResumeFloor> TABLE = new MetadataTable<>("resume-floors", ResumeFloor.class);

    public static ResumeFloor readFrom(MetadataView metadata, StreamId streamId) {
        return metadata.get(TABLE.getKey(streamId)).orElseGet(() -> new ResumeFloor(streamId, 0, 0));
    }

    /** Returns whether operations above this floor and through {@code head} can have rows that only earlier rules selected. */
    public boolean exposesUncheckedHistory(MetadataView metadata, StreamHead head) {
        int published = head.rules().published();
        if (published <= revision) {
            return false;
        }
        StreamRecord stream = metadata.get(StreamRecord.TABLE.getKey(streamId)).orElse(null);
        // Below feature level 6, an earlier release can have deployed a revision that this copy of the metadata lacks.
        return stream == null
                || stream.getHistoryOrInitial().getLastUncheckedRevision() > revision
                || (published > stream.getLatestRules().revision() && !metadata.isEnabled(FeatureLevel.LEVEL_6));
    }

    /** Stores the floor at {@code newCheckpointId}, which was published with {@code publishedRevision}, unless this one is higher. */
    public void raiseTo(long newCheckpointId, int publishedRevision, MetadataChanges changes) {
        var raised = new ResumeFloor(
                streamId, Math.max(checkpointId, newCheckpointId), Math.max(revision, publishedRevision));
        if (!raised.equals(this)) {
            changes.put(TABLE.getKey(streamId), raised);
        }
    }
}
