package io.sentinelsync.bench.load;

import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.IndexRange;
import io.sentinelsync.bench.fleet.Shard;
import io.sentinelsync.bench.workload.OwnerScope;
import io.sentinelsync.bench.workload.Rate;
import io.sentinelsync.bench.workload.Seeds;
import io.sentinelsync.bench.workload.Selector;
import io.sentinelsync.bench.workload.Skew;
import io.sentinelsync.bench.workload.Workload;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.PrimitiveIterator;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;

/**
 * The times and owners of one writer's or edit's operations in one shard. Every shard draws the whole fleet's sequence
 * and skips the owners of other shards, so the load does not depend on the shard count. Not thread-safe.
 */
final class Arrivals {
    /** Handles one arrival. */
    interface Handler {
        void handleArrival(int owner, double second);
    }

    private final int[] owners;
    private final IndexRange localOwners;
    private final Skew skew;
    private final long seed;
    private final SkewSampler replacementSampler;

    Arrivals(Fleet fleet, Shard shard, Selector selector, OwnerScope scope, Skew skew, long seed) {
        this.owners = fleet.selectOwners(selector, scope, fleet.getTopology().getTablets())
                .toArray();
        this.localOwners = fleet.getTopology().getOwners(scope, shard.tablets());
        this.skew = skew;
        this.seed = seed;
        this.replacementSampler = new SkewSampler(skew, seed);
        if (skew.model() == Skew.Model.ZIPF || skew.model() == Skew.Model.HOTSPOT) {
            IntArrays.shuffle(owners, new Random(seed));
        }
    }

    /** Schedules Poisson arrivals at {@code share} of {@code rate}, from the warm-up to the end of the run. */
    void schedulePoisson(Scheduler scheduler, Workload workload, Rate rate, double share, Handler handler) {
        var random = new SplittableRandom(Seeds.deriveSeed(seed, "times"));
        DoubleStream times = DoubleStream.iterate(
                rate.drawNextArrival(-workload.warmupSeconds(), share, random),
                second -> second < workload.durationSeconds(),
                second -> rate.drawNextArrival(second, share, random));
        scheduleAll(scheduler, times, handler);
    }

    void scheduleAll(Scheduler scheduler, DoubleStream times, Handler handler) {
        if (Arrays.stream(owners).anyMatch(localOwners::contains)) {
            new Sequence(scheduler, times.iterator(), handler).scheduleNext();
        }
    }

    /** Draws an owner of this shard that {@code isAvailable} accepts, or returns -1 after a bounded number of draws. */
    int drawReplacement(IntPredicate isAvailable, double second, RandomGenerator random) {
        for (int attempt = 0; attempt < 2000; attempt++) {
            int owner = owners[replacementSampler.drawIndex(owners.length, 0, second, random)];
            if (localOwners.contains(owner) && isAvailable.test(owner)) {
                return owner;
            }
        }
        return -1;
    }

    private final class Sequence {
        private final SplittableRandom random = new SplittableRandom(Seeds.deriveSeed(seed, "owners"));
        private final SkewSampler sampler = new SkewSampler(skew, seed);
        private final Scheduler scheduler;
        private final PrimitiveIterator.OfDouble times;
        private final Handler handler;

        Sequence(Scheduler scheduler, PrimitiveIterator.OfDouble times, Handler handler) {
            this.scheduler = scheduler;
            this.times = times;
            this.handler = handler;
        }

        void scheduleNext() {
            while (times.hasNext()) {
                double second = times.nextDouble();
                int owner = owners[sampler.drawIndex(owners.length, 0, second, random)];
                if (localOwners.contains(owner)) {
                    scheduler.scheduleTask(second, () -> {
                        handler.handleArrival(owner, second);
                        scheduleNext();
                    });
                    return;
                }
            }
        }
    }
}
