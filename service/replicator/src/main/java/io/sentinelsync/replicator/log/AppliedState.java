package io.sentinelsync.replicator.log;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexChange;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexReader;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.StreamHead;
import org.jspecify.annotations.Nullable;

/** A stream's state after its last accepted log entry, and the rule that accepts the next one. */
public record AppliedState(StreamHead head, StreamProgress progress) {
    public static final AppliedState INITIAL = new AppliedState(StreamHead.INITIAL, StreamProgress.INITIAL);

    /** Covers the layout of all keys and values in the document index. */
    private static final int FORMAT_VERSION = 1;

    /**
     * Returns the state after {@code entry}, or null if it does not follow {@code head}. That rejects a repeated entry
     * and the entries of a deposed leader (I3).
     *
     * @param encoded the bytes from which {@code entry} was decoded
     */
    public static @Nullable AppliedState acceptEntry(StreamHead head, long index, LogEntry entry, Bytes encoded) {
        if (entry.predecessorHash() != head.position().hash()) {
            return null;
        }
        StreamProgress progress = entry.progress();
        long checkpointIndex = progress.checkpointId() == head.checkpointId() ? head.checkpointIndex() : index;
        var position = new LogPosition(index, encoded.computeHash());
        return new AppliedState(
                new StreamHead(
                        position,
                        progress.lastOpId(),
                        progress.checkpointId(),
                        checkpointIndex,
                        progress.state(),
                        progress.rules()),
                progress);
    }

    public static AppliedState readFrom(IndexReader index) {
        Bytes stored = index.readValue(IndexKeys.APPLIED_STATE);
        if (stored == null) {
            return INITIAL;
        }
        BinaryReader reader = new BinaryReader(stored).checkVersion("document index", FORMAT_VERSION);
        return new AppliedState(StreamHead.readFrom(reader), StreamProgress.readFrom(reader));
    }

    public IndexChange toIndexChange() {
        BinaryWriter writer = new BinaryWriter(256).writeByte(FORMAT_VERSION);
        head.writeTo(writer);
        progress.writeTo(writer);
        return new IndexChange(IndexKeys.APPLIED_STATE, writer.toBytes());
    }
}
