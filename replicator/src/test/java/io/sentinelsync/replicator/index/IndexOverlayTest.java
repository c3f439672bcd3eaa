package io.sentinelsync.replicator.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Bytes;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class IndexOverlayTest implements IndexReader {
    private static final Bytes KEY = Bytes.fromUtf8("key");
    private static final Bytes FIRST = Bytes.fromUtf8("first");
    private static final Bytes SECOND = Bytes.fromUtf8("second");

    private final NavigableMap<Bytes, Bytes> applied = new TreeMap<>();
    private final IndexOverlay overlay = new IndexOverlay(this, 0);
    private int readCount;

    @Override
    public @Nullable Bytes readValue(Bytes key) {
        readCount++;
        return applied.get(key);
    }

    @Override
    public NavigableMap<Bytes, Bytes> readRange(Bytes start, Bytes end, int maxCount) {
        throw new UnsupportedOperationException();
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

    private IndexOverlay.Prefetch prefetchKey() {
        IndexOverlay.Prefetch prefetch = overlay.openPrefetch();
        prefetch.readValue(KEY, null);
        return prefetch;
    }

    private void commitChange(Bytes key, @Nullable Bytes value) {
        var change = new IndexChange(key, value);
        overlay.addChange(change);
        applied.compute(key, (unused, previous) -> value);
        overlay.releaseChanges(List.of(change));
    }
}
