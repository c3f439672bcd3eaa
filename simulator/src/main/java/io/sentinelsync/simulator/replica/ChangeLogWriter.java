package io.sentinelsync.simulator.replica;

import com.google.common.primitives.Longs;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.simulator.CommitRecord;
import io.sentinelsync.simulator.SimulatorConfig;
import io.sentinelsync.simulator.SourceBehavior;
import io.sentinelsync.simulator.query.Namespace;
import io.sentinelsync.simulator.query.RawDocuments;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.BsonType;

/** Encodes each change once, as an event and as a {@link CommitRecord}, and applies retention. Not thread-safe. */
final class ChangeLogWriter {
    private static final int MAX_BATCH_BYTES = 1 << 20;
    private static final int MAX_CACHED_NAMESPACES = 1024;
    private static final Bytes FULL_DOCUMENT_HEADER = RawDocuments.encodeHeader(BsonType.DOCUMENT, "fullDocument");
    private static final Bytes DOCUMENT_KEY_HEADER = RawDocuments.encodeHeader(BsonType.DOCUMENT, "documentKey");

    private record RetainedBatch(long lastIndex, long commitMillis, int byteCount) {}

    /** The encoded parts that all changes of one type in one namespace share. */
    private record Template(Bytes topic, Bytes eventElements, Bytes recordPrefix) {}

    private final String database;
    private final Set<String> recordedFields;
    private final Deque<RetainedBatch> retainedBatches = new ArrayDeque<>();
    private final Map<String, Map<ChangeType, Template>> templates = new HashMap<>();
    private final List<EventBatch> finishedBatches = new ArrayList<>();
    private BinaryWriter events = new BinaryWriter();
    private BinaryWriter records = new BinaryWriter();
    private Bytes wallTimeElement = Bytes.EMPTY;
    private int eventCount;

    ChangeLogWriter(SimulatorConfig config, SourceStore store) {
        database = config.database();
        recordedFields = Set.copyOf(config.recordedFields());
        for (List<EventBatch> page = store.readEvents(0);
                !page.isEmpty();
                page = store.readEvents(retainedBatches.getLast().lastIndex())) {
            page.forEach(this::retainBatch);
        }
    }

    /** Logs a change. {@code document} is the post-image or, for the other types, any document with the {@code _id}. */
    void appendChange(Transaction transaction, ChangeType type, String namespace, Bytes document) {
        if (eventCount++ == 0) {
            wallTimeElement = RawDocuments.encodeElement("wallTime", new BsonDateTime(transaction.getTimeMillis()));
        }
        transaction.addToCounter(Counters.COMMIT_INDEX, 1);
        Template template = getTemplate(type, namespace);
        boolean hasPostImage = type.getCommitKind() == CommitRecord.Kind.PUT;
        Bytes fields = RawDocuments.selectFields(
                document,
                name -> name.equals(RawDocuments.ID_FIELD) || (hasPostImage && recordedFields.contains(name)));
        Bytes documentKey = RawDocuments.selectFields(fields, RawDocuments.ID_FIELD::equals);
        List<Bytes> segments = List.of(
                template.eventElements(),
                wallTimeElement,
                DOCUMENT_KEY_HEADER,
                documentKey,
                FULL_DOCUMENT_HEADER,
                document);
        events.writeBytes(template.topic())
                .writeBytes(RawDocuments.joinElements(hasPostImage ? segments : segments.subList(0, 4)));
        if (!recordedFields.isEmpty()) {
            records.writeVarLong(transaction.getCounter(Counters.COMMIT_INDEX))
                    .writeVarLong(transaction.getTimeMicros())
                    .writeRaw(template.recordPrefix())
                    .writeVarLong(hasPostImage ? document.length() : 0)
                    .writeBytes(fields);
        }
        if (events.size() >= MAX_BATCH_BYTES) {
            finishBatch(transaction);
        }
    }

    /** Writes the pending changes to {@code transaction} and returns all of its batches. */
    List<EventBatch> finishTransaction(Transaction transaction) {
        finishBatch(transaction);
        List<EventBatch> batches = List.copyOf(finishedBatches);
        finishedBatches.clear();
        return batches;
    }

    void applyRetention(Transaction transaction, SourceBehavior behavior) {
        truncateWhile(
                transaction,
                oldest -> (behavior.retentionBytes() > 0
                                && transaction.getCounter(Counters.RETAINED_BYTES) > behavior.retentionBytes())
                        || (behavior.retentionSeconds() > 0
                                && transaction.getTimeMillis() - oldest.commitMillis()
                                        > behavior.retentionSeconds() * 1000));
    }

    void truncateAll(Transaction transaction) {
        finishTransaction(transaction);
        truncateWhile(transaction, oldest -> true);
    }

    private void truncateWhile(Transaction transaction, Predicate<RetainedBatch> isExpired) {
        while (!retainedBatches.isEmpty() && isExpired.test(retainedBatches.getFirst())) {
            RetainedBatch oldest = retainedBatches.removeFirst();
            transaction.getBatch().delete(SourceStore.EVENTS, Longs.toByteArray(oldest.lastIndex()));
            transaction.setCounter(Counters.TRUNCATED_INDEX, oldest.lastIndex());
            transaction.addToCounter(Counters.RETAINED_BYTES, -oldest.byteCount());
        }
    }

    private void finishBatch(Transaction transaction) {
        if (eventCount == 0) {
            return;
        }
        long lastIndex = transaction.getCounter(Counters.COMMIT_INDEX);
        var batch = new EventBatch(
                lastIndex - eventCount + 1,
                lastIndex,
                transaction.getTimeMillis(),
                System.nanoTime(),
                events.toBytes());
        transaction.getBatch().put(SourceStore.EVENTS, Longs.toByteArray(lastIndex), batch.encodeStored());
        if (records.size() > 0) {
            transaction.getBatch().put(SourceStore.COMMITS, Longs.toByteArray(lastIndex), records.toArray());
        }
        transaction.addToCounter(Counters.RETAINED_BYTES, events.size());
        retainBatch(batch);
        finishedBatches.add(batch);
        events = new BinaryWriter();
        records = new BinaryWriter();
        eventCount = 0;
    }

    private void retainBatch(EventBatch batch) {
        retainedBatches.add(new RetainedBatch(
                batch.lastIndex(), batch.commitMillis(), batch.events().length()));
    }

    private Template getTemplate(ChangeType type, String namespace) {
        if (templates.size() > MAX_CACHED_NAMESPACES) {
            templates.clear();
        }
        return templates
                .computeIfAbsent(namespace, absent -> new EnumMap<>(ChangeType.class))
                .computeIfAbsent(type, absent -> createTemplate(type, Namespace.parse(namespace)));
    }

    private Template createTemplate(ChangeType type, Namespace namespace) {
        var elements = new BsonDocument("operationType", type.toOperationType()).append("ns", namespace.toDocument());
        String collection = namespace.database().equals(database) ? namespace.collection() : namespace.toString();
        return new Template(
                Bytes.fromUtf8(type.name() + EventBatch.TOPIC_SEPARATOR + namespace),
                RawDocuments.getElements(RawDocuments.encodeDocument(elements)),
                new BinaryWriter()
                        .writeString(type.getCommitKind().name())
                        .writeString(collection)
                        .toBytes());
    }
}
