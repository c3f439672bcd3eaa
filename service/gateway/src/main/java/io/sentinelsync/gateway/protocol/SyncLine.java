package io.sentinelsync.gateway.protocol;

import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;

/** One message of a sync stream. Lines are immutable, so any thread can encode them. */
public sealed interface SyncLine
        permits CheckpointLine, DataLine, SyncLine.Complete, SyncLine.PartialComplete, SyncLine.TokenExpiry {
    /** Returns the encoded line. Unless the line has a cached encoding, that is a view of what it appends to {@code buffer}. */
    Bytes encode(Encoding encoding, BinaryWriter buffer);

    /** Returns approximately the encoded size, for buffer limits. */
    default int estimateSize() {
        return 64;
    }

    /** Makes the client validate and apply the last announced checkpoint. */
    record Complete(long checkpointId) implements SyncLine {
        @Override
        public Bytes encode(Encoding encoding, BinaryWriter buffer) {
            return encoding.encodeLine("checkpoint_complete", this::writeTo, buffer);
        }

        private void writeTo(DocumentWriter writer) {
            writer.startObject();
            writer.writeName("last_op_id").writeId(checkpointId);
            writer.endObject();
        }
    }

    /**
     * Makes the client validate the announced buckets whose priority number is at most {@code priority}, and publish their
     * inserts and updates. It confirms no edit.
     */
    record PartialComplete(long checkpointId, int priority) implements SyncLine {
        @Override
        public Bytes encode(Encoding encoding, BinaryWriter buffer) {
            return encoding.encodeLine("partial_checkpoint_complete", this::writeTo, buffer);
        }

        private void writeTo(DocumentWriter writer) {
            writer.startObject();
            writer.writeName("last_op_id").writeId(checkpointId);
            writer.writeName("priority").writeInt(priority);
            writer.endObject();
        }
    }

    /** The keepalive. For 1 to 30 {@code remainingSeconds}, SDKs fetch a token and reconnect without their retry delay. */
    record TokenExpiry(int remainingSeconds) implements SyncLine {
        @Override
        public Bytes encode(Encoding encoding, BinaryWriter buffer) {
            return encoding.encodeLine("token_expires_in", writer -> writer.writeInt(remainingSeconds), buffer);
        }
    }
}
