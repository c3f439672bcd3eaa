package io.sentinelsync.simulation;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.replicator.protocol.CollectionPoll;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.source.CatalogCheck;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.Chunk;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.CollectionInfo;
import io.sentinelsync.source.CollectionListing;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.source.KeySample;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;

/** A source with opaque tokens, limited retention and lagging servers. It keeps every state for the checker. */
final class ModelSource {
    static final Duration RETENTION = Duration.ofSeconds(60);
    static final int MAX_DOCUMENT_COUNT = 200;
    static final int CHANNEL_COUNT = 2;
    static final CollectionFilter ALL_COLLECTIONS = CollectionFilter.of(List.of(), List.of(""));

    private static final List<DocumentKey> KEYS = IntStream.range(0, MAX_DOCUMENT_COUNT)
            .mapToObj(id -> DocumentKey.fromBsonValue(new BsonInt32(id)))
            .toList();

    record StoredCollection(String identity, SortedMap<Integer, ModelDocument> documents) {}

    /** A write and the state after it. A restore from backup makes the commits a tree. */
    static final class Commit {
        /** The real-time order of all commits, those undone by a restore included. */
        long sequence;

        int logIndex;
        long nanos;
        Commit parent;
        Map<String, StoredCollection> collections = Map.of();
        Bytes sentinel;
        boolean isSentinelWrite;
        ChangeEvent dataEvent;

        /** The write that follows a mark as its likely outcome, which can be wrong. */
        ChangeEvent.DocumentChange likelyWrite;

        /** How long each cursor needs to deliver the commit's event. */
        Duration deliveryTime = Duration.ZERO;

        ModelDocument findDocument(String collection, int id) {
            StoredCollection stored = collections.get(collection);
            return stored == null ? null : stored.documents().get(id);
        }
    }

    /** An open change stream. */
    final class Cursor {
        private final long generation = cursorGeneration;
        private final CollectionFilter filter;
        private int nextIndex;
        private boolean isClosed;
        private Commit pendingCommit;
        private long pendingSinceNanos;

        /** The number of further document events after which the cursor delivers one twice, or negative for never. */
        int eventsUntilRedelivery = -1;

        /** The cursor delivers only commits of at least this age, as one does that has a backlog. */
        Duration lag = Duration.ZERO;

        private Cursor(CollectionFilter filter, int nextIndex) {
            this.filter = filter;
            this.nextIndex = nextIndex;
        }

        /** Runs {@code action} once a fetch would return events or fail. */
        void awaitCommit(Runnable action) {
            if (nextIndex < log.size() && !isDeliverable()) {
                loop.scheduleTask(Duration.ofMillis(20), action);
            } else if (nextIndex < log.size() || generation != cursorGeneration) {
                action.run();
            } else {
                commitListeners.add(action);
            }
        }

        List<ChangeEvent> fetchBatch(int maxCount) {
            checkAvailable();
            if (!isOpen()) {
                throw new SourceException(SourceError.SOURCE_UNAVAILABLE, "The cursor was closed.");
            }
            List<ChangeEvent> events = new ArrayList<>();
            while (nextIndex < log.size() && events.size() < maxCount && !holdsCursors && isDeliverable()) {
                Commit commit = checkRetained(log.get(nextIndex++));
                if (commit.isSentinelWrite) {
                    Commit image = hasReadTimeImages ? getLastCommit() : commit;
                    events.add(new ChangeEvent.SentinelChange(issueToken(commit), image.sentinel));
                } else if (commit.dataEvent instanceof ChangeEvent.DocumentChange change
                        && filter.matchesCollection(change.collection())) {
                    events.addAll(Collections.nCopies(eventsUntilRedelivery-- == 0 ? 2 : 1, change));
                } else if (commit.dataEvent instanceof ChangeEvent.Discontinuity change && change.affects(filter)) {
                    events.add(change);
                    Optional.ofNullable(commit.likelyWrite).ifPresent(events::add);
                }
            }
            return events;
        }

        private boolean isDeliverable() {
            Commit next = log.get(nextIndex);
            boolean isLastBump = next.isSentinelWrite && Objects.equals(next.sentinel, getLastCommit().sentinel);
            if (!next.equals(pendingCommit)) {
                pendingCommit = next;
                pendingSinceNanos = loop.getNanos();
            }
            return loop.getNanos() - pendingSinceNanos >= next.deliveryTime.toNanos()
                    && loop.getNanos() - next.nanos >= lag.toNanos()
                    && !(lagsByOneBump && isLastBump);
        }

        void closeCursor() {
            isClosed = true;
        }

        boolean isOpen() {
            return !isClosed && generation == cursorGeneration;
        }

        /** Silently omits the undelivered events, if there is a sentinel write among them to reveal the gap. */
        boolean skipEvents() {
            boolean isDetectable = log.stream().skip(nextIndex).anyMatch(commit -> commit.isSentinelWrite);
            if (isDetectable) {
                nextIndex = log.size();
            }
            return isDetectable;
        }
    }

    private final EventLoop loop;
    private final List<Commit> log = new ArrayList<>(List.of(new Commit()));
    private final Map<ResumeToken, Commit> tokens = new HashMap<>();
    private final Set<ResumeToken> futureTokens = new HashSet<>();
    private final Map<Long, List<Commit>> sentinelWritesByCounter = new HashMap<>();
    private List<Runnable> commitListeners = new ArrayList<>();
    private final Map<String, List<PendingRange>> splits = new HashMap<>();
    private long lastSequence;
    private long cursorGeneration;

    /** Added to each document.  */
    int paddingBytes;

    int outageCount;
    int maxRedeliveredEvents;
    boolean skipsOnResume;
    boolean holdsCursors;

    /** Whether a sentinel event carries the document as of its delivery, which violates A2. */
    boolean hasReadTimeImages;

    /** Whether cursors deliver a sentinel event only after the next bump. */
    boolean lagsByOneBump;

    /** Whether a held cursor reports progress, as one does that skips writes to other databases. */
    boolean advancesHeldCursors;

    /** Whether events distinguish inserts, which spools do from feature level 4. */
    boolean reportsInserts = true;

    boolean reportsIdentities = true;
    boolean hasSilentChanges = true;

    /** Whether a catalog check reports that every reference key exists. */
    boolean hidesMissingKeys;

    SourceException postImageTimeout;
    int maxReadLagCommits;
    double splitLossProbability;

    /** The chance that a document starts a range of a poll, and that it is in a worker's sample. */
    double rangeBoundaryProbability = 0.2;

    double sampleProbability = 0.5;

    /** The factor by which a sample overstates the size of its collection. */
    double statisticsError = 1;

    int sampleCount;

    /** The query for the last key of a range with more documents times out. */
    int maxSortedKeyCount = Integer.MAX_VALUE;

    /** The estimate that a poll gives for each range. */
    long rangeDocumentCount = 5;

    /** The state from which every scan is served, or null for a recent one. */
    Commit frozenReadState;

    /** The collection of every document that a scan has returned. */
    final Multiset<String> scannedCollections = HashMultiset.create();

    Runnable beforePoll = () -> {};
    Runnable beforeCheck = () -> {};
    Runnable beforeProbe = () -> {};
    Runnable beforeChunkRead = () -> {};

    ModelSource(EventLoop loop) {
        this.loop = loop;
    }

    Commit getLastCommit() {
        return log.get(log.size() - 1);
    }

    /** Returns one of the last {@code maxDistance + 1} commits. */
    Commit drawRecentCommit(int maxDistance) {
        return log.get(Math.max(0, log.size() - 1 - loop.getRandom().nextInt(maxDistance + 1)));
    }

    /** Returns the time from which no lagging server lacks {@code commit}, or that of the last commit if one still can. */
    long findReplicationNanos(Commit commit) {
        return log.get(Math.min(log.size() - 1, commit.logIndex + maxReadLagCommits)).nanos;
    }

    List<Commit> findSentinelWrites(long counter) {
        return sentinelWritesByCounter.getOrDefault(counter, List.of());
    }

    void putDocument(String collection, int id, int ownerMask, boolean isInvalid) {
        writeDocument(collection, id, new ModelDocument(id, ownerMask, lastSequence + 1, isInvalid));
    }

    void deleteDocument(String collection, int id) {
        if (getLastCommit().findDocument(collection, id) != null) {
            writeDocument(collection, id, null);
        }
    }

    /** Renames {@code collection} over {@code target}, or drops it if {@code target} is null. */
    void moveCollection(String collection, String target, boolean isReported) {
        Map<String, StoredCollection> collections = new TreeMap<>(getLastCommit().collections);
        StoredCollection moved = collections.remove(collection);
        if (moved == null) {
            return;
        }
        Commit commit = appendCommit();
        if (target != null) {
            // The rename writes the documents of target, so they get its version.
            SortedMap<Integer, ModelDocument> documents = new TreeMap<>(moved.documents());
            documents.replaceAll((id, old) -> new ModelDocument(id, old.ownerMask(), commit.sequence, old.isInvalid()));
            collections.put(target, new StoredCollection("identity" + commit.sequence, documents));
        }
        commit.collections = collections;
        List<String> names = target == null ? List.of(collection) : List.of(collection, target);
        String reason = target == null ? ChangeEvent.Discontinuity.DROP_MARKER : "A collection was renamed.";
        commit.dataEvent = isReported ? new ChangeEvent.Discontinuity(reason, names) : null;
    }

    /** Creates {@code collection} with one document and no event, as a rename from outside the rules does. */
    void renameIntoRules(String collection, int ownerMask) {
        putDocument(collection, 0, ownerMask, false);
        getLastCommit().dataEvent = null;
    }

    /** Gives {@code collection} the identity and documents that it had at {@code earlier} with no event, as the reversal of a rename does. */
    void reverseRename(String collection, Commit earlier) {
        Commit commit = appendCommit();
        commit.collections = new TreeMap<>(commit.collections);
        commit.collections.put(collection, earlier.collections.get(collection));
    }

    /** Creates an empty collection with {@code identity} and no event, as {@code mongorestore --preserveUUID} does. */
    void createCollection(String collection, String identity) {
        Commit commit = appendCommit();
        commit.collections = new TreeMap<>(commit.collections);
        commit.collections.put(collection, new StoredCollection(identity, new TreeMap<>()));
    }

    /** Removes every document of {@code collection} with no event, and keeps its identity. */
    void truncateCollection(String collection) {
        Commit commit = appendCommit();
        commit.collections = new TreeMap<>(commit.collections);
        commit.collections.computeIfPresent(
                collection, (name, stored) -> new StoredCollection(stored.identity(), new TreeMap<>()));
    }

    /** Writes a document, and reports that as a source that has stored no post-image does. */
    void putWithoutPostImage(String collection, int id, int ownerMask) {
        putDocument(collection, id, ownerMask, false);
        getLastCommit().dataEvent = new ChangeEvent.Discontinuity("The post-image is missing.", List.of(collection));
    }

    /** Replaces the event of the last commit by a mark of one document, which {@code likelyWrite} follows unless it is null. */
    void markLastCommit(String collection, int id, ChangeEvent.DocumentChange likelyWrite) {
        getLastCommit().dataEvent =
                new ChangeEvent.Discontinuity("The write is marked.", List.of(collection)).withKey(KEYS.get(id));
        getLastCommit().likelyWrite = likelyWrite;
    }

    /** Writes a document, and reports only its key. */
    void putWithMark(String collection, int id, int ownerMask) {
        putDocument(collection, id, ownerMask, false);
        markLastCommit(collection, id, null);
    }

    /** Marks a document that has not changed, as a sharded source does at the late delete of another with the same {@code _id}. */
    void markDocument(String collection, int id) {
        appendCommit();
        markLastCommit(collection, id, null);
    }

    /** Deletes a document and inserts its {@code _id} on another source shard, whose event arrives first, with or without a mark. */
    void moveDocument(String collection, int id, int ownerMask, boolean isInsertMarked) {
        putDocument(collection, id, ownerMask, false);
        Bytes document = ((ChangeEvent.DocumentChange) getLastCommit().dataEvent).document();
        var write = new ChangeEvent.DocumentChange(collection, KEYS.get(id), document, !isInsertMarked);
        if (isInsertMarked) {
            markLastCommit(collection, id, write);
        } else {
            getLastCommit().dataEvent = write;
        }
        markDocument(collection, id);
    }

    /** Reports a discontinuity of the whole database. */
    void invalidateStreams() {
        appendCommit().dataEvent = new ChangeEvent.Discontinuity("The change stream was invalidated.", List.of());
    }

    /** Reports a drop of the sentinel's collection, which a restore has undone before the next write. */
    void reportSentinelDrop() {
        appendCommit().dataEvent =
                new ChangeEvent.Discontinuity("A collection was dropped.", List.of(SentinelStore.COLLECTION));
    }

    Commit writeSentinel(Bytes sentinel) {
        Commit commit = appendCommit();
        commit.sentinel = sentinel;
        commit.isSentinelWrite = true;
        return commit;
    }

    Commit writeSentinel(SentinelDocument sentinel) {
        return writeSentinel(sentinel.toBsonDocument());
    }

    /** Unlike the encoded sentinel of a foreign write, this one may become a checkpoint if it is well-formed. */
    Commit writeSentinel(BsonDocument sentinel) {
        Commit commit = writeSentinel(RawBson.encodeDocument(sentinel));
        if (SentinelDocument.parse(commit.sentinel) instanceof SentinelDocument document) {
            sentinelWritesByCounter
                    .computeIfAbsent(document.getCheckpointCounter(), counter -> new ArrayList<>())
                    .add(commit);
        }
        return commit;
    }

    void repeatLastBump() {
        var last = (SentinelDocument) SentinelDocument.parse(getLastCommit().sentinel);
        writeSentinel(
                new SentinelDocument(last.epoch(), last.counter() + 1, last.nonce(), last.barriers(), last.requests()));
    }

    /** With {@code updatesComplement} the sentinel stays well formed, so that only the counter's value shows the damage. */
    void overwriteCounter(LongUnaryOperator change, boolean updatesComplement) {
        if (SentinelDocument.parse(getLastCommit().sentinel) instanceof SentinelDocument current) {
            long counter = change.applyAsLong(current.counter());
            writeSentinel(RawBson.encodeDocument(current.toBsonDocument()
                    .append("counter", new BsonInt64(counter))
                    .append("complement", new BsonInt64(updatesComplement ? -counter : -current.counter()))));
        }
    }

    /** Writes the sentinel of {@code earlier} again, as an update of an unrelated field or an import of a dump does. */
    void rewriteSentinel(Commit earlier) {
        if (SentinelDocument.parse(earlier.sentinel) instanceof SentinelDocument) {
            writeSentinel(RawBson.wrapDocument(earlier.sentinel));
        }
    }

    void deleteSentinel() {
        writeSentinel((Bytes) null);
    }

    /** Undoes everything after {@code backup}. Tokens from the undone commits are accepted and start at the present. */
    void restoreBackup(Commit backup) {
        log.subList(backup.logIndex + 1, log.size()).clear();
        closeCursors();
    }

    /** Returns false if a restore has undone {@code commit}. */
    boolean hasCommit(Commit commit) {
        return commit.logIndex < log.size() && log.get(commit.logIndex).equals(commit);
    }

    boolean wasRestored() {
        return lastSequence >= log.size();
    }

    void invalidateTokens() {
        tokens.clear();
        closeCursors();
    }

    /** Acts as a new server with a shorter log, which accepts the earlier tokens as positions in its future. */
    void moveToShorterLog() {
        futureTokens.addAll(tokens.keySet());
        closeCursors();
    }

    /** Returns a number that rises with each failover or restore, which breaks all connections. */
    long getConnectionGeneration() {
        return cursorGeneration;
    }

    void closeCursors() {
        cursorGeneration++;
        notifyListeners();
    }

    Cursor openCursor(CollectionFilter filter, ResumeToken token) {
        checkAvailable();
        int nextIndex = log.size();
        if (futureTokens.contains(token)) {
            return new Cursor(filter, Integer.MAX_VALUE);
        }
        if (token != null) {
            Commit commit = tokens.get(token);
            if (commit == null) {
                throw new SourceException(SourceError.RESUME_TOKEN_REJECTED, "The token is invalid.");
            }
            if (skipsOnResume || !hasCommit(commit)) {
                return new Cursor(filter, nextIndex);
            }
            nextIndex = checkRetained(commit).logIndex + 1;
        }
        int redeliveredCount = loop.getRandom().nextInt(maxRedeliveredEvents + 1);
        while (redeliveredCount-- > 0 && nextIndex > 1 && isRetained(log.get(nextIndex - 1), RETENTION.dividedBy(2))) {
            nextIndex--;
        }
        return new Cursor(filter, nextIndex);
    }

    CollectionPoll pollCollections(CollectionFilter filter, Set<String> knownNames) {
        return pollCollections(filter, knownNames, Map.of());
    }

    CollectionPoll pollCollections(CollectionFilter filter, Set<String> knownNames, Map<String, DocumentKey> keys) {
        beforePoll.run();
        Commit state = selectReadState();
        List<PendingRange> ranges = new ArrayList<>();
        Maps.filterKeys(state.collections, filter::matchesCollection).forEach((name, stored) -> {
            if (!knownNames.contains(name)) {
                // Streams usually get the same split. They get different ones after the worker that made it restarts.
                if (loop.drawChance(splitLossProbability)) {
                    splits.remove(stored.identity());
                }
                ranges.addAll(splits.computeIfAbsent(stored.identity(), unused -> splitCollection(name, stored)));
            }
        });
        return new CollectionPoll(
                SentinelDocument.parse(state.sentinel),
                listCollections(state, filter),
                ranges,
                hasSilentChanges,
                postImageTimeout,
                findCollectionsWithoutKey(state, keys));
    }

    CatalogCheck checkCatalog(CollectionFilter filter, Map<String, DocumentKey> keys) {
        beforeCheck.run();
        Commit state = selectReadState();
        return new CatalogCheck(
                new CollectionListing(
                        state.sentinel, listCollections(state, filter), hasSilentChanges, postImageTimeout),
                findCollectionsWithoutKey(state, keys));
    }

    private Set<String> findCollectionsWithoutKey(Commit state, Map<String, DocumentKey> keys) {
        return Set.copyOf(Maps.filterEntries(
                        keys,
                        key -> !hidesMissingKeys
                                && state.findDocument(key.getKey(), KEYS.indexOf(key.getValue())) == null)
                .keySet());
    }

    private List<CollectionInfo> listCollections(Commit state, CollectionFilter filter) {
        return Maps.filterKeys(state.collections, filter::matchesCollection).entrySet().stream()
                .map(stored -> new CollectionInfo(
                        stored.getKey(), reportsIdentities ? stored.getValue().identity() : ""))
                .toList();
    }

    List<DocumentKey> findMissingKeys(String collection, List<DocumentKey> keys, RandomGenerator random) {
        beforeProbe.run();
        checkAvailable();
        int lagCommits = random.nextBoolean() ? random.nextInt(maxReadLagCommits + 1) : 0;
        Commit state = frozenReadState != null ? frozenReadState : log.get(Math.max(0, log.size() - 1 - lagCommits));
        return keys.stream()
                .filter(key -> state.findDocument(collection, KEYS.indexOf(key)) == null)
                .toList();
    }

    private List<PendingRange> splitCollection(String name, StoredCollection stored) {
        List<PendingRange> ranges = new ArrayList<>();
        DocumentKey start = DocumentKey.BEFORE_ALL;
        for (int id : stored.documents().keySet()) {
            if (loop.drawChance(rangeBoundaryProbability)) {
                ranges.add(new PendingRange(
                        name, new KeyRange(start, KEYS.get(id)), rangeDocumentCount, ranges.size() % CHANNEL_COUNT));
                start = KEYS.get(id);
            }
        }
        ranges.add(new PendingRange(
                name, new KeyRange(start, DocumentKey.AFTER_ALL), rangeDocumentCount, ranges.size() % CHANNEL_COUNT));
        return ranges;
    }

    KeySample sampleKeys(String collection) {
        sampleCount++;
        StoredCollection stored = selectReadState().collections.get(collection);
        Set<Integer> ids = stored == null ? Set.of() : stored.documents().keySet();
        return new KeySample(
                ids.stream()
                        .filter(id -> loop.drawChance(sampleProbability))
                        .map(KEYS::get)
                        .collect(ImmutableSortedSet.toImmutableSortedSet(Comparator.naturalOrder())),
                (long) (ids.size() * statisticsError));
    }

    Optional<DocumentKey> findLastKey(PendingRange range) {
        return Stream.ofNullable(selectReadState().collections.get(range.collection()))
                .flatMap(stored -> stored.documents().keySet().stream())
                .map(KEYS::get)
                .filter(range.keys()::containsKey)
                .collect(Collectors.collectingAndThen(
                        Collectors.toList(),
                        keys -> keys.size() > maxSortedKeyCount
                                ? Optional.empty()
                                : keys.stream().max(DocumentKey::compareTo)));
    }

    Chunk readChunk(PendingRange request, int maxDocumentCount) {
        beforeChunkRead.run();
        Commit state = selectReadState();
        KeyRange keys = request.keys();
        List<Chunk.ScannedDocument> documents = Stream.ofNullable(state.collections.get(request.collection()))
                .flatMap(stored -> stored.documents().values().stream())
                .filter(document -> keys.containsKey(KEYS.get(document.id())))
                .limit(maxDocumentCount)
                .map(document -> new Chunk.ScannedDocument(KEYS.get(document.id()), document.encode(paddingBytes)))
                .toList();
        documents.forEach(unused -> scannedCollections.add(request.collection()));
        if (documents.size() < maxDocumentCount) {
            return new Chunk(state.sentinel, documents, keys, null);
        }
        DocumentKey end = documents.get(documents.size() - 1).key().getSuccessor();
        return new Chunk(state.sentinel, documents, new KeyRange(keys.start(), end), new KeyRange(end, keys.end()));
    }

    private Commit selectReadState() {
        checkAvailable();
        return frozenReadState != null ? frozenReadState : drawServerState();
    }

    /** Returns the state of the server that a read reaches, which can lag. */
    Commit drawServerState() {
        return drawRecentCommit(loop.drawChance(0.3) ? maxReadLagCommits : 0);
    }

    private void writeDocument(String collection, int id, ModelDocument document) {
        Commit commit = appendCommit();
        StoredCollection stored = commit.collections.getOrDefault(
                collection, new StoredCollection("identity" + commit.sequence, new TreeMap<>()));
        SortedMap<Integer, ModelDocument> documents = new TreeMap<>(stored.documents());
        boolean isInsert = reportsInserts && document != null && !documents.containsKey(id);
        documents.compute(id, (key, previous) -> document);
        commit.collections = new TreeMap<>(commit.collections);
        commit.collections.put(collection, new StoredCollection(stored.identity(), documents));
        commit.dataEvent = new ChangeEvent.DocumentChange(
                collection, KEYS.get(id), document == null ? null : document.encode(paddingBytes), isInsert);
    }

    private Commit appendCommit() {
        var commit = new Commit();
        commit.sequence = ++lastSequence;
        commit.logIndex = log.size();
        commit.nanos = loop.getNanos();
        commit.parent = getLastCommit();
        commit.collections = commit.parent.collections;
        commit.sentinel = commit.parent.sentinel;
        log.add(commit);
        notifyListeners();
        return commit;
    }

    private void notifyListeners() {
        commitListeners.forEach(listener -> loop.scheduleTask(Duration.ZERO, listener));
        commitListeners = new ArrayList<>();
    }

    private ResumeToken issueToken(Commit commit) {
        var token = new ResumeToken(new BinaryWriter(Long.BYTES)
                .writeLong(loop.getRandom().nextLong())
                .toBytes());
        tokens.put(token, commit);
        return token;
    }

    void checkAvailable() {
        if (outageCount > 0) {
            throw new SourceException(SourceError.SOURCE_UNAVAILABLE, "The source is failing over.");
        }
    }

    private Commit checkRetained(Commit commit) {
        if (!isRetained(commit, RETENTION)) {
            throw new SourceException(SourceError.RESUME_TOKEN_EXPIRED, "The token has expired.");
        }
        return commit;
    }

    private boolean isRetained(Commit commit, Duration maxAge) {
        return loop.getNanos() - commit.nanos <= maxAge.toNanos();
    }
}
