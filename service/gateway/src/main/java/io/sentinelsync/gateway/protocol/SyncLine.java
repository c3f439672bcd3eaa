package io.sentinelsync.gateway.protocol;

import io.sentinelsync.core.Bytes;

/** One message of a sync stream. Lines are immutable, so any thread can encode them. */
public sealed interface SyncLine permits CheckpointLine, DataLine, SyncLine.Complete, SyncLine.TokenExpiry {
    Bytes encode(Encoding encoding);

    /** Returns approximately the encoded size, for buffer limits. */
    default int estimateSize() {
        return 64;
    }

    /** Makes the client validate and apply the last announced checkpoint. */
    record Complete(long checkpointId) implements SyncLine {
        @Override
        public Bytes encode(Encoding encoding) {
            return encoding.encodeLine("checkpoint_complete", estimateSize(), writer -> {
                writer.startObject();
                writer.writeName("last_op_id").writeId(checkpointId);
                writer.endObject();
            });
        }
    }

    /** The keepalive. For 1 to 30 {@code remainingSeconds}, SDKs fetch a token and reconnect without their retry delay. */
    record TokenExpiry(int remainingSeconds) implements SyncLine {
        @Override
        public Bytes encode(Encoding encoding) {
            return encoding.encodeLine("token_expires_in", estimateSize(), writer -> writer.writeInt(remainingSeconds));
        }
    }
}
