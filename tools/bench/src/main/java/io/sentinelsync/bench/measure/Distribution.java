package io.sentinelsync.bench.measure;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;

/** Mergeable samples, including infinite ones. Percentiles are rounded up by less than 1%. Not thread-safe. */
public final class Distribution {
    private static final double UNITS_PER_VALUE = 1000;
    private static final int SIGNIFICANT_DIGITS = 2;

    /** The JSON form. */
    record Encoded(String histogram, long infiniteCount, double weightedSum, double totalWeight, double max) {}

    private final Histogram histogram;
    private long infiniteCount;
    private double weightedSum;
    private double totalWeight;
    private double max;

    public Distribution() {
        histogram = new PackedHistogram(SIGNIFICANT_DIGITS);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    Distribution(Encoded encoded) throws DataFormatException {
        histogram = PackedHistogram.decodeFromCompressedByteBuffer(
                ByteBuffer.wrap(Base64.getDecoder().decode(encoded.histogram())), 0);
        histogram.setAutoResize(true);
        infiniteCount = encoded.infiniteCount();
        weightedSum = encoded.weightedSum();
        totalWeight = encoded.totalWeight();
        max = encoded.max();
    }

    @JsonValue
    Encoded encode() {
        byte[] bytes = new byte[histogram.getNeededByteBufferCapacity()];
        int length = histogram.encodeIntoCompressedByteBuffer(ByteBuffer.wrap(bytes));
        return new Encoded(
                Base64.getEncoder().encodeToString(Arrays.copyOf(bytes, length)),
                infiniteCount,
                weightedSum,
                totalWeight,
                max);
    }

    void recordValue(double value, double weight) {
        if (Double.isInfinite(value)) {
            infiniteCount++;
        } else {
            histogram.recordValue(Math.max(0, Math.round(value * UNITS_PER_VALUE)));
            weightedSum += value * weight;
            totalWeight += weight;
            max = Math.max(max, value);
        }
    }

    public void addAll(Distribution other) {
        other.histogram
                .recordedValues()
                .forEach(bin ->
                        histogram.recordValueWithCount(bin.getValueIteratedTo(), bin.getCountAtValueIteratedTo()));
        infiniteCount += other.infiniteCount;
        weightedSum += other.weightedSum;
        totalWeight += other.totalWeight;
        max = Math.max(max, other.max);
    }

    public long getCount() {
        return histogram.getTotalCount() + infiniteCount;
    }

    public double getPercentile(double percentile) {
        long rank = (long) Math.ceil(Math.nextDown(percentile / 100 * getCount()));
        if (rank > histogram.getTotalCount()) {
            return Double.POSITIVE_INFINITY;
        }
        return rank == histogram.getTotalCount()
                ? max
                : Math.min(
                        max,
                        histogram.getValueAtPercentile(100 * (rank - 0.5) / histogram.getTotalCount())
                                / UNITS_PER_VALUE);
    }

    public double getTotal() {
        return infiniteCount > 0 ? Double.POSITIVE_INFINITY : weightedSum;
    }

    public double getMean() {
        return getCount() == 0 ? 0 : getTotal() / totalWeight;
    }
}
