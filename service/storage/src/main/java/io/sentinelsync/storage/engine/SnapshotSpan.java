package io.sentinelsync.storage.engine;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;

/**
 * Operations that were logged during an incomplete snapshot of any shard of the stream. A sweep deletes each PUT of the span that another of its operations
 * supersedes. A checkpoint rarely lies between them, and the bucket can be neither read nor swept at one that does.
 *
 * @param afterOpId the last checkpoint before the snapshot, or 0
 */
public record SnapshotSpan(long afterOpId, long throughOpId) {
    public static final SnapshotSpan NONE = new SnapshotSpan(0, 0);

    boolean isEmpty() {
        return throughOpId <= afterOpId;
    }

    /** Returns whether a read through {@code readOpId} sees some of the operations but not all. */
    boolean isDividedBy(long readOpId) {
        return afterOpId < readOpId && readOpId < throughOpId;
    }

    void writeTo(BinaryWriter writer) {
        writer.writeVarLong(afterOpId).writeVarLong(throughOpId);
    }

    static SnapshotSpan readFrom(BinaryReader reader) {
        return new SnapshotSpan(reader.readVarLong(), reader.readVarLong());
    }
}
