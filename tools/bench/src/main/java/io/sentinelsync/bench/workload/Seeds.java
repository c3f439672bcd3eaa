package io.sentinelsync.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.SplittableRandom;

/** Derives independent, reproducible random values from a workload's seed. */
public final class Seeds {
    private Seeds() {}

    public static long deriveSeed(long seed, String name) {
        return Hashing.murmur3_128()
                .newHasher()
                .putLong(seed)
                .putString(name, UTF_8)
                .hash()
                .asLong();
    }

    public static long deriveSeed(long seed, long index) {
        return new SplittableRandom(seed ^ new SplittableRandom(index).nextLong()).nextLong();
    }

    public static SplittableRandom createRandom(long seed, long index) {
        return new SplittableRandom(deriveSeed(seed, index));
    }
}
