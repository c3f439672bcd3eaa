package io.sentinelsync.simulation;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.ForkJoinPool;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** Runs simulations outside the common pool. A spool loads its files in that pool, which would deadlock if all its threads were waiting for their seeds' coroutines. */
final class ParallelSeeds {
    private ParallelSeeds() {}

    /** Returns the failures that {@code runSeed} reports, in the order of {@code seeds}. */
    static <T> List<T> collectFailures(LongStream seeds, LongFunction<Optional<T>> runSeed) {
        var pool = new ForkJoinPool(ForkJoinPool.getCommonPoolParallelism() + 1);
        try {
            return pool.submit(() -> seeds.parallel()
                            .mapToObj(runSeed)
                            .flatMap(Optional::stream)
                            .toList())
                    .join();
        } finally {
            pool.shutdown();
        }
    }
}
