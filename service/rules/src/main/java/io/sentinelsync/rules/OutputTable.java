package io.sentinelsync.rules;

import io.sentinelsync.core.Buckets;
import java.util.stream.Stream;

/** A client table or, if {@code lookup}, the lookup rows that come from the collection {@code name}. */
public record OutputTable(String name, boolean lookup) {
    /** Returns the counts to which a row adds: that of its table and, for a lookup, one named by the prefix of {@code bucket}. */
    public static Stream<OutputTable> streamCounted(String bucket, String table) {
        return Buckets.isLookup(bucket)
                ? Stream.of(new OutputTable(table, true), new OutputTable(SyncRules.getBucketPrefix(bucket), true))
                : Stream.of(new OutputTable(table, false));
    }

    @Override
    public String toString() {
        return (lookup ? "the lookup of " : "the table ") + name;
    }
}
