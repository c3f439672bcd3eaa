package io.sentinelsync.simulator.replica;

import io.sentinelsync.bson.BsonScanner;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.simulator.BaseData;
import io.sentinelsync.simulator.DocumentGenerator;
import io.sentinelsync.simulator.SeededCollection;
import io.sentinelsync.simulator.query.RawDocuments;
import io.sentinelsync.source.RawBson;
import java.util.List;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/**
 * Compresses documents losslessly for the disk and for the routers. A document's padding is the largest value that its
 * collection's generator produces for its {@code _id}. While a document still contains that value, a reference replaces
 * it. Drivers, size limits and retention see only expanded documents. Immutable.
 */
public final class PaddingCodec {
    /** Starts a compact value. A BSON document starts with its length, which is positive. */
    private static final int COMPACT_MARKER = -1;

    private static final int MAX_HEADER_BYTES = 32;
    private static final int MIN_PADDING_BYTES = 4 * MAX_HEADER_BYTES;

    /** The generated value in a document, as the {@code length} bytes that end {@code tailLength} bytes before its end. */
    record Reference(int collectionIndex, long id, int length, int tailLength) {
        private static Reference readFrom(BinaryReader reader) {
            return new Reference(reader.readVarInt(), reader.readLong(), reader.readVarInt(), reader.readVarInt());
        }
    }

    private final List<String> collectionNames;
    private final List<DocumentGenerator> generators;

    public PaddingCodec(BaseData baseData) {
        collectionNames =
                baseData.collections().stream().map(SeededCollection::name).toList();
        generators = collectionNames.stream().map(baseData::createGenerator).toList();
    }

    /** Returns null if {@code document} does not contain the padding of the collection {@code seededName}. */
    @Nullable
    Reference findPadding(@Nullable String seededName, Bytes document) {
        if (seededName == null || document.length() < MIN_PADDING_BYTES) {
            return null;
        }
        int collectionIndex = collectionNames.indexOf(seededName);
        BsonScanner id = RawDocuments.findElement(document, RawDocuments.ID_FIELD);
        if (collectionIndex < 0 || id == null || id.getType() != BsonType.INT64) {
            return null;
        }
        Bytes padding = generatePadding(collectionIndex, id.getInteger());
        Bytes value = findLargestValue(document);
        if (value.length() < MIN_PADDING_BYTES || !value.equals(padding)) {
            return null;
        }
        int tailLength = document.offset() + document.length() - value.offset() - value.length();
        return new Reference(collectionIndex, id.getInteger(), value.length(), tailLength);
    }

    static Bytes removePadding(Bytes document, @Nullable Reference padding) {
        if (padding == null) {
            return document;
        }
        int tailOffset = document.length() - padding.tailLength();
        return new BinaryWriter(document.length() - padding.length())
                .writeRaw(document.slice(0, tailOffset - padding.length()))
                .writeRaw(document.slice(tailOffset, padding.tailLength()))
                .toBytes();
    }

    /** Returns the compact value of {@code container}, which ends with an unpadded document and {@code trailingByteCount} bytes. */
    static Bytes prependReference(Bytes container, @Nullable Reference padding, int trailingByteCount) {
        if (padding == null) {
            return container;
        }
        return new BinaryWriter(MAX_HEADER_BYTES + container.length())
                .writeInt(COMPACT_MARKER)
                .writeVarLong(padding.collectionIndex())
                .writeLong(padding.id())
                .writeVarLong(padding.length())
                .writeVarLong((long) padding.tailLength() + trailingByteCount)
                .writeRaw(container)
                .toBytes();
    }

    /** Restores the padding of a compact value. Returns a document or an empty value as it is. */
    public Bytes expandValue(Bytes value) {
        var reader = new BinaryReader(value);
        if (!reader.hasRemaining() || reader.readInt() != COMPACT_MARKER) {
            return value;
        }
        Reference padding = Reference.readFrom(reader);
        Bytes rest = reader.readRemaining();
        int headLength = rest.length() - padding.tailLength();
        return new BinaryWriter(rest.length() + padding.length())
                .writeRaw(rest.slice(0, headLength))
                .writeRaw(generatePadding(padding.collectionIndex(), padding.id()))
                .writeRaw(rest.slice(headLength, padding.tailLength()))
                .toBytes();
    }

    /** Returns the length of the result of {@link #expandValue} for a value that is not empty. */
    static int computeExpandedLength(Bytes value) {
        var reader = new BinaryReader(value);
        return reader.readInt() == COMPACT_MARKER
                ? Reference.readFrom(reader).length() + reader.readRemaining().length()
                : value.length();
    }

    private Bytes generatePadding(int collectionIndex, long id) {
        return findLargestValue(Bytes.wrap(generators.get(collectionIndex).generateBytes(id, 0, 0)));
    }

    private static Bytes findLargestValue(Bytes document) {
        Bytes largest = Bytes.EMPTY;
        for (var scanner = RawBson.scanDocument(document); scanner.nextElement(); ) {
            Bytes value = scanner.getValue();
            largest = value.length() > largest.length() ? value : largest;
        }
        return largest;
    }
}
