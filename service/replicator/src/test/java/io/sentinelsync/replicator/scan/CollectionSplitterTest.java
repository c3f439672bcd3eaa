package io.sentinelsync.replicator.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.reflect.Reflection;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.replicator.scan.ScanMethods.SplitRequest;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.source.KeySample;
import io.sentinelsync.source.Source;
import java.util.List;
import org.bson.BsonInt32;
import org.junit.jupiter.api.Test;

class CollectionSplitterTest {
    @Test
    void endsWithRangeFromHighestSampledKeyThatHasNoEstimate() {
        DocumentKey middle = DocumentKey.fromBsonValue(new BsonInt32(10_000));
        DocumentKey highest = DocumentKey.fromBsonValue(new BsonInt32(19_900));
        var first = new KeyRange(DocumentKey.BEFORE_ALL, middle);
        Source source = Reflection.newProxy(
                Source.class,
                (proxy, method, arguments) -> method.getName().equals("sampleKeys")
                        ? new KeySample(ImmutableSortedSet.of(middle, highest), 20_000)
                        : List.of(first, new KeyRange(middle, DocumentKey.AFTER_ALL)));

        List<PendingRange> ranges =
                new CollectionSplitter(source).findOrCreateSplit(new SplitRequest("orders", "uuid", 20_000));

        assertThat(ranges)
                .extracting(PendingRange::keys, PendingRange::estimatedDocumentCount)
                .containsExactly(
                        tuple(first, 10_000L),
                        tuple(new KeyRange(middle, highest), 10_000L),
                        tuple(new KeyRange(highest, DocumentKey.AFTER_ALL), 0L));
    }
}
