package io.sentinelsync.source.mongo;

import io.sentinelsync.bson.BsonScanner;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.Discontinuity;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.SentinelStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/** Turns raw change events into {@link ChangeEvent}s without copying or decoding their documents. Not thread-safe. */
final class ChangeEventParser {
    private static final int MAX_CACHED_NAMES = 10_000;
    private static final String MISSING_POST_IMAGE = "The post-image of an event was not stored or has expired";

    private final CollectionFilter filter;
    private final Map<Bytes, CollectionName> collectionNames = new HashMap<>();

    private record CollectionName(String text, boolean isSelected) {}

    private enum Effect {
        INSERT,
        WRITE,
        DELETE,
        REORDERED,
        DUPLICATE_ID,
        UNVERIFIED_ID,
        OTHER
    }

    ChangeEventParser(CollectionFilter filter) {
        this.filter = filter;
    }

    /** Adds nothing to {@code events} for a write to a document that is not replicated, and can add a mark before a write. */
    void parseEvent(Bytes event, List<ChangeEvent> events) {
        Bytes token = null;
        Effect effect = Effect.OTHER;
        BsonScanner namespace = null;
        BsonScanner documentKey = null;
        Bytes postImage = null;
        boolean isExcluded = false;
        var field = RawBson.scanDocument(event);
        while (field.nextElement()) {
            if (field.hasName("_id")) {
                token = field.getValue();
            } else if (field.hasName("operationType")) {
                effect = parseEffect(field);
            } else if (field.hasName("ns")) {
                namespace = field.scanChildren();
            } else if (field.hasName("documentKey")) {
                documentKey = field.scanChildren();
            } else if (field.hasName("fullDocument")) {
                postImage = field.getType() == BsonType.DOCUMENT ? field.getValue() : null;
                isExcluded = field.getType() == BsonType.BOOLEAN;
            }
        }
        if (effect == Effect.OTHER || token == null || namespace == null || documentKey == null) {
            events.add(createDiscontinuity(event, "The source reported an event that is not a document write"));
            return;
        }
        CollectionName collection =
                getCollectionName(namespace.seekElement("coll").getString());
        BsonScanner id = documentKey.seekElement("_id");
        if (!collection.isSelected()
                && !(collection.text().equals(SentinelStore.COLLECTION) && id.hasString(SentinelStore.DOCUMENT_ID))) {
            return;
        }
        Bytes document = effect == Effect.DELETE ? null : postImage;
        boolean lacksImage = effect != Effect.DELETE && postImage == null && !isExcluded;
        String problem = findProblem(effect, lacksImage);
        if (!collection.isSelected()) {
            // An event that names the sentinel's collection would mean that it was dropped or renamed.
            events.add(
                    problem == null
                            ? new SentinelChange(new ResumeToken(Bytes.wrap(token.toArray())), document)
                            : new Discontinuity(
                                    createDiscontinuity(event, problem).reason(), List.of()));
            return;
        }
        DocumentKey key = DocumentKey.fromElement(id);
        if (problem != null) {
            events.add(createMark(createDiscontinuity(event, problem), key));
        }
        // A write after a mark is the likely outcome, which lets a stream keep its proposed checkpoints. A reordered or
        // duplicate
        // delete most likely leaves the document of the last insert.
        if (!lacksImage || effect == Effect.UNVERIFIED_ID) {
            events.add(new DocumentChange(collection.text(), key, document, effect == Effect.INSERT));
        }
    }

    /** Returns why a write does not determine its document's rows, or null if it does. */
    private static @Nullable String findProblem(Effect effect, boolean lacksImage) {
        return switch (effect) {
            case REORDERED ->
                "A delete and an insert of one _id under different shard keys may have arrived in reverse order";
            case DUPLICATE_ID -> "An inserted or deleted _id has another document under a different shard key";
            case UNVERIFIED_ID ->
                "The source cannot show that an _id was unique at the time of a write. The write is older than"
                        + " minSnapshotHistoryWindowInSeconds or than the collection's shard key, or no query can name its _id";
            default -> lacksImage ? MISSING_POST_IMAGE : null;
        };
    }

    /** Limits {@code discontinuity} to {@code key}, unless no query can name that. */
    static Discontinuity createMark(Discontinuity discontinuity, DocumentKey key) {
        return CollectionScanner.isExpressible(key) ? discontinuity.withKey(key) : discontinuity;
    }

    static boolean isMissingPostImage(Discontinuity discontinuity) {
        return discontinuity.reason().startsWith(MISSING_POST_IMAGE);
    }

    private static Effect parseEffect(BsonScanner operationType) {
        if (operationType.hasString("insert")) {
            return Effect.INSERT;
        }
        if (operationType.hasString("update") || operationType.hasString("replace")) {
            return Effect.WRITE;
        }
        if (operationType.hasString("delete")) {
            return Effect.DELETE;
        }
        if (operationType.hasString(ShardEvent.DUPLICATE_ID)) {
            return Effect.DUPLICATE_ID;
        }
        if (operationType.hasString(ShardEvent.UNVERIFIED_ID)) {
            return Effect.UNVERIFIED_ID;
        }
        return operationType.hasString(ShardEvent.REORDERED_INSERT)
                        || operationType.hasString(ShardEvent.REORDERED_DELETE)
                ? Effect.REORDERED
                : Effect.OTHER;
    }

    private CollectionName getCollectionName(Bytes utf8) {
        CollectionName name = collectionNames.get(utf8);
        if (name == null) {
            if (collectionNames.size() == MAX_CACHED_NAMES) {
                collectionNames.clear();
            }
            String text = utf8.toUtf8();
            name = new CollectionName(text, filter.matchesCollection(text));
            collectionNames.put(Bytes.wrap(utf8.toArray()), name);
        }
        return name;
    }

    private static Discontinuity createDiscontinuity(Bytes event, String problem) {
        var summary = new BsonDocument();
        RawBson.wrapDocument(event).forEach((name, value) -> {
            if (name.equals("operationType") || name.equals("ns") || name.equals("to")) {
                summary.append(name, value);
            }
        });
        List<String> collections = Stream.of(summary.get("ns"), summary.get("to"))
                .filter(namespace -> namespace instanceof BsonDocument document && document.isString("coll"))
                .map(namespace -> namespace.asDocument().getString("coll").getValue())
                .toList();
        return new Discontinuity("%s: %s.".formatted(problem, summary.toJson()), collections);
    }
}
