package io.sentinelsync.stream;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;

/**
 * A checkpoint that one shard of a stream with several shards has committed. Shards with equal records hold the same state
 * of the source under the same rules (S2).
 *
 * @param nonce the nonce of the sentinel event, which distinguishes two histories that reached {@code id} before and after a
 *     restore of the source
 * @param revision the revision of the rules with which the shard evaluated every row of the checkpoint
 */
public record CheckpointRecord(long id, long nonce, int revision) {
    public void writeTo(BinaryWriter writer) {
        writer.writeLong(id).writeLong(nonce).writeVarLong(revision);
    }

    public static CheckpointRecord readFrom(BinaryReader reader) {
        return new CheckpointRecord(reader.readLong(), reader.readLong(), reader.readVarInt());
    }
}
