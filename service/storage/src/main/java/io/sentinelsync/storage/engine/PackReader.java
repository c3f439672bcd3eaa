package io.sentinelsync.storage.engine;

import static java.util.Objects.requireNonNull;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.Bytes;
import org.jspecify.annotations.Nullable;

/** Reads the payloads of one pack in ID order, as views of it. */
final class PackReader {
    private final BinaryReader reader;
    private @Nullable PackedPayload previous;

    PackReader(byte[] pack) {
        reader = new BinaryReader(Bytes.wrap(pack));
    }

    boolean hasRemaining() {
        return reader.hasRemaining();
    }

    /** Returns how many payloads have the row of the last one that was read, including those that follow. */
    int countPayloadsOfRow() {
        Bytes data = requireNonNull(previous, "No payload was read").data();
        byte[] pack = data.array();
        int count = 1;
        for (int offset = data.offset() + data.length();
                offset < pack.length && pack[offset] < 0;
                offset += PackedPayload.REFERENCE_BYTES) {
            count++;
        }
        return count;
    }

    PackedPayload readPayload() {
        long signedOpId = reader.readLong();
        int partition = reader.readByte();
        if (signedOpId >= 0) {
            previous = new PackedPayload(signedOpId, partition, reader.readBytes(), reader.readBytes());
            return previous;
        }
        PackedPayload referenced = requireNonNull(previous, "A pack starts with a reference");
        return new PackedPayload(-signedOpId, partition, referenced.rowKey(), referenced.data());
    }
}
