package io.sentinelsync.replicator.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.DocumentKey;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonInt32;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class IndexOverlayTest implements IndexReader {
    private static final Bytes KEY = Bytes.fromUtf8("key");
    private static final Bytes FIRST = Bytes.fromUtf8("first");
    private static final Bytes SECOND = Bytes.fromUtf8("second");

    private final NavigableMap<Bytes, Bytes> applied = new TreeMap<>();
    private final IndexOverlay overlay = new IndexOverlay(this);
    private int readCount;

    @Override
    public @Nullable Bytes readValue(Bytes key) {
        readCount++;
        return applied.get(key);
    }

    @Override
    public NavigableMap<Bytes, Bytes> readRange(Bytes start, Bytes end, int maxCount) {
        return new TreeMap<>(new TreeMap<>(applied).subMap(start, end));
    }

    @Test
    void servesPrefetchedValueAfterOtherKeysCommit() {
        commitChange(KEY, FIRST);
        try (IndexOverlay.Prefetch prefetch = prefetchKey()) {
            commitChange(Bytes.fromUtf8("other"), SECOND);
            overlay.setPrefetch(prefetch);

            assertThat(overlay.readValue(KEY)).isEqualTo(FIRST);
            assertThat(readCount).isEqualTo(1);
        }
    }

    @Test
    void prefersChangesThatCommitAfterThePrefetch() {
        commitChange(KEY, FIRST);
        try (IndexOverlay.Prefetch prefetch = prefetchKey()) {
            overlay.setPrefetch(prefetch);
            commitChange(KEY, SECOND);
            assertThat(overlay.readValue(KEY)).isEqualTo(SECOND);
            commitChange(KEY, null);
            assertThat(overlay.readValue(KEY)).isNull();
        }
    }

    @Test
    void ignoresPrefetchWhoseLaterChangesAreNoLongerRetained() {
        IndexOverlay.Prefetch prefetch = prefetchKey();
        prefetch.close();
        commitChange(KEY, FIRST);
        overlay.setPrefetch(prefetch);

        assertThat(overlay.readValue(KEY)).isEqualTo(FIRST);
        assertThat(readCount).isEqualTo(2);
    }

    @Test
    void readsLastUncommittedChangeOfEachKeyInRange() {
        List<Bytes> keys =
                Stream.of("a", "b", "c", "d", "e").map(Bytes::fromUtf8).toList();
        commitChange(keys.get(2), FIRST);
        keys.forEach(key -> overlay.addChange(new IndexChange(key, FIRST)));
        overlay.addChange(new IndexChange(keys.get(1), SECOND));
        overlay.finishEntry();
        overlay.addChange(new IndexChange(keys.get(2), null));
        overlay.finishEntry();
        overlay.addChange(new IndexChange(keys.get(3), SECOND));

        assertThat(overlay.openRange(keys.get(1), keys.get(4))
                        .readPage(10, 1000)
                        .entries())
                .isEqualTo(Map.of(keys.get(1), SECOND, keys.get(3), SECOND));
    }

    @Test
    void pageThatItsByteLimitShortensEndsBeforeTheUnreadKeys() {
        List<Bytes> keys = Stream.of(1, 2, 3, 4)
                .map(id -> IndexKeys.encodeDocumentKey("orders", DocumentKey.fromBsonValue(new BsonInt32(id))))
                .toList();
        Bytes end = IndexKeys.encodeDocumentKey("orders", DocumentKey.AFTER_ALL);
        keys.forEach(key -> commitChange(key, Bytes.wrap(new byte[600])));
        overlay.addChange(new IndexChange(keys.get(3), SECOND));
        IndexOverlay.RangeView range = overlay.openRange(keys.get(0), end);

        IndexOverlay.Page page = range.readPage(10, 1000);

        assertThat(page.entries().keySet()).isEqualTo(Set.copyOf(keys.subList(0, 2)));
        assertThat(page.end()).isGreaterThan(keys.get(1)).isLessThanOrEqualTo(keys.get(2));
        assertThat(range.readPage(10, 1).entries()).containsOnlyKeys(keys.get(0));
        assertThat(range.readKeys(10).entries()).containsOnlyKeys(keys);
        assertThat(range.readKeys(10).end()).isEqualTo(end);
    }

    @Test
    void prefetchOmitsValuesBeyondItsByteLimit() {
        Bytes value = Bytes.wrap(new byte[40_000]);
        List<Bytes> keys = Stream.of("a", "b", "c", "d").map(Bytes::fromUtf8).toList();
        keys.forEach(key -> commitChange(key, value));
        try (IndexOverlay.Prefetch prefetch = overlay.openPrefetch()) {
            keys.forEach(key -> prefetch.readValue(key, null));
            overlay.setPrefetch(prefetch);
            readCount = 0;

            assertThat(keys).map(overlay::readValue).containsOnly(value);
            assertThat(readCount).as("values that the prefetch does not hold").isEqualTo(3);
            assertThat(prefetch.isTruncated()).isTrue();
        }
    }

    @Test
    void releasesCommittedChangesBeyondByteLimitAndIgnoresStalePrefetch() {
        commitChange(KEY, FIRST);
        Bytes value = Bytes.wrap(new byte[1_000_000]);
        List<Bytes> keys = IntStream.range(0, 20)
                .mapToObj(index -> Bytes.fromUtf8("key" + index))
                .toList();
        try (IndexOverlay.Prefetch prefetch = prefetchKey()) {
            commitChange(KEY, SECOND);
            keys.forEach(key -> commitChange(key, value));
            overlay.setPrefetch(prefetch);
            readCount = 0;

            assertThat(keys).allMatch(key -> value.equals(overlay.readValue(key)));
            assertThat(keys.size() - readCount)
                    .as("values that the overlay retains")
                    .isEqualTo(4);
            assertThat(overlay.readValue(KEY)).isEqualTo(SECOND);
        }
    }

    private IndexOverlay.Prefetch prefetchKey() {
        IndexOverlay.Prefetch prefetch = overlay.openPrefetch();
        prefetch.readValue(KEY, null);
        return prefetch;
    }

    private void commitChange(Bytes key, @Nullable Bytes value) {
        var change = new IndexChange(key, value);
        overlay.addChange(change);
        applied.compute(key, (unused, previous) -> value);
        overlay.finishEntry();
        overlay.releaseEntry();
    }
}
