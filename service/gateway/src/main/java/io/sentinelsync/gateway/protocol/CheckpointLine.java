package io.sentinelsync.gateway.protocol;

import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rules.ResolvedStream;
import io.sentinelsync.rules.StreamError;
import io.sentinelsync.rules.SubscriptionReason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Announces a checkpoint, in full or as a difference from the previous announcement. The line's write checkpoint
 * equals its checkpoint ID, so the service need not store a write checkpoint for each client.
 *
 * @param hasWriteCheckpoint if false, a client with unconfirmed edits does not apply the checkpoint
 * @param buckets all buckets, or the new and changed ones in a difference
 * @param streams null in a difference
 */
public record CheckpointLine(
        long checkpointId,
        boolean hasWriteCheckpoint,
        List<Bucket> buckets,
        List<String> removedBuckets,
        @Nullable List<ResolvedStream> streams)
        implements SyncLine {
    /** Priority 0 is announced as this one, because an SDK would apply it over unconfirmed edits (P3). */
    public static final int HIGHEST_PRIORITY = 1;

    /** A bucket at the checkpoint, under the name that clients see. */
    public record Bucket(String name, int checksum, int count, int priority, List<SubscriptionReason> reasons) {}

    public CheckpointLine withoutWriteCheckpoint() {
        return new CheckpointLine(checkpointId, false, buckets, removedBuckets, streams);
    }

    @Override
    public int estimateSize() {
        return 160 + 160 * buckets.size() + 64 * removedBuckets.size();
    }

    @Override
    public Bytes encode(Encoding encoding, BinaryWriter buffer) {
        return encoding.encodeLine(streams == null ? "checkpoint_diff" : "checkpoint", this::writeTo, buffer);
    }

    private void writeTo(DocumentWriter writer) {
        writer.startObject();
        writer.writeName("last_op_id").writeId(checkpointId);
        if (hasWriteCheckpoint) {
            writer.writeName("write_checkpoint").writeId(checkpointId);
        }
        writer.writeName(streams == null ? "updated_buckets" : "buckets").startArray();
        for (Bucket bucket : buckets) {
            writeBucket(bucket, writer);
        }
        writer.endArray();
        if (streams == null) {
            writer.writeName("removed_buckets").startArray();
            for (String name : removedBuckets) {
                writer.writeString(name);
            }
        } else {
            writer.writeName("streams").startArray();
            for (ResolvedStream stream : streams) {
                writeStream(stream, writer);
            }
        }
        writer.endArray();
        writer.endObject();
    }

    private static void writeBucket(Bucket bucket, DocumentWriter writer) {
        writer.startObject();
        writer.writeName("bucket").writeString(bucket.name());
        writer.writeName("checksum").writeInt(bucket.checksum());
        writer.writeName("count").writeInt(bucket.count());
        writer.writeName("priority").writeInt(Math.max(HIGHEST_PRIORITY, bucket.priority()));
        writer.writeName("subscriptions").startArray();
        for (SubscriptionReason reason : bucket.reasons()) {
            writer.startObject();
            writer.writeName(reason.isDefault() ? "default" : "sub").writeInt(reason.index());
            writer.endObject();
        }
        writer.endArray();
        writer.endObject();
    }

    private static void writeStream(ResolvedStream stream, DocumentWriter writer) {
        writer.startObject();
        writer.writeName("name").writeString(stream.name());
        writer.writeName("is_default").writeBoolean(stream.isDefault());
        writer.writeName("errors").startArray();
        for (StreamError error : stream.errors()) {
            writer.startObject();
            if (error.subscription().isDefault()) {
                writer.writeName("subscription").writeString("default");
            } else {
                writer.writeName("subscription").writeInt(error.subscription().index());
            }
            writer.writeName("message").writeString(error.message());
            writer.endObject();
        }
        writer.endArray();
        writer.endObject();
    }
}
