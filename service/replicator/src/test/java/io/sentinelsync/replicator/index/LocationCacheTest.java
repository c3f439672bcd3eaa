package io.sentinelsync.replicator.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Bytes;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class LocationCacheTest {
    private static final int DOCUMENT_COUNT = 2000;
    private static final int DELETED = 0;
    private static final int REJECTED = 1;

    private final SplittableRandom random = new SplittableRandom(1);
    private final LocationCache cache = new LocationCache(random.nextLong());

    @Test
    void neverMatchesAnEarlierLocationWhileItGrowsShrinksAndEvicts() {
        int[] locations = new int[DOCUMENT_COUNT];
        for (int step = 0; step < 500_000; step++) {
            if (step % 5000 == 0) {
                cache.setMaxBytes(1L << random.nextInt(18));
            }
            int document = random.nextInt(DOCUMENT_COUNT);
            int location = random.nextInt(5);
            if (cache.isUpdateInPlace(createKey(document), createRecord(location))) {
                assertThat(location).isEqualTo(locations[document]).isNotIn(DELETED, REJECTED);
            }
            cache.putRecord(createKey(document), createRecord(location));
            locations[document] = location;
        }
    }

    @Test
    void matchesMostUpdatesWhenTheDocumentsFillHalfOfIt() {
        cache.setMaxBytes(32 << 10);
        for (int document = 0; document < DOCUMENT_COUNT; document++) {
            cache.putRecord(createKey(document), createRecord(2));
        }
        int matchCount = 0;
        for (int document = 0; document < DOCUMENT_COUNT; document++) {
            matchCount += cache.isUpdateInPlace(createKey(document), createRecord(2)) ? 1 : 0;
        }

        assertThat(matchCount).isGreaterThan(DOCUMENT_COUNT * 8 / 10);
    }

    @Test
    void neverMatchesAnEqualRecord() {
        for (int document = 0; document < DOCUMENT_COUNT; document++) {
            Bytes record = createRecord(2);
            cache.putRecord(createKey(document), record);

            assertThat(cache.isUpdateInPlace(createKey(document), record)).isFalse();
        }
    }

    private static Bytes createKey(int document) {
        return Bytes.fromUtf8("document-" + document);
    }

    private @Nullable Bytes createRecord(int location) {
        return switch (location) {
            case DELETED -> null;
            case REJECTED -> IndexRecords.encodeRejection("too large");
            default ->
                IndexRecords.encodeRows(
                        List.of(new Row("bucket-" + location, Bytes.fromUtf8("row"), Bytes.EMPTY, random.nextLong())));
        };
    }
}
