package io.sentinelsync.simulator.replica;

import static java.util.Objects.requireNonNull;

import io.sentinelsync.bson.BsonScanner;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.Json;
import io.sentinelsync.simulator.query.RawDocuments;
import java.util.Arrays;
import java.util.List;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/**
 * One command in the Raft log. Every voter executes it, with the same result.
 *
 * @param target the namespace, database or counter concerned
 * @param arguments BSON statements for a driver's command, otherwise JSON values
 */
public record Mutation(Kind kind, String target, boolean isFromService, boolean isOrdered, List<Bytes> arguments) {
    /** Changes nothing. Its commit proves that the primary's state is current. */
    static final Mutation NO_OP = createInternal(Kind.BARRIER, "");

    /** What a mutation does. The names are stored. */
    public enum Kind {
        BARRIER,
        INSERT,
        UPDATE,
        DELETE,
        FIND_AND_MODIFY,
        CREATE,
        DROP,
        DROP_DATABASE,
        RENAME,
        /** Truncates the collection and inserts the arguments, as {@code $out} does. */
        REPLACE_DOCUMENTS,
        ADD_TO_COUNTER,
        INJECT_FAULT,
        CLEAR_FAULTS,
        SET_BEHAVIOR
    }

    public static Mutation createInternal(Kind kind, String target, Object... arguments) {
        return new Mutation(
                kind,
                target,
                false,
                true,
                Arrays.stream(arguments).map(Json::encode).toList());
    }

    <T> T decodeArgument(int index, Class<T> type) {
        return Json.decode(arguments.get(index), type);
    }

    /** Returns the top-level {@code _id} of the document that {@code statement} inserts or of its query, if any. */
    @Nullable
    BsonScanner findId(Bytes statement) {
        return switch (kind) {
            case INSERT -> RawDocuments.findElement(statement, RawDocuments.ID_FIELD);
            case UPDATE, DELETE, FIND_AND_MODIFY -> {
                BsonScanner query = RawDocuments.findElement(statement, kind == Kind.FIND_AND_MODIFY ? "query" : "q");
                boolean hasQuery = query != null && query.getType() == BsonType.DOCUMENT;
                yield hasQuery
                        ? RawDocuments.findElement(requireNonNull(query).getValue(), RawDocuments.ID_FIELD)
                        : null;
            }
            case BARRIER,
                    CREATE,
                    DROP,
                    DROP_DATABASE,
                    RENAME,
                    REPLACE_DOCUMENTS,
                    ADD_TO_COUNTER,
                    INJECT_FAULT,
                    CLEAR_FAULTS,
                    SET_BEHAVIOR -> null;
        };
    }

    int estimateBytes() {
        int byteCount = 32 + target.length();
        for (Bytes argument : arguments) {
            byteCount += argument.length() + Integer.BYTES;
        }
        return byteCount;
    }

    void writeTo(BinaryWriter writer) {
        writer.writeString(kind.name())
                .writeString(target)
                .writeBoolean(isFromService)
                .writeBoolean(isOrdered)
                .writeList(arguments, Codec.BYTES.encoder());
    }

    static Mutation readFrom(BinaryReader reader) {
        return new Mutation(
                Kind.valueOf(reader.readString()),
                reader.readString(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readList(BinaryReader::readBytes));
    }
}
