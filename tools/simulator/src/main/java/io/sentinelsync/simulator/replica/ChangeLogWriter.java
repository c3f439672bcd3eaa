package io.sentinelsync.simulator.replica;

import com.google.common.primitives.Longs;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.simulator.CommitRecord;
import io.sentinelsync.simulator.SimulatorConfig;
import io.sentinelsync.simulator.SourceBehavior;
import io.sentinelsync.simulator.query.Namespace;
import io.sentinelsync.simulator.query.RawDocuments;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;

/** Logs each change as an event and as a {@link CommitRecord}, and applies retention. Not thread-safe. */
final class ChangeLogWriter {
    private static final int MAX_BATCH_BYTES = 1 << 20;
    private static final int MAX_CACHED_NAMESPACES = 1024;

    private record RetainedBatch(long lastIndex, long commitMillis, int byteCount) {}

    /** The encoded parts that all changes of one type in one namespace share. */
    private record Template(Bytes topic, Bytes eventElements, Bytes recordPrefix) {}

    private final String database;
    private final boolean recordsCommits;
    private final Deque<RetainedBatch> retainedBatches = new ArrayDeque<>();
    private final Map<String, Map<ChangeType, Template>> templates = new HashMap<>();
    private final List<EventBatch> finishedBatches = new ArrayList<>();
    private BinaryWriter events = new BinaryWriter();
    private BinaryWriter records = new BinaryWriter();
    private Bytes wallTimeElement = Bytes.EMPTY;
    private int eventCount;
    private int expandedBytes;

    ChangeLogWriter(SimulatorConfig config, SourceStore store) {
        database = config.database();
        recordsCommits = !config.recordedFields().isEmpty();
        for (List<EventBatch> page = store.readEvents(0);
                !page.isEmpty();
                page = store.readEvents(retainedBatches.getLast().lastIndex())) {
            page.forEach(this::retainBatch);
        }
    }

    void appendChange(Transaction transaction, String namespace, ChangeEncoder.LoggedChange change) {
        if (eventCount++ == 0) {
            wallTimeElement = RawDocuments.encodeElement("wallTime", new BsonDateTime(transaction.getTimeMillis()));
        }
        transaction.addToCounter(Counters.COMMIT_INDEX, 1);
        Template template = getTemplate(change.type(), namespace);
        Bytes event =
                RawDocuments.joinElements(List.of(template.eventElements(), wallTimeElement, change.eventElements()));
        int eventBytes = event.length()
                + (change.padding() == null ? 0 : change.padding().length());
        ByteBuffer.wrap(event.array()).order(ByteOrder.LITTLE_ENDIAN).putInt(eventBytes);
        // The event's terminator follows the post-image.
        events.writeBytes(template.topic()).writeBytes(PaddingCodec.prependReference(event, change.padding(), 1));
        expandedBytes += eventBytes;
        if (recordsCommits) {
            records.writeVarLong(transaction.getCounter(Counters.COMMIT_INDEX))
                    .writeVarLong(transaction.getTimeMicros())
                    .writeRaw(template.recordPrefix())
                    .writeVarLong(change.sizeBytes())
                    .writeBytes(change.recordedFields());
        }
        if (expandedBytes >= MAX_BATCH_BYTES) {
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
        transaction.addToCounter(Counters.RETAINED_BYTES, batch.expandedBytes());
        retainBatch(batch);
        finishedBatches.add(batch);
        events = new BinaryWriter();
        records = new BinaryWriter();
        eventCount = 0;
        expandedBytes = 0;
    }

    private void retainBatch(EventBatch batch) {
        retainedBatches.add(new RetainedBatch(batch.lastIndex(), batch.commitMillis(), batch.expandedBytes()));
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
