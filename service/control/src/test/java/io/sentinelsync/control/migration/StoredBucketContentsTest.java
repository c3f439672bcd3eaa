package io.sentinelsync.control.migration;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.storage.BucketPage;
import io.sentinelsync.storage.BucketRange;
import io.sentinelsync.storage.BucketReader;
import io.sentinelsync.storage.BucketSummary;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.RowKey;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StoredBucketContentsTest {
    private static final String BUCKET = "region[1]";

    @Test
    void samplesFirstPageThatHasRows() {
        Bytes rowKey = new RowKey("orders", "1", "").encode();
        List<BucketPage> pages = List.of(
                createPage(1, Operation.Kind.MOVE, Bytes.EMPTY),
                createPage(2, Operation.Kind.MOVE, Bytes.EMPTY),
                createPage(3, Operation.Kind.PUT, rowKey));
        BucketReader storage = Reflection.newProxy(
                BucketReader.class,
                (proxy, method, arguments) -> completedFuture(List.of(
                        ((List<?>) arguments[1]).get(0) instanceof BucketRange range
                                ? pages.get((int) range.afterOpId())
                                : new BucketSummary(10, 10, 10))));

        assertThat(new StoredBucketContents(storage, () -> null).sampleRows(List.of(BUCKET)))
                .containsExactly(new BucketContents.RowSample(Map.of("orders", 1L), 9));
    }

    private static BucketPage createPage(long opId, Operation.Kind kind, Bytes rowKey) {
        return new BucketPage(
                BUCKET, List.of(new Operation(BUCKET, opId, kind, 1, rowKey, Bytes.EMPTY)), opId, Bytes.EMPTY, true);
    }
}
