package io.sentinelsync.simulator.replica;

import static java.util.Objects.requireNonNull;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.simulator.SimulatorConfig;
import io.sentinelsync.simulator.query.RawDocuments;
import io.sentinelsync.simulator.query.SeededDocuments;
import io.sentinelsync.simulator.replica.SourceState.StoredCollection;
import io.sentinelsync.source.DocumentKey;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/** Encodes the parts of a change that do not depend on its position in the log, so any thread can. Immutable. */
final class ChangeEncoder {
    private static final Bytes FULL_DOCUMENT_HEADER = RawDocuments.encodeHeader(BsonType.DOCUMENT, "fullDocument");
    private static final Bytes DOCUMENT_KEY_HEADER = RawDocuments.encodeHeader(BsonType.DOCUMENT, "documentKey");

    /**
     * A change for the {@link ChangeLogWriter}.
     *
     * @param eventElements the event's {@code documentKey}, and its post-image without the bytes of {@code padding}
     * @param sizeBytes the size of the post-image, or 0
     * @param recordedFields the fields of the commit record
     */
    record LoggedChange(
            ChangeType type,
            Bytes eventElements,
            PaddingCodec.@Nullable Reference padding,
            int sizeBytes,
            Bytes recordedFields) {}

    /** A change of one document. {@code storedValue} is empty after a deletion. */
    record DocumentChange(
            DocumentKey key, Bytes storedKey, Bytes storedValue, boolean isSeededKey, LoggedChange logged) {}

    private final Map<String, SeededDocuments> seededByName;
    private final PaddingCodec paddingCodec;
    private final Set<String> recordedFields;

    ChangeEncoder(SimulatorConfig config, Map<String, SeededDocuments> seededByName, PaddingCodec paddingCodec) {
        this.seededByName = seededByName;
        this.paddingCodec = paddingCodec;
        recordedFields = Set.copyOf(config.recordedFields());
    }

    /** Encodes the change from {@code previous} to {@code next}; null means absent. */
    DocumentChange encodeChange(
            StoredCollection collection, DocumentKey key, @Nullable Bytes previous, @Nullable Bytes next) {
        Bytes storedKey = Bytes.wrap(SourceStore.encodeDocumentKey(collection.id(), key));
        SeededDocuments seeded = seededByName.get(collection.seededName());
        boolean isSeededKey = seeded != null && seeded.getKeyRange().contains(key);
        if (next == null) {
            return new DocumentChange(
                    key, storedKey, Bytes.EMPTY, isSeededKey, encodeKey(ChangeType.DELETE, requireNonNull(previous)));
        }
        Bytes fields = RawDocuments.selectFields(
                next, name -> name.equals(RawDocuments.ID_FIELD) || recordedFields.contains(name));
        PaddingCodec.Reference padding = paddingCodec.findPadding(collection.seededName(), next);
        Bytes unpadded = PaddingCodec.removePadding(next, padding);
        Bytes elements = RawDocuments.getElements(RawDocuments.joinElements(
                List.of(DOCUMENT_KEY_HEADER, selectId(fields), FULL_DOCUMENT_HEADER, unpadded)));
        ChangeType type = previous == null ? ChangeType.INSERT : ChangeType.UPDATE;
        return new DocumentChange(
                key,
                storedKey,
                PaddingCodec.prependReference(unpadded, padding, 0),
                isSeededKey,
                new LoggedChange(type, elements, padding, next.length(), fields));
    }

    /** Encodes a change that has no post-image, from any {@code document} with its {@code _id}. */
    static LoggedChange encodeKey(ChangeType type, Bytes document) {
        Bytes id = selectId(document);
        Bytes elements = RawDocuments.getElements(RawDocuments.joinElements(List.of(DOCUMENT_KEY_HEADER, id)));
        return new LoggedChange(type, elements, null, 0, id);
    }

    private static Bytes selectId(Bytes document) {
        return RawDocuments.selectFields(document, RawDocuments.ID_FIELD::equals);
    }
}
