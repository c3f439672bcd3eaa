package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.Discontinuity;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.ResumeToken;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Runs seeded histories of renames, drops and writes against a lagging cursor. A model of a stream applies the detector's events,
 * and must converge to the source except for the keys whose last write the limits in docs/guarantees.md exempt.
 */
class RenameDetectorModelTest {
    private static final int SEED_COUNT = Integer.getInteger("rename.seedCount", 20_000);
    private static final List<String> SELECTED_NAMES = List.of("items", "orders");
    private static final List<String> TEMPORARY_NAMES = List.of("temporary_a", "temporary_b", "temporary_c");
    private static final List<DocumentKey> KEYS = IntStream.range(0, 2)
            .mapToObj(id -> DocumentKey.fromBsonValue(new BsonInt32(id)))
            .toList();

    @Test
    void reportsEveryDetectableWriteUnderAnotherName() {
        int detectableWriteCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var model = new Model(seed);
            model.runHistory();
            model.assertConvergence();
            detectableWriteCount += model.detectableWriteCount;
        }
        assertThat(detectableWriteCount).isGreaterThan(SEED_COUNT);
    }

    /** {@code selectedName} is null for an unreplicated collection. */
    private record ModelCollection(
            String identity, @Nullable String selectedName, Map<DocumentKey, Bytes> documents) {
        static final ModelCollection ABSENT = new ModelCollection("absent", null, Map.of());

        ModelCollection createCopy() {
            return new ModelCollection(identity, selectedName, new HashMap<>(documents));
        }
    }

    /** {@code selectedName} is that of the written collection, or null. */
    private record LogEntry(ChangeEvent event, @Nullable String selectedName) {}

    /** What the cursor has read under one name while one new collection had it. */
    private static final class NameHistory {
        final Set<DocumentKey> insertedKeys = new HashSet<>();
        final int firstBatchIndex;
        final int logSizeAtFirstBatch;

        NameHistory(int firstBatchIndex, int logSizeAtFirstBatch) {
            this.firstBatchIndex = firstBatchIndex;
            this.logSizeAtFirstBatch = logSizeAtFirstBatch;
        }
    }

    private static final class Model implements RenameDetector.Database {
        private final int seed;
        private final SplittableRandom random;
        private final List<String> temporaryNames;
        private final Map<String, ModelCollection> source = new TreeMap<>();
        private final Map<String, ModelCollection> index = new HashMap<>();
        private final List<LogEntry> log = new ArrayList<>();

        /** The scanned collections that the stream merges at each unread sentinel event. */
        private final Queue<Map<String, ModelCollection>> pendingScans = new ArrayDeque<>();

        /** The document that the read of a marked key has returned, by the index of the sentinel event after that read. */
        private final Map<Integer, DocumentChange> pendingRepairs = new HashMap<>();

        private int appliedSentinelCount;

        /** Any other collection is new to the cursor, even if it has had a selected name between two listings. */
        private final Set<String> listedSelectedIdentities = new HashSet<>();

        private final Map<String, NameHistory> nameHistories = new HashMap<>();
        private final Multimap<String, DocumentKey> exemptKeys = HashMultimap.create();
        private final List<String> trace = new ArrayList<>();
        private final RenameDetector detector;
        private int nextValue;
        private int readIndex;
        private int batchIndex;
        private int detectableWriteCount;

        Model(int seed) {
            this.seed = seed;
            random = new SplittableRandom(seed);
            temporaryNames = TEMPORARY_NAMES.subList(0, 1 + random.nextInt(TEMPORARY_NAMES.size()));
            for (String name : SELECTED_NAMES) {
                createCollection(name);
                getCollection(name).documents().put(KEYS.get(0), createDocument(KEYS.get(0)));
                index.put(name, getCollection(name).createCopy());
            }
            detector = new RenameDetector(CollectionFilter.of(SELECTED_NAMES, List.of()), this, Set.of());
        }

        void runHistory() {
            int readWeight = 1 + random.nextInt(8);
            for (int stepCount = 4 + random.nextInt(40); stepCount > 0; stepCount--) {
                String name = chooseElement(List.copyOf(source.keySet()));
                switch (random.nextInt(18 + readWeight)) {
                    case 0, 1, 2, 3, 4, 5 -> writeDocument(name);
                    case 6, 7, 8, 9 -> renameCollection(name, chooseElement(temporaryNames));
                    case 10, 11, 12, 13 -> reverseRename(name);
                    case 14 -> createCollection(chooseElement(temporaryNames));
                    case 15 -> dropCollection(name);
                    case 16 -> appendSentinel(Map.of());
                    case 17 -> scanCollection(chooseElement(SELECTED_NAMES));
                    default -> readBatch();
                }
            }
            List.copyOf(source.keySet()).forEach(this::reverseRename);
            appendSentinel(Map.of());
            while (readIndex < log.size()) {
                assertThat(batchIndex).as("batchIndex of seed=%d", seed).isLessThan(1000);
                readBatch();
                if (readIndex == log.size()) {
                    pollCollections();
                }
            }
        }

        void assertConvergence() {
            for (String name : SELECTED_NAMES) {
                for (DocumentKey key : KEYS) {
                    if (!exemptKeys.containsEntry(name, key)) {
                        assertThat(getIndexed(name).documents().get(key))
                                .as(() -> "seed=%d collection=%s key=%s trace=%s".formatted(seed, name, key, trace))
                                .isEqualTo(getCollection(name).documents().get(key));
                    }
                }
            }
        }

        private void createCollection(String name) {
            String selectedName = SELECTED_NAMES.contains(name) ? name : null;
            if (!source.containsKey(name)) {
                source.put(name, new ModelCollection("identity" + nextValue++, selectedName, new HashMap<>()));
                trace.add("create " + name);
            }
        }

        /** Recreates a replicated collection under its selected name. */
        private void dropCollection(String name) {
            String selectedName = getCollection(name).selectedName();
            source.remove(name);
            trace.add("drop " + name);
            if (selectedName != null) {
                createCollection(selectedName);
                scanCollection(selectedName);
            }
        }

        /** Replaces an unreplicated {@code target}, as {@code dropTarget} does. */
        private void renameCollection(String name, String target) {
            if (!name.equals(target) && getCollection(target).selectedName() == null) {
                source.put(target, source.remove(name));
                trace.add("rename " + name + " to " + target);
            }
        }

        private void reverseRename(String name) {
            String selectedName = getCollection(name).selectedName();
            if (selectedName != null) {
                renameCollection(name, selectedName);
            }
        }

        private void writeDocument(String name) {
            ModelCollection collection = getCollection(name);
            DocumentKey key = chooseElement(KEYS);
            boolean isInsert = !collection.documents().containsKey(key);
            Bytes document = isInsert || random.nextBoolean() ? createDocument(key) : null;
            collection.documents().compute(key, (unused, previous) -> document);
            log.add(new LogEntry(new DocumentChange(name, key, document, isInsert), collection.selectedName()));
            String operation = isInsert ? "insert " : document == null ? "delete " : "update ";
            trace.add(operation + KEYS.indexOf(key) + " in " + name);
        }

        private Bytes createDocument(DocumentKey key) {
            return RawBson.encodeDocument(
                    new BsonDocument("_id", key.toBsonValue()).append("version", new BsonInt32(nextValue++)));
        }

        /** Reads immediately, because the earliest scan repairs the fewest unreported writes. */
        private void scanCollection(String name) {
            trace.add("scan " + name);
            appendSentinel(Map.of(name, getCollection(name).createCopy()));
        }

        private void appendSentinel(Map<String, ModelCollection> scans) {
            pendingScans.add(scans);
            log.add(new LogEntry(new SentinelChange(new ResumeToken(Bytes.EMPTY), null), null));
        }

        private void pollCollections() {
            for (String name : SELECTED_NAMES) {
                if (!getIndexed(name).identity().equals(getCollection(name).identity())) {
                    scanCollection(name);
                }
            }
        }

        private void readBatch() {
            int endIndex = Math.min(log.size(), readIndex + 1 + random.nextInt(5));
            trace.add("read " + (endIndex - readIndex));
            List<ChangeEvent> batch = new ArrayList<>();
            for (; readIndex < endIndex; readIndex++) {
                LogEntry entry = log.get(readIndex);
                batch.add(entry.event());
                if (entry.event() instanceof DocumentChange change) {
                    classifyWrite(change, entry.selectedName());
                }
            }
            detector.resolveEvents(batch).forEach(this::applyEvent);
            batchIndex++;
        }

        private void classifyWrite(DocumentChange change, @Nullable String selectedName) {
            String name = change.collection();
            boolean isExempt = false;
            if (source.containsKey(name)
                    && !listedSelectedIdentities.contains(getCollection(name).identity())) {
                NameHistory history = nameHistories.computeIfAbsent(
                        name + getCollection(name).identity(), unused -> new NameHistory(batchIndex, log.size()));
                if (change.isInsert()) {
                    history.insertedKeys.add(change.key());
                }
                // A write after the first batch implies that the new collection was renamed and renamed back.
                isExempt = readIndex >= history.logSizeAtFirstBatch
                        || (change.document() == null
                                ? batchIndex > history.firstBatchIndex
                                : history.insertedKeys.contains(change.key()));
            }
            if (selectedName != null
                    && isExempt
                    && !selectedName.equals(getCollection(name).selectedName())) {
                exemptKeys.put(selectedName, change.key());
            } else if (selectedName != null) {
                exemptKeys.remove(selectedName, change.key());
                detectableWriteCount += name.equals(selectedName) ? 0 : 1;
            }
        }

        private void applyEvent(ChangeEvent event) {
            if (event instanceof Discontinuity mark && mark.findKey() != null) {
                String name = mark.collections().get(0);
                trace.add("repair " + name + " " + mark.findKey());
                pendingRepairs.put(
                        pendingScans.size() + appliedSentinelCount,
                        new DocumentChange(
                                name,
                                mark.findKey(),
                                getCollection(name).documents().get(mark.findKey())));
                appendSentinel(Map.of());
            } else if (event instanceof Discontinuity discontinuity) {
                discontinuity.collections().forEach(this::scanCollection);
            } else if (event instanceof DocumentChange change) {
                Map<DocumentKey, Bytes> documents =
                        getIndexed(change.collection()).documents();
                DocumentKey possiblyDeletedKey = change.findPossiblyDeletedKey();
                if (possiblyDeletedKey == null) {
                    documents.compute(change.key(), (unused, previous) -> change.document());
                } else if (documents.containsKey(possiblyDeletedKey)) {
                    scanCollection(change.collection());
                }
            } else {
                index.putAll(pendingScans.remove());
                DocumentChange repair = pendingRepairs.remove(appliedSentinelCount++);
                if (repair != null) {
                    applyEvent(repair);
                }
            }
        }

        private ModelCollection getCollection(String name) {
            return source.getOrDefault(name, ModelCollection.ABSENT);
        }

        private ModelCollection getIndexed(String name) {
            return index.getOrDefault(name, ModelCollection.ABSENT);
        }

        private <T> T chooseElement(List<T> elements) {
            return elements.get(random.nextInt(elements.size()));
        }

        @Override
        public Map<String, String> listIdentities() {
            SELECTED_NAMES.forEach(
                    name -> listedSelectedIdentities.add(getCollection(name).identity()));
            return new TreeMap<>(Maps.transformValues(source, ModelCollection::identity));
        }

        @Override
        public Multimap<Bytes, String> findDocuments(Set<String> collections, Set<Bytes> documents) {
            Multimap<Bytes, String> found = HashMultimap.create();
            for (String name : collections) {
                documents.stream()
                        .filter(getCollection(name).documents()::containsValue)
                        .forEach(document -> found.put(document, name));
            }
            return found;
        }

        @Override
        public Multimap<DocumentKey, String> findMissingKeys(Set<String> collections, Set<DocumentKey> keys) {
            Multimap<DocumentKey, String> missing = HashMultimap.create();
            for (String name : collections) {
                keys.stream()
                        .filter(key -> !getCollection(name).documents().containsKey(key))
                        .forEach(key -> missing.put(key, name));
            }
            return missing;
        }
    }
}
