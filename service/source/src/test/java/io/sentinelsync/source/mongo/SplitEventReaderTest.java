package io.sentinelsync.source.mongo;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

final class SplitEventReaderTest {
    private static final int EVENT_BYTES = createWrite(0).length();

    @Test
    void partReadsAheadToTwiceTargetBytesWhileAnotherPartPauses() {
        var limitReached = new CompletableFuture<Boolean>();
        var pausedPart = new FakePart(readIndex -> {
            limitReached.orTimeout(30, SECONDS).join();
            return List.of();
        });
        var fastPart = new FakePart(readIndex -> {
            if (readIndex == 9) {
                limitReached.complete(true);
            }
            return List.of(createWrite(readIndex));
        });

        try (SplitEventReader reader = createReader(pausedPart, fastPart)) {
            for (int count = 0; count < 100; count++) {
                assertThat(reader.readBatch(5L * EVENT_BYTES)).isEmpty();
            }
        }

        assertThat(fastPart.readCount()).hasValue(10);
    }

    @Test
    void reportsFailedReadAheadAfterQueuedEventsOfItsPart() {
        var failingPart = new FakePart(readIndex -> {
            if (readIndex > 0) {
                throw new SourceException(SourceError.SOURCE_UNAVAILABLE, "The getMore failed.");
            }
            return List.of(createWrite(1), createWrite(2));
        });
        var otherPart = new FakePart(readIndex -> List.of(createWrite(3 + readIndex)));

        try (SplitEventReader reader = createReader(failingPart, otherPart)) {
            assertThat(reader.readBatch(EVENT_BYTES)).containsExactly(createWrite(1));
            assertThat(reader.readBatch(EVENT_BYTES)).containsExactly(createWrite(2));
            MongoSourceFixture.assertFailsWith(
                    SourceError.SOURCE_UNAVAILABLE, "getMore failed", () -> reader.readBatch(EVENT_BYTES));
        }
    }

    private static SplitEventReader createReader(RawEventReader... parts) {
        var policy = new SplitPolicy();
        policy.beginCursor(true, System.nanoTime() - SECONDS.toNanos(3));
        policy.recordBatch(1000, true, System.nanoTime());
        policy.beginCursor(true, System.nanoTime());
        return new SplitEventReader(List.of(parts), policy, task -> new Thread(task).start());
    }

    private static Bytes createWrite(int index) {
        return EventMergerTest.createWrite("%04d".formatted(index));
    }

    private record FakePart(IntFunction<List<Bytes>> batchByReadIndex, AtomicInteger readCount)
            implements RawEventReader {
        FakePart(IntFunction<List<Bytes>> batchByReadIndex) {
            this(batchByReadIndex, new AtomicInteger());
        }

        @Override
        public void openCursor(String database, BsonDocument aggregate) {}

        @Override
        public List<Bytes> readBatch(long targetBytes) {
            return batchByReadIndex.apply(readCount.getAndIncrement());
        }

        @Override
        public boolean isLagging() {
            return false;
        }

        @Override
        public boolean hasAdvanced() {
            return true;
        }

        @Override
        public void close() {}
    }
}
