package io.sentinelsync.simulator;

import io.sentinelsync.core.BinaryReader;
import org.bson.RawBsonDocument;

/**
 * One change in the true commit order.
 *
 * @param index consecutive from 1; the base data is the state at index 0
 * @param commitTimeMicros the primary's wall clock when it ordered the change
 * @param collection prefixed with its database and a dot unless it is in the configured database
 * @param sizeBytes the size of the document after a PUT
 * @param fields {@code _id} and, after a PUT, the recorded fields. For RENAME, {@code _id} is the new namespace
 */
public record CommitRecord(
        long index, long commitTimeMicros, Kind kind, String collection, int sizeBytes, RawBsonDocument fields) {
    /** PUT and DELETE change one document; DROP and RENAME change a collection. */
    public enum Kind {
        PUT,
        DELETE,
        DROP,
        RENAME
    }

    static CommitRecord readFrom(BinaryReader reader) {
        return new CommitRecord(
                reader.readVarLong(),
                reader.readVarLong(),
                Kind.valueOf(reader.readString()),
                reader.readString(),
                reader.readVarInt(),
                new RawBsonDocument(reader.readBytes().toArray()));
    }
}
