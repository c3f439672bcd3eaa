package io.sentinelsync.bench.fleet;

import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The indexes from {@code start} to {@code end}, exclusive. */
public record IndexRange(int start, int end) {
    public int size() {
        return Math.max(0, end - start);
    }

    public boolean contains(int index) {
        return index >= start && index < end;
    }

    public IntStream stream() {
        return IntStream.range(start, end);
    }

    public IndexRange intersect(IndexRange other) {
        return new IndexRange(Math.max(start, other.start), Math.min(end, other.end));
    }

    /** Draws an index other than {@code excluded}, or returns {@code excluded} if there is none. */
    public int drawOtherIndex(int excluded, RandomGenerator random) {
        int candidateCount = size() - (contains(excluded) ? 1 : 0);
        if (candidateCount == 0) {
            return excluded;
        }
        int index = start + random.nextInt(candidateCount);
        return contains(excluded) && index >= excluded ? index + 1 : index;
    }
}
