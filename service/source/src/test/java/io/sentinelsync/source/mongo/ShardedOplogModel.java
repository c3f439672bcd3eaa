package io.sentinelsync.source.mongo;

import com.google.common.collect.Iterables;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.mongo.ShardRoundRecord.CommitListing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonNull;
import org.bson.BsonTimestamp;

/**
 * A seeded history of a sharded MongoDB: source shards with their own clocks, transactions whose parts commit at different times,
 * changes of shard keys, and two sentinel writers whose rounds, listings and bumps overlap.
 */
final class ShardedOplogModel {
    static final int SHARD_COUNT = 3;
    private static final int DOCUMENT_COUNT = 12;

    /** With duplicates, the documents with an index from this one on have the {@code _id} of another document. */
    private static final int ID_COUNT_WITH_DUPLICATES = 7;

    private static final int STEP_COUNT = 1500;

    /** One write or transaction, with the result for each document's index, which is null after a delete. Without duplicates, that index is the {@code _id}. */
    record Commit(Map<Integer, BsonDocument> documents) {}

    /** {@code commit} is null for a sentinel event. */
    record Entry(long time, int shard, BsonDocument event, Commit commit) {}

    private record Lock(int id, int shard) {}

    private final class Transaction {
        final Commit commit = new Commit(new HashMap<>());
        final Map<Integer, List<BsonDocument>> eventsByShard = new TreeMap<>();
        final Set<Lock> locks = new HashSet<>();
        final Set<Integer> loggedIds = new HashSet<>();
        final BsonDocument identity =
                BsonDocument.parse("{lsid: {id: %d}, txnNumber: %d}".formatted(random.nextInt(3), ++lastNumber));
        long commitTime;
    }

    private static final class Writer {
        long knownTime;
        long lastNonce;
        CommitListing listing;

        /** The next step of each running round or listing. */
        final List<Runnable> steps = new ArrayList<>();
    }

    final List<Commit> commits = new ArrayList<>();

    /** The lowest cluster time whose snapshot has each commit. A transaction's events can have later times. */
    final IdentityHashMap<Commit, Long> commitTimes = new IdentityHashMap<>();

    private final Random random;
    private final boolean listsBeforeRound;
    private final boolean sharesClusterTime;
    private final boolean hasDuplicates;
    private final long[] clocks = new long[SHARD_COUNT];
    private final List<Entry> entries = new ArrayList<>();
    private final Map<Integer, BsonDocument> documents = new HashMap<>();

    /** With {@link #sharesClusterTime}, the application's session passes on the time of a document's last write. */
    private final long[] writeTimes = new long[DOCUMENT_COUNT];

    private final List<Transaction> transactions = new ArrayList<>();
    private long lastNumber;

    /** With the defect {@code listsBeforeRound}, a listing does not wait until the source shards have passed the bump that it follows. */
    ShardedOplogModel(long seed, boolean listsBeforeRound) {
        this(seed, listsBeforeRound, true);
    }

    /** Without {@code sharesClusterTime}, each write of the application comes from another client and mongos. */
    ShardedOplogModel(long seed, boolean listsBeforeRound, boolean sharesClusterTime) {
        this(seed, listsBeforeRound, sharesClusterTime, false);
    }

    /** With {@code hasDuplicates}, the application also writes documents with one {@code _id} on two source shards. */
    ShardedOplogModel(long seed, boolean listsBeforeRound, boolean sharesClusterTime, boolean hasDuplicates) {
        this.hasDuplicates = hasDuplicates;
        this.sharesClusterTime = sharesClusterTime;
        random = new Random(seed);
        this.listsBeforeRound = listsBeforeRound;
        List<Writer> writers = List.of(new Writer(), new Writer());
        for (int step = 0; step < STEP_COUNT; step++) {
            switch (random.nextInt(12)) {
                case 0 -> clocks[random.nextInt(SHARD_COUNT)] += random.nextInt(50);
                case 1, 2 -> startTransaction();
                case 3, 4, 5 -> commitPart();
                default -> advanceWriter(writers.get(random.nextInt(5) / 4));
            }
        }
        while (!transactions.isEmpty()) {
            commitPart();
        }
        for (int step = 0; step < 200; step++) {
            advanceWriter(writers.get(0));
        }
    }

    /** Returns the events in the order of mongos. Each one's token is its index. */
    List<Entry> mergeLogs() {
        List<Entry> merged = entries.stream()
                .sorted(Comparator.comparingLong(Entry::time).thenComparingInt(Entry::shard))
                .toList();
        for (int index = 0; index < merged.size(); index++) {
            merged.get(index).event().put("_id", new BsonDocument("index", new BsonInt32(index)));
            merged.get(index)
                    .event()
                    .put("clusterTime", new BsonTimestamp(merged.get(index).time()));
        }
        return merged;
    }

    private void startTransaction() {
        var transaction = new Transaction();
        for (int count = random.nextInt(5); count >= 0; count--) {
            addWrite(
                    transaction,
                    random.nextInt(3) == 0 ? random.nextInt(DOCUMENT_COUNT) : (int) (lastNumber % DOCUMENT_COUNT));
        }
        if (transaction.eventsByShard.isEmpty()) {
            return;
        }
        transaction.commitTime = Math.max(
                transaction.eventsByShard.keySet().stream()
                        .mapToLong(shard -> clocks[shard])
                        .max()
                        .orElseThrow(),
                transaction.commit.documents().keySet().stream()
                        .mapToLong(index -> sharesClusterTime ? writeTimes[getId(index)] : 0)
                        .max()
                        .orElseThrow());
        commits.add(transaction.commit);
        commitTimes.put(transaction.commit, transaction.commitTime + 1);
        transactions.add(transaction);
        if (transaction.eventsByShard.size() == 1) {
            if (transaction.eventsByShard.values().iterator().next().size() == 1) {
                transaction.identity.clear();
            }
            commitPart(transaction);
        }
    }

    private int getId(int documentIndex) {
        return hasDuplicates ? documentIndex % ID_COUNT_WITH_DUPLICATES : documentIndex;
    }

    private void addWrite(Transaction transaction, int documentIndex) {
        int id = getId(documentIndex);
        BsonDocument before = documents.get(documentIndex);
        BsonDocument after = before != null && random.nextInt(hasDuplicates ? 2 : 5) == 0
                ? null
                : BsonDocument.parse("{_id: %d, version: %d}".formatted(id, random.nextInt()));
        int region = before != null && random.nextBoolean() ? readRegion(before) : random.nextInt(2 * SHARD_COUNT);
        // Region 0 is a document without the shard key's field.
        if (after != null && region > 0) {
            after.put("address", new BsonDocument("region", new BsonInt32(region)));
        }
        List<Lock> locks = Stream.of(before, after)
                .filter(Objects::nonNull)
                .map(document -> new Lock(id, findShard(document)))
                .toList();
        boolean isLocked = transactions.stream()
                .anyMatch(other -> locks.stream().anyMatch(other.locks::contains)
                        // The application inserts an _id again only after it has seen the delete on some source shard.
                        || (before == null
                                && other.commit.documents().containsKey(documentIndex)
                                && !other.loggedIds.contains(id)));
        boolean violatesIdIndex = after != null
                && documents.entrySet().stream()
                        .anyMatch(other -> other.getKey() != documentIndex
                                && getId(other.getKey()) == id
                                && findShard(other.getValue()) == findShard(after));
        if (isLocked || violatesIdIndex) {
            return;
        }
        transaction.locks.addAll(locks);
        if (before != null && after != null && findShard(before) == findShard(after)) {
            addEvent(transaction, "update", before, after);
        } else {
            if (before != null) {
                addEvent(transaction, "delete", before, null);
            }
            if (after != null) {
                addEvent(transaction, "insert", after, after);
            }
        }
        transaction.commit.documents().put(documentIndex, after);
        documents.compute(documentIndex, (key, previous) -> after);
    }

    private static void addEvent(
            Transaction transaction, String operation, BsonDocument keyed, BsonDocument postImage) {
        var key = new BsonDocument();
        if (readRegion(keyed) > 0) {
            key.put("address.region", new BsonInt32(readRegion(keyed)));
        }
        transaction
                .eventsByShard
                .computeIfAbsent(findShard(keyed), shard -> new ArrayList<>())
                .add(createEvent(operation, "orders", key.append("_id", keyed.get("_id")), postImage));
    }

    private static BsonDocument createEvent(
            String operation, String collection, BsonDocument key, BsonDocument postImage) {
        return BsonDocument.parse("{operationType: '%s', ns: {db: 'app', coll: '%s'}}".formatted(operation, collection))
                .append("documentKey", key)
                .append("fullDocument", postImage == null ? BsonNull.VALUE : postImage);
    }

    private static int readRegion(BsonDocument document) {
        return document.getDocument("address", new BsonDocument())
                .getInt32("region", new BsonInt32(0))
                .getValue();
    }

    private static int findShard(BsonDocument document) {
        return readRegion(document) % SHARD_COUNT;
    }

    private void commitPart() {
        if (!transactions.isEmpty()) {
            commitPart(transactions.get(random.nextInt(transactions.size())));
        }
    }

    private void commitPart(Transaction transaction) {
        int shard = Iterables.get(transaction.eventsByShard.keySet(), random.nextInt(transaction.eventsByShard.size()));
        long time = advanceClock(shard, transaction.commitTime);
        for (BsonDocument event : transaction.eventsByShard.remove(shard)) {
            event.putAll(transaction.identity);
            entries.add(new Entry(time, shard, event, transaction.commit));
            int id = event.getDocument("documentKey").getInt32("_id").getValue();
            writeTimes[id] = Math.max(writeTimes[id], time);
            transaction.loggedIds.add(id);
        }
        transaction.locks.removeIf(lock -> lock.shard() == shard);
        if (transaction.eventsByShard.isEmpty()) {
            transactions.remove(transaction);
        }
    }

    private long advanceClock(int shard, long passedTime) {
        clocks[shard] = Math.max(clocks[shard], passedTime) + 1;
        return clocks[shard];
    }

    private void advanceWriter(Writer writer) {
        if (writer.steps.isEmpty() || (writer.steps.size() < 3 && random.nextInt(4) == 0)) {
            if (listsBeforeRound) {
                listCommits(writer, writer.lastNonce);
            }
            continueRound(writer, writer.lastNonce, writer.knownTime, 0);
        } else {
            writer.steps.remove(random.nextInt(writer.steps.size())).run();
        }
    }

    private void continueRound(Writer writer, long followedNonce, long followedTime, int shard) {
        if (shard < SHARD_COUNT) {
            writer.knownTime = Math.max(writer.knownTime, advanceClock(shard, followedTime));
            writer.steps.add(() -> continueRound(writer, followedNonce, followedTime, shard + 1));
            return;
        }
        if (!listsBeforeRound) {
            writer.steps.add(() -> listCommits(writer, followedNonce));
        }
        writer.steps.add(() -> writeBump(writer));
    }

    private void listCommits(Writer writer, long followedNonce) {
        writer.listing = new CommitListing(
                followedNonce,
                transactions.stream()
                        .map(transaction -> ShardEvent.parse(RawBson.encodeDocument(transaction.identity))
                                .transactionId())
                        .collect(Collectors.toSet()));
        writer.knownTime = Arrays.stream(clocks).max().orElseThrow();
    }

    private void writeBump(Writer writer) {
        writer.lastNonce = ++lastNumber;
        // A new second of the sentinel's source shard puts the bump far ahead of the others.
        writer.knownTime = advanceClock(0, writer.knownTime + random.nextInt(20));
        BsonDocument sentinel = new ShardRoundRecord(7, writer.listing)
                .addTo(BsonDocument.parse("{_id: 'sentinel', nonce: %d}".formatted(writer.lastNonce)));
        entries.add(new Entry(writer.knownTime, 0, createSentinelEvent(sentinel), null));
    }

    static BsonDocument createSentinelEvent(BsonDocument sentinel) {
        return createEvent("update", SentinelStore.COLLECTION, BsonDocument.parse("{_id: 'sentinel'}"), sentinel);
    }
}
