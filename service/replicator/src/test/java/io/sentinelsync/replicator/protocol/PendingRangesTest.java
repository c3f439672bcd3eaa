package io.sentinelsync.replicator.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.bson.BsonInt32;
import org.junit.jupiter.api.Test;

class PendingRangesTest {
    private static final int KEY_COUNT = 30;
    private static final int CHANNEL_COUNT = 3;
    private static final int NOT_PENDING = -1;
    private static final List<String> COLLECTIONS = List.of("orders", "parts");

    /** Compares arbitrary moves, such as those for a stream with other ranges, with an array of each key's channel. */
    @Test
    void movesOnlyPendingKeysOfChannelOutsideChunk() {
        var random = new SplittableRandom(1);
        for (int run = 0; run < 300; run++) {
            var ranges = new PendingRanges();
            int[][] expectedChannels = new int[COLLECTIONS.size()][KEY_COUNT];
            for (int collection = 0; collection < COLLECTIONS.size(); collection++) {
                for (int start = 0, end; start < KEY_COUNT; start = end) {
                    end = random.nextInt(start, KEY_COUNT) + 1;
                    int channel = random.nextInt(NOT_PENDING, CHANNEL_COUNT);
                    Arrays.fill(expectedChannels[collection], start, end, channel);
                    if (channel != NOT_PENDING) {
                        ranges.addRange(createRange(collection, start, end, random.nextInt(100), channel));
                    }
                }
            }
            long estimate = sumEstimates(ranges);
            for (int step = 0; step < 10; step++) {
                PendingRange chunk = drawRange(random);
                PendingRange move = drawRange(random);

                ranges.moveKeys(move, chunk);

                for (int collection = 0; collection < COLLECTIONS.size(); collection++) {
                    for (int id = 0; id < KEY_COUNT; id++) {
                        String name = COLLECTIONS.get(collection);
                        if (expectedChannels[collection][id] == chunk.channel()
                                && containsKey(move, name, id)
                                && !containsKey(chunk, name, id)) {
                            expectedChannels[collection][id] = move.channel();
                        }
                        PendingRange range = ranges.findRange(name, IndexKeys.encodeDocumentKey(name, createKey(id)));
                        assertThat(range == null ? NOT_PENDING : range.channel())
                                .as("run=%d, step=%d, id=%d", run, step, id)
                                .isEqualTo(expectedChannels[collection][id]);
                    }
                }
                assertThat(sumEstimates(ranges)).isEqualTo(estimate);
                assertThat(ranges.getChannels().stream()
                                .flatMap(channel -> ranges.listRanges(channel, Integer.MAX_VALUE).stream()))
                        .containsExactlyInAnyOrderElementsOf(ranges.listRanges());
            }
        }
    }

    private static boolean containsKey(PendingRange range, String collection, int id) {
        return range.collection().equals(collection) && range.keys().containsKey(createKey(id));
    }

    private static long sumEstimates(PendingRanges ranges) {
        return ranges.listRanges().stream()
                .mapToLong(PendingRange::estimatedDocumentCount)
                .sum();
    }

    private static PendingRange drawRange(SplittableRandom random) {
        int start = random.nextInt(KEY_COUNT);
        return createRange(
                random.nextInt(COLLECTIONS.size()),
                start,
                random.nextInt(start, KEY_COUNT) + 1,
                random.nextInt(100),
                random.nextInt(CHANNEL_COUNT));
    }

    private static PendingRange createRange(int collection, int start, int end, long documentCount, int channel) {
        return new PendingRange(
                COLLECTIONS.get(collection), new KeyRange(createKey(start), createKey(end)), documentCount, channel);
    }

    private static DocumentKey createKey(int id) {
        return DocumentKey.fromBsonValue(new BsonInt32(id));
    }
}
