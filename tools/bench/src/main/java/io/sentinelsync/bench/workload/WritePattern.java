package io.sentinelsync.bench.workload;

import io.sentinelsync.simulator.RandomValue;

/** What a writer or a bulk write does at each arrival. {@code collection} is an index into the workload's list. */
public record WritePattern(
        long seed,
        int collection,
        Selector selector,
        Weights<WriteOperation> operations,
        Skew ownerSkew,
        Skew keySkew,
        RandomValue burstSize,
        double moveBackProbability,
        RandomValue moveBackAfterMillis) {}
