package io.sentinelsync.simulator;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/** A pool of pseudo-random bytes with a given DEFLATE ratio, from which documents copy their padding. */
final class Padding {
    // Larger than the windows of DEFLATE, LZ4 and fast zstd levels, so reuse of the pool does not help them.
    private static final int POOL_BYTES = 1 << 22;
    private static final int CALIBRATION_BYTES = 4096;
    private static final byte[] TEXT_ALPHABET =
            " etaoinshrdlcumwfgypbvkjxqzETAOINSHRDLCUMWFGYPBVKJXQZ0123456789.".getBytes(US_ASCII);

    private final byte[] pool;

    Padding(long seed, double compressionRatio, boolean isText) {
        // A larger exponent concentrates the distribution on the first symbols, which compresses better.
        double lowExponent = 1;
        double highExponent = 4096;
        for (int step = 0; step < 9; step++) {
            double exponent = Math.sqrt(lowExponent * highExponent);
            if (estimateRatio(generateBytes(seed, CALIBRATION_BYTES, exponent, isText)) < compressionRatio) {
                lowExponent = exponent;
            } else {
                highExponent = exponent;
            }
        }
        pool = generateBytes(seed, POOL_BYTES, lowExponent, isText);
    }

    private Padding(byte[] pool) {
        this.pool = pool;
    }

    /** Returns a pool of {@link JsonRecords}, whose ratio follows from their content. */
    static Padding createJson(long seed) {
        return new Padding(JsonRecords.generateBytes(seed, POOL_BYTES));
    }

    void writeBytes(ByteBuffer output, int length, SplittableRandom random) {
        for (int remaining = length; remaining > 0; ) {
            int offset = random.nextInt(POOL_BYTES);
            int count = Math.min(remaining, POOL_BYTES - offset);
            output.put(pool, offset, count);
            remaining -= count;
        }
    }

    private static byte[] generateBytes(long seed, int length, double exponent, boolean isText) {
        byte[] symbols = new byte[4096];
        for (int index = 0; index < symbols.length; index++) {
            double quantile = StrictMath.pow((double) index / symbols.length, exponent);
            symbols[index] =
                    isText ? TEXT_ALPHABET[(int) (quantile * TEXT_ALPHABET.length)] : (byte) (int) (quantile * 256);
        }
        var random = new SplittableRandom(seed);
        byte[] bytes = new byte[length];
        for (int index = 0; index < length; index++) {
            bytes[index] = symbols[random.nextInt(symbols.length)];
        }
        return bytes;
    }

    /** Estimates from the entropy, because the output of zlib, and so the generated data, could differ by platform. */
    private static double estimateRatio(byte[] bytes) {
        int[] counts = new int[256];
        for (byte value : bytes) {
            counts[value & 0xFF]++;
        }
        double entropyBits = 0;
        for (int count : counts) {
            double probability = (double) count / bytes.length;
            entropyBits -= count == 0 ? 0 : probability * StrictMath.log(probability) / StrictMath.log(2);
        }
        // DEFLATE exceeds the entropy by about half for nearly constant input and reaches it at 5 bits a byte.
        return Byte.SIZE / (entropyBits * Math.max(1, 1.5 - 0.1 * entropyBits));
    }
}
