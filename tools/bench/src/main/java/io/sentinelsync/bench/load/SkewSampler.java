package io.sentinelsync.bench.load;

import io.sentinelsync.bench.workload.Seeds;
import io.sentinelsync.bench.workload.Skew;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Draws indexes with a workload's skew. Not thread-safe. */
final class SkewSampler {
    private final Skew skew;
    private final long seed;
    private double[] cumulativeWeights = new double[0];
    private long drawCount;

    SkewSampler(Skew skew, long seed) {
        this.skew = skew;
        this.seed = seed;
    }

    /** Draws an index below {@code count}. The Zipf ranking starts at the index {@code rankingOffset}. */
    int drawIndex(int count, int rankingOffset, double second, RandomGenerator random) {
        return switch (skew.model()) {
            case UNIFORM -> random.nextInt(count);
            case SEQUENTIAL -> (int) (drawCount++ % count);
            case ZIPF -> (drawZipfRank(count, random) + rankingOffset) % count;
            case LATEST -> count - 1 - drawZipfRank(count, random);
            case HOTSPOT -> drawHotspotIndex(count, second, random);
        };
    }

    private int drawZipfRank(int count, RandomGenerator random) {
        if (cumulativeWeights.length < count) {
            cumulativeWeights = new double[Math.max(count, 2 * cumulativeWeights.length)];
            double sum = 0;
            for (int rank = 0; rank < cumulativeWeights.length; rank++) {
                sum += StrictMath.pow(rank + 1, -skew.exponent());
                cumulativeWeights[rank] = sum;
            }
        }
        int match =
                Arrays.binarySearch(cumulativeWeights, 0, count, random.nextDouble() * cumulativeWeights[count - 1]);
        return match >= 0 ? match : -match - 1;
    }

    private int drawHotspotIndex(int count, double second, RandomGenerator random) {
        int hotCount = (int) Math.max(1, Math.round(count * skew.keyFraction()));
        long rotation = (long) Math.floor(second / skew.rotateEverySeconds());
        long firstHotIndex = (long) (Seeds.createRandom(seed, rotation).nextDouble() * count);
        boolean isHot = hotCount == count || random.nextDouble() < skew.trafficFraction();
        return (int) ((firstHotIndex + (isHot ? random.nextInt(hotCount) : random.nextInt(hotCount, count))) % count);
    }
}
