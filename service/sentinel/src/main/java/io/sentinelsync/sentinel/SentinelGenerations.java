package io.sentinelsync.sentinel;

import static com.google.common.base.Preconditions.checkArgument;
import static io.sentinelsync.source.SentinelStore.MEMBERSHIP_GENERATION_FIELD;
import static io.sentinelsync.source.SentinelStore.PROGRESS_GENERATION_FIELD;
import static io.sentinelsync.source.SentinelStore.RULES_GENERATION_FIELD;

import io.sentinelsync.cluster.metadata.Generations;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.RawBson;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Generations} in the sentinel. A field is absent while its counter is 0, as both are below feature level 6. The
 * bumps of release 0.5.0 leave the fields unchanged.
 */
public final class SentinelGenerations {
    /** Higher values are damage, and continuing from them could overflow. */
    private static final long MAX_GENERATION = 1L << 53;

    private SentinelGenerations() {}

    /** Returns the counters of {@code sentinel} even if its other fields are damaged. A damaged counter is 0. */
    public static Generations readFrom(@Nullable Bytes sentinel) {
        if (sentinel == null) {
            return Generations.NONE;
        }
        BsonDocument document = RawBson.wrapDocument(sentinel);
        return new Generations(
                readIfValid(document, RULES_GENERATION_FIELD), readIfValid(document, MEMBERSHIP_GENERATION_FIELD));
    }

    /** Adds {@code generations} to the {@code fields} of a bump or a repair, and returns them. */
    public static BsonDocument addGenerations(BsonDocument fields, Generations generations) {
        if (generations.rules() > 0) {
            fields.append(RULES_GENERATION_FIELD, new BsonInt64(generations.rules()));
        }
        if (generations.membership() > 0) {
            fields.append(MEMBERSHIP_GENERATION_FIELD, new BsonInt64(generations.membership()));
        }
        return fields;
    }

    /** Returns the progress generation of {@code sentinel}, or 0 if it is absent or damaged. */
    public static long readProgress(@Nullable Bytes sentinel) {
        return sentinel == null ? 0 : readIfValid(RawBson.wrapDocument(sentinel), PROGRESS_GENERATION_FIELD);
    }

    /** Adds {@code progressGeneration} to the {@code fields} of a bump. */
    public static void addProgress(BsonDocument fields, long progressGeneration) {
        if (progressGeneration > 0) {
            fields.append(PROGRESS_GENERATION_FIELD, new BsonInt64(progressGeneration));
        }
    }

    /** Throws IllegalArgumentException for a damaged counter. Text sorts above every number, so no bump would replace it. */
    static void checkFields(BsonDocument document) {
        readGeneration(document, RULES_GENERATION_FIELD);
        readGeneration(document, MEMBERSHIP_GENERATION_FIELD);
        readGeneration(document, PROGRESS_GENERATION_FIELD);
    }

    private static long readIfValid(BsonDocument document, String field) {
        try {
            return readGeneration(document, field);
        } catch (IllegalArgumentException e) {
            return 0;
        }
    }

    private static long readGeneration(BsonDocument document, String field) {
        long value = document.containsKey(field) ? SentinelDocument.readInteger(document, field) : 0;
        checkArgument(value >= 0 && value <= MAX_GENERATION, "%s=%s is outside 0..%s", field, value, MAX_GENERATION);
        return value;
    }
}
