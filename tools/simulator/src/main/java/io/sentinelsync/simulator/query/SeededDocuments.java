package io.sentinelsync.simulator.query;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.primitives.Longs;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.simulator.BaseData;
import io.sentinelsync.simulator.DocumentGenerator;
import io.sentinelsync.simulator.SeededCollection;
import io.sentinelsync.source.DocumentKey;
import java.util.Iterator;
import java.util.List;
import java.util.stream.LongStream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/** Accesses the seeded documents of one collection by key. Immutable. */
public final class SeededDocuments {
    private static final Bytes ID_HEADER = RawDocuments.encodeHeader(BsonType.INT64, RawDocuments.ID_FIELD);

    private static final int SIZE_SAMPLE_COUNT = 4096;

    private final DocumentGenerator generator;
    private final Range<DocumentKey> keyRange;
    private final long meanSizeBytes;

    private SeededDocuments(DocumentGenerator generator) {
        this.generator = generator;
        keyRange = Range.closedOpen(createKey(0), createKey(generator.getDocumentCount()));
        meanSizeBytes = LongStream.range(0, SIZE_SAMPLE_COUNT)
                        .map(generator::getSizeBytes)
                        .sum()
                / SIZE_SAMPLE_COUNT;
    }

    /** Returns the seeded collections by name. */
    public static ImmutableMap<String, SeededDocuments> createAll(BaseData baseData) {
        return Maps.toMap(
                baseData.collections().stream().map(SeededCollection::name).toList(),
                name -> new SeededDocuments(baseData.createGenerator(name)));
    }

    public static DocumentKey createKey(long ordinal) {
        Bytes value = Bytes.wrap(Longs.toByteArray(Long.reverseBytes(ordinal)));
        return RawDocuments.readKey(RawDocuments.joinElements(List.of(ID_HEADER, value)));
    }

    public long getDocumentCount() {
        return generator.getDocumentCount();
    }

    long getMeanSizeBytes() {
        return meanSizeBytes;
    }

    public Range<DocumentKey> getKeyRange() {
        return keyRange;
    }

    public @Nullable Bytes findDocument(DocumentKey key) {
        return keyRange.contains(key) && key.toBsonValue() instanceof BsonInt64 id
                ? generateDocument(id.getValue())
                : null;
    }

    Bytes generateDocument(long ordinal) {
        return Bytes.wrap(generator.generateBytes(ordinal, generator.getOwner(ordinal), generator.getRegion(ordinal)));
    }

    /** Returns the ordinals in {@code range}, skipping the regions and owners that {@code filter} excludes. */
    Iterator<Long> listOrdinals(Range<DocumentKey> range, Filter filter) {
        long endOrdinal = findCeilingOrdinal(range.upperEndpoint());
        return new AbstractIterator<>() {
            private long nextOrdinal = findCeilingOrdinal(range.lowerEndpoint());
            private long acceptedEndOrdinal;

            @Override
            protected @Nullable Long computeNext() {
                while (nextOrdinal >= acceptedEndOrdinal && nextOrdinal < endOrdinal) {
                    int region = generator.getRegion(nextOrdinal);
                    var fields = new BsonDocument(DocumentGenerator.REGION_FIELD, new BsonInt32(region));
                    int endOwner = generator.getFirstOwner(region + 1);
                    if (filter.readsField(DocumentGenerator.OWNER_FIELD)
                            && filter.evaluatePartially(fields) == Filter.Match.UNKNOWN) {
                        fields.put(DocumentGenerator.OWNER_FIELD, new BsonInt32(generator.getOwner(nextOrdinal)));
                        endOwner = generator.getOwner(nextOrdinal) + 1;
                    }
                    acceptedEndOrdinal = generator.getFirstOrdinal(endOwner);
                    if (filter.evaluatePartially(fields) == Filter.Match.NO) {
                        nextOrdinal = acceptedEndOrdinal;
                    }
                }
                return nextOrdinal < endOrdinal ? Long.valueOf(nextOrdinal++) : endOfData();
            }
        };
    }

    long findCeilingOrdinal(DocumentKey key) {
        long low = 0;
        long high = getDocumentCount();
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (createKey(middle).compareTo(key) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
