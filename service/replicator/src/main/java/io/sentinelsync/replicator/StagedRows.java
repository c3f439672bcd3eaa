package io.sentinelsync.replicator;

import io.sentinelsync.rules.OutputTable;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a stream's index holds for its staged rules.
 *
 * @param rowCounts like those of {@code RowCountEstimator}, for the buckets of the staged rules
 * @param disputedCount the largest count of {@code DisputedKeys} in a shard
 * @param rejectedDocument describes a document that has served rows and that the staged rules reject, or is null
 */
public record StagedRows(
        Map<OutputTable, Long> rowCounts,
        int disputedCount,
        @Nullable String rejectedDocument) {}
