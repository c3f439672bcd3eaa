package io.sentinelsync.control.clients;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ServiceException;
import java.util.HexFormat;

/** A client's position in the list, which starts with the stalest client. Positions have the order of their encodings. */
record StalePosition(long staleSinceMillis, ClientKey key) implements Comparable<StalePosition> {
    static final StalePosition START = new StalePosition(0, new ClientKey(0, 0));

    private static final int ENCODED_BYTES = 3 * Long.BYTES;

    static StalePosition parseCursor(String cursor) {
        if (cursor.length() != 2 * ENCODED_BYTES || !cursor.chars().allMatch(HexFormat::isHexDigit)) {
            throw new ServiceException(
                    CoreError.INVALID_ARGUMENT, "The parameter cursor must be the nextCursor of a previous page.");
        }
        return readFrom(new BinaryReader(Bytes.wrap(HexFormat.of().parseHex(cursor))));
    }

    static StalePosition readFrom(BinaryReader reader) {
        return new StalePosition(reader.readLong(), ClientKey.readFrom(reader));
    }

    BinaryWriter writeTo(BinaryWriter writer) {
        return key.writeTo(writer.writeLong(staleSinceMillis));
    }

    byte[] toArray() {
        return writeTo(new BinaryWriter(ENCODED_BYTES)).toArray();
    }

    String formatCursor() {
        return HexFormat.of().formatHex(toArray());
    }

    @Override
    public int compareTo(StalePosition other) {
        if (staleSinceMillis != other.staleSinceMillis) {
            return Long.compareUnsigned(staleSinceMillis, other.staleSinceMillis);
        }
        return key.userKey() != other.key.userKey()
                ? Long.compareUnsigned(key.userKey(), other.key.userKey())
                : Long.compareUnsigned(key.deviceKey(), other.key.deviceKey());
    }
}
