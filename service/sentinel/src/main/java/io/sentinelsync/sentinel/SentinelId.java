package io.sentinelsync.sentinel;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;

/** Identifies one write of the sentinel. The nonce separates equal counters before and after a restore from backup. */
public record SentinelId(long epoch, long counter, long nonce) {
    public boolean isSuccessorOf(SentinelId previous) {
        return epoch == previous.epoch && counter == previous.counter + 1;
    }

    public void writeTo(BinaryWriter writer) {
        writer.writeVarLong(epoch).writeVarLong(counter).writeLong(nonce);
    }

    public static SentinelId readFrom(BinaryReader reader) {
        return new SentinelId(reader.readVarLong(), reader.readVarLong(), reader.readLong());
    }
}
