package io.sentinelsync.sentinel;

import static com.google.common.base.Preconditions.checkArgument;
import static io.sentinelsync.source.SentinelStore.MEMBERSHIP_GENERATION_FIELD;
import static io.sentinelsync.source.SentinelStore.PROGRESS_GENERATION_FIELD;
import static io.sentinelsync.source.SentinelStore.RULES_DIGEST_FIELD;
import static io.sentinelsync.source.SentinelStore.RULES_GENERATION_FIELD;

import io.sentinelsync.cluster.metadata.GenerationRecord;
import io.sentinelsync.cluster.metadata.Generations;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.ProgressGeneration;
import io.sentinelsync.cluster.metadata.RulesDigest;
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
        addCounter(fields, RULES_GENERATION_FIELD, generations.rules());
        addCounter(fields, MEMBERSHIP_GENERATION_FIELD, generations.membership());
        return fields;
    }

    /** Returns the progress generation of {@code sentinel}, or 0 if it is absent or damaged. */
    public static long readProgress(@Nullable Bytes sentinel) {
        return sentinel == null ? 0 : readIfValid(RawBson.wrapDocument(sentinel), PROGRESS_GENERATION_FIELD);
    }

    /** Adds everything that a bump takes from {@code metadata} to its {@code fields}. */
    public static void addBumpFields(BsonDocument fields, MetadataView metadata) {
        GenerationRecord record = GenerationRecord.readFrom(metadata);
        addGenerations(fields, record.generations());
        addCounter(fields, PROGRESS_GENERATION_FIELD, ProgressGeneration.readFrom(metadata));
        if (record.rulesDigest() != RulesDigest.NONE) {
            fields.append(RULES_DIGEST_FIELD, new BsonInt64(record.rulesDigest()));
        }
    }

    /** Returns whether {@code sentinel} shows that its rules generation has the rules of {@code metadata}. */
    public static boolean hasSameRules(@Nullable Bytes sentinel, MetadataView metadata) {
        long digest = RulesDigest.computeDigest(metadata, readFrom(sentinel).rules());
        return sentinel != null
                && digest != RulesDigest.NONE
                && new BsonInt64(digest).equals(RawBson.wrapDocument(sentinel).get(RULES_DIGEST_FIELD));
    }

    /** Throws IllegalArgumentException for a damaged counter. Text sorts above every number, so no bump would replace it. */
    static void checkFields(BsonDocument document) {
        readGeneration(document, RULES_GENERATION_FIELD);
        readGeneration(document, MEMBERSHIP_GENERATION_FIELD);
        readGeneration(document, PROGRESS_GENERATION_FIELD);
    }

    /** A cluster can have adopted an edited value near the limit. Above it, each of its own bumps would be damage. */
    private static void addCounter(BsonDocument fields, String field, long value) {
        if (value > 0) {
            fields.append(field, new BsonInt64(Math.min(value, MAX_GENERATION)));
        }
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
