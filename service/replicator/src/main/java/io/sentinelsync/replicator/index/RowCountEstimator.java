package io.sentinelsync.replicator.index;

import com.google.common.collect.Maps;
import com.google.common.primitives.Doubles;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rules.OutputTable;
import io.sentinelsync.source.DocumentKey;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;

/**
 * Counts, for each table, the documents that have a row in it, and reads a bounded part of the index to do so.
 *
 * <p>A collection with a small index is read whole. Otherwise its key range is halved repeatedly, and each half gets a
 * share of the evenly spaced sample points in proportion to its estimated bytes. Each small range that contains a
 * sample point is read, and its count is divided by the probability that it contains one. Wrong byte estimates
 * therefore add noise but no bias. Not thread-safe.
 */
public final class RowCountEstimator {
    private static final long SAMPLE_BYTES = 64 << 10;
    private static final int MAX_SAMPLES_PER_COLLECTION = 256;
    private static final int MAX_SAMPLE_COUNT = 4096;
    /** A half whose bytes are underestimated keeps this share, which bounds its weight. */
    private static final double MIN_SHARE = 0.01;

    /** The keys from {@code start} to {@code end}, exclusive. Its sample points are the integers of (low, high]. */
    private record KeyRange(Bytes start, Bytes end, double low, double high) {}

    private final IndexReader index;
    private final Predicate<String> countsBucket;
    private final ToLongBiFunction<Bytes, Bytes> byteEstimator;
    private final Map<OutputTable, Double> rowCounts = new HashMap<>();

    private RowCountEstimator(
            IndexReader index, ToLongBiFunction<Bytes, Bytes> byteEstimator, Predicate<String> countsBucket) {
        this.countsBucket = countsBucket;
        this.index = index;
        this.byteEstimator = byteEstimator;
    }

    /** Blocks. {@code byteEstimator} returns the approximate size of a key range without reading it. */
    public static Map<OutputTable, Long> estimateRowCounts(
            IndexReader index, ToLongBiFunction<Bytes, Bytes> byteEstimator, Predicate<String> countsBucket) {
        var estimator = new RowCountEstimator(index, byteEstimator, countsBucket);
        List<String> collections = IndexKeys.listCollections(index);
        for (String collection : collections) {
            estimator.sampleCollection(
                    IndexKeys.encodeDocumentKey(collection, DocumentKey.BEFORE_ALL),
                    IndexKeys.encodeDocumentKey(collection, DocumentKey.AFTER_ALL),
                    Math.min(MAX_SAMPLES_PER_COLLECTION, 1 + MAX_SAMPLE_COUNT / collections.size()));
        }
        return Map.copyOf(Maps.transformValues(estimator.rowCounts, Math::round));
    }

    private void sampleCollection(Bytes start, Bytes end, int sampleCount) {
        if (byteEstimator.applyAsLong(start, end) <= sampleCount * SAMPLE_BYTES) {
            countRange(start, end, 1);
            return;
        }
        Deque<KeyRange> ranges = new ArrayDeque<>(List.of(new KeyRange(start, end, 0.5, sampleCount + 0.5)));
        while (!ranges.isEmpty()) {
            KeyRange range = ranges.pop();
            if (Math.floor(range.low()) == Math.floor(range.high())) {
                continue;
            }
            NavigableMap<Bytes, Bytes> firstEntries = index.readRange(range.start(), range.end(), 2);
            if (firstEntries.size() < 2 || byteEstimator.applyAsLong(range.start(), range.end()) <= SAMPLE_BYTES) {
                countRange(range.start(), range.end(), Math.max(1, 1 / (range.high() - range.low())));
            } else {
                ranges.addAll(splitRange(range, firstEntries.firstKey()));
            }
        }
    }

    private List<KeyRange> splitRange(KeyRange range, Bytes firstKey) {
        Bytes middle = computeMidpoint(firstKey, range.end());
        if (index.readRange(middle, range.end(), 1).isEmpty()) {
            return List.of(new KeyRange(firstKey, middle, range.low(), range.high()));
        }
        double lowerBytes = 1.0 + byteEstimator.applyAsLong(firstKey, middle);
        double upperBytes = 1.0 + byteEstimator.applyAsLong(middle, range.end());
        double lowerShare = Doubles.constrainToRange(lowerBytes / (lowerBytes + upperBytes), MIN_SHARE, 1 - MIN_SHARE);
        double boundary = range.low() + lowerShare * (range.high() - range.low());
        return List.of(
                new KeyRange(firstKey, middle, range.low(), boundary),
                new KeyRange(middle, range.end(), boundary, range.high()));
    }

    private void countRange(Bytes start, Bytes end, double weight) {
        index.visitRange(start, end, (key, record) -> {
            IndexRecords.decodeCountedTables(record, countsBucket)
                    .forEach(table -> rowCounts.merge(table, weight, Double::sum));
            return true;
        });
    }

    /** Returns the mean of two keys that are read as fractions in base 256. The keys start with the same nonzero byte. */
    private static Bytes computeMidpoint(Bytes first, Bytes second) {
        int length = Math.max(first.length(), second.length()) + 1;
        byte[] mean = new BigInteger(1, Arrays.copyOf(first.toArray(), length))
                .add(new BigInteger(1, Arrays.copyOf(second.toArray(), length)))
                .shiftRight(1)
                .toByteArray();
        // Without its trailing zero the key is still above the first one, and repeated halving lengthens it less.
        return Bytes.wrap(mean, 0, mean[length - 1] == 0 ? length - 1 : length);
    }
}
