package io.sentinelsync.bench.generator;

import io.sentinelsync.bench.access.Target;
import io.sentinelsync.bench.tablet.Baseline;
import io.sentinelsync.bench.workload.WorkloadFile;
import java.util.List;

/**
 * Everything that a generator process needs.
 *
 * @param baselines one from before each preload entry, and a last one from after them
 */
public record ShardPlan(
        WorkloadFile workloadFile,
        Target target,
        int shardIndex,
        int shardCount,
        int threadCount,
        List<Baseline> baselines) {}
