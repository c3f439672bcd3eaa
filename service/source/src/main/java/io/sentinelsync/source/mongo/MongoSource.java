package io.sentinelsync.source.mongo;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.mongodb.ReadPreference;
import com.mongodb.ServerAddress;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.source.CatalogCheck;
import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.Chunk;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.CollectionInfo;
import io.sentinelsync.source.CollectionListing;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.Finding;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.source.KeySample;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.Round;
import io.sentinelsync.source.RoundRequest;
import io.sentinelsync.source.ShardedSourceHost;
import io.sentinelsync.source.Source;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.source.SourceMember;
import io.sentinelsync.source.SourceSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** A {@link Source} on Azure DocumentDB or MongoDB. */
public final class MongoSource implements Source {
    private static final int MAX_KEY_QUERY_COUNT = 8;

    private final SourceClients clients;
    private final SentinelCollection sentinel;
    private final CatalogChecker checker;
    private final ShardRounds shardRounds;
    private final Map<ShardId, CursorHistory> cursorHistories = new ConcurrentHashMap<>();
    private final PostImageEnabler postImageEnabler = new PostImageEnabler();
    private final ScanIndexes scanIndexes = new ScanIndexes();
    private final TimeoutLevel scanTimeout;
    private final TimeoutLevel catalogTimeout;
    private final TimeoutLevel lookupTimeout;

    private final TimeoutLevel sentinelTimeout;
    private final ExecutorService cursorExecutor =
            Executors.newCachedThreadPool(DaemonThreads.createFactory("source-cursor-%d"));

    /** Runs key queries of rounds, catalog checks and rename detectors, which a confirmation waits for. Its size limits their load on the source. */
    private final ExecutorService keyExecutor =
            Executors.newFixedThreadPool(MAX_KEY_QUERY_COUNT, DaemonThreads.createFactory("source-key-%d"));

    /**
     * The filters whose query timed out recently. Without an index for the filter, one query examines every document up to
     * its last match, which can outlast any timeout. A query without the filter examines only what it returns.
     */
    private final Cache<FilteredScan, Boolean> slowFilters = CacheBuilder.newBuilder()
            .maximumSize(10_000)
            .expireAfterWrite(Duration.ofMinutes(1))
            .build();

    private record FilteredScan(String collection, BsonDocument filter) {}

    private MongoSource(SourceSettings settings) {
        clients = new SourceClients(settings, null);
        shardRounds = new ShardRounds(clients, cursorExecutor);
        clients.setShardProbe(shardRounds::startProbe);
        sentinel = new SentinelCollection(clients, shardRounds);
        scanTimeout = new TimeoutLevel(settings.operationTimeout(), 1);
        catalogTimeout = new TimeoutLevel(settings.operationTimeout(), 0);
        lookupTimeout = new TimeoutLevel(settings.operationTimeout(), 0);
        checker = new CatalogChecker(clients, keyExecutor, cursorExecutor);
        sentinelTimeout = new TimeoutLevel(settings.operationTimeout(), 0);
    }

    /** Validates {@code settings} and connects in the background, so it succeeds while the source is down. */
    public static MongoSource connect(SourceSettings settings) {
        return new MongoSource(settings);
    }

    /** Replaces {@link ShardedSourceHost#STANDALONE}. A node calls it before its first use of the source. */
    public void setHost(ShardedSourceHost host) {
        clients.setHost(host);
    }

    @Override
    public ChangeCursor openCursor(ShardId shardId, CollectionFilter filter, @Nullable ResumeToken resumeAfter) {
        PinnedSession session =
                openCursorSession(shardId, ReadPreference.primary(), shardId.hashCode(), filter, resumeAfter);
        return openCursor(shardId, session, filter, false, resumeAfter);
    }

    @Override
    public ChangeCursor openSharedCursor(
            ShardId readerId, int readerIndex, CollectionFilter filter, @Nullable ResumeToken resumeAfter) {
        PinnedSession session =
                openCursorSession(readerId, clients.getReadPreference(), readerIndex, filter, resumeAfter);
        return openCursor(readerId, session, filter, true, resumeAfter);
    }

    @Override
    public List<String> checkCollections(CollectionFilter filter) {
        return runOnlyQuery(
                        catalogTimeout,
                        session -> new Catalog(session, clients.detectDialect(session)).listSupportedEntries(filter))
                .stream()
                .map(Catalog.Entry::name)
                .toList();
    }

    @Override
    public List<String> listCollectionNames(CollectionFilter filter) {
        return runOnlyQuery(catalogTimeout, session -> createCatalog(session).listEntries(filter)).stream()
                .filter(Catalog.Entry::hasChangeEvents)
                .map(Catalog.Entry::name)
                .toList();
    }

    private CursorHistory getHistory(ShardId shardId) {
        return cursorHistories.computeIfAbsent(
                shardId, id -> CursorHistory.create(clients.getBaseTimeout(), clients.getHealth()));
    }

    private PinnedSession openCursorSession(
            ShardId shardId,
            ReadPreference readPreference,
            int readerIndex,
            CollectionFilter filter,
            @Nullable ResumeToken resumeAfter) {
        CursorHistory history = getHistory(shardId);
        var request = new MemberSelector.Request(
                readPreference, readerIndex, filter, history.splitPolicy().isSplit());
        history.selector().beginCursor(request, resumeAfter, System.nanoTime());
        return clients.openCursorSession(history.timeout(), history.selector());
    }

    /** Takes ownership of {@code session}. */
    private ChangeCursor openCursor(
            ShardId shardId,
            PinnedSession session,
            CollectionFilter filter,
            boolean isShared,
            @Nullable ResumeToken resumeAfter) {
        CursorHistory history = getHistory(shardId);
        CollectionFilter required = isShared ? CollectionFilter.NONE : filter;
        MongoChangeCursor cursor;
        try {
            SourceDialect dialect = clients.detectDialect(session);
            ServerAddress server = session.getServer();
            // Creating the sentinel's collection needs the primary, even if the cursor is on a secondary.
            try (PinnedSession catalogSession =
                    clients.openReadSession(history.timeout(), candidate -> candidate.equals(server))) {
                var catalog = new Catalog(catalogSession, dialect);
                catalog.listSupportedEntries(required);
                if (dialect == SourceDialect.SHARDED_MONGODB) {
                    new SourcePrivileges(catalogSession).requireShardedPrivileges();
                }
                catalog.prepareSentinelCollection();
            }
            RenameDetector renames = dialect == SourceDialect.DOCUMENTDB
                    ? new RenameDetector(
                            filter,
                            new RenameQueries(clients, history.timeout(), server, keyExecutor),
                            history.excludedNames().getAndSet(Set.of()))
                    : null;
            ReadPreference shardPreference = isShared && dialect == SourceDialect.SHARDED_MONGODB
                    ? clients.getShardReadPreference()
                    : ReadPreference.primary();
            session.setAggregatePreference(shardPreference);
            RawEventReader reader = new ChangeBatchReader(
                    clients,
                    session,
                    dialect,
                    history,
                    isShared && dialect == SourceDialect.DOCUMENTDB,
                    cursorExecutor);
            if (isShared && dialect.isMongoDb()) {
                List<RawEventReader> parts = new ArrayList<>(List.of(reader));
                boolean isSplit = history.splitPolicy().beginCursor(resumeAfter != null, System.nanoTime());
                while (isSplit && parts.size() < SplitEventReader.PART_COUNT) {
                    PinnedSession partSession = clients.openBoundSession(requireNonNull(server), history.timeout());
                    partSession.setAggregatePreference(shardPreference);
                    parts.add(new ChangeBatchReader(clients, partSession, dialect, history, false, cursorExecutor));
                }
                reader = new SplitEventReader(parts, history.splitPolicy(), cursorExecutor);
            }
            if (dialect == SourceDialect.SHARDED_MONGODB) {
                history.splitPolicy().markSharded();
                reader = createShardedReader(reader, session, filter, history);
            }
            cursor = new MongoChangeCursor(
                    reader,
                    dialect,
                    session.getDatabase(),
                    filter,
                    renames,
                    history,
                    new MemberMonitor(history.selector(), session),
                    cursorExecutor,
                    this::scheduleCleanup);
        } catch (RuntimeException e) {
            session.close();
            throw e;
        }
        try {
            cursor.openStream(shardId, resumeAfter);
            return cursor;
        } catch (RuntimeException e) {
            cursor.close();
            throw e;
        }
    }

    private ShardedEventReader createShardedReader(
            RawEventReader reader, PinnedSession session, CollectionFilter filter, CursorHistory history) {
        ServerAddress router = requireNonNull(session.getServer());
        var duplicates = new DuplicateIdDetector(
                new MongoDocumentKeyLookup(() -> clients.openBoundSession(router, lookupTimeout)));
        var lookups = new LookupQueue(
                events -> {
                    List<Bytes> marked = duplicates.markEvents(events);
                    lookupTimeout.recordProgress(System.nanoTime());
                    return marked;
                },
                cursorExecutor);
        return new ShardedEventReader(
                reader,
                () -> readShardList(router),
                lookups,
                () -> clients.getHealth().isSilent(router, System.nanoTime()),
                new ImportedCollections(() -> clients.openBoundSession(router, scanTimeout), filter),
                clients.getHost(),
                history.timeout().getAwaitTime());
    }

    @Override
    public CollectionListing listCollections(CollectionFilter filter) {
        return runOnlyQuery(catalogTimeout, session -> readListing(session, filter));
    }

    @Override
    public CatalogCheck checkCatalog(CollectionFilter filter, Map<String, DocumentKey> keys) {
        return checker.checkCatalog(filter, keys);
    }

    private SourceShardList readShardList(ServerAddress router) {
        try (PinnedSession session = clients.openBoundSession(router, shardRounds.getTimeout())) {
            return SourceShardList.readShardList(session);
        }
    }

    private CollectionListing readListing(PinnedSession session, CollectionFilter filter) {
        Bytes sentinelDocument = SentinelCollection.readSentinel(session);
        // Streams poll this, so it also notices a source that gains a shard while their cursors stay open.
        var catalog = new Catalog(session, clients.detectDialect(session));
        List<Catalog.Entry> entries = catalog.listSupportedEntries(filter);
        catalog.checkNotBeingDropped();
        return new CollectionListing(
                sentinelDocument,
                entries.stream()
                        .map(entry -> new CollectionInfo(entry.name(), entry.identity()))
                        .toList(),
                catalog.getDialect() == SourceDialect.DOCUMENTDB,
                postImageEnabler.enablePostImages(catalog, entries));
    }

    @Override
    public long estimateDocumentCount(String collection) {
        return runScan(collection, CollectionScanner::estimateDocumentCount);
    }

    @Override
    public long countDocuments(String collection, long maxCount) {
        checkArgument(maxCount > 0, "maxCount=%s is not positive", maxCount);
        return runScan(collection, scanner -> scanner.countDocuments(maxCount));
    }

    @Override
    public boolean visitDocuments(
            StreamId streamId,
            String collection,
            Predicate<@Nullable Bytes> acceptsSentinel,
            Consumer<List<Chunk.ScannedDocument>> visitor) {
        return runScan(collection, scanner -> scanner.visitDocuments(streamId, acceptsSentinel, visitor));
    }

    @Override
    public List<DocumentKey> findMissingKeys(String collection, List<DocumentKey> keys) {
        return runScan(collection, scanner -> scanner.findMissingKeys(keys));
    }

    @Override
    public List<KeyRange> splitKeyRanges(String collection, int maxRangeCount) {
        return runScan(collection, scanner -> scanner.splitKeyRanges(maxRangeCount));
    }

    @Override
    public KeySample sampleKeys(String collection) {
        return runScan(collection, CollectionScanner::sampleKeys);
    }

    @Override
    public Optional<DocumentKey> findLastKey(String collection, KeyRange range) {
        return runScan(collection, scanner -> scanner.findLastKey(range));
    }

    @Override
    public boolean isFilterIndexed(String collection, BsonDocument filter) {
        return scanIndexes.isFilterIndexed(
                collection, filter, this::createCatalog, read -> runRead(catalogTimeout, read));
    }

    @Override
    public Chunk readChunk(
            StreamId streamId, String collection, KeyRange range, BsonDocument filter, int maxDocumentCount) {
        checkArgument(maxDocumentCount > 0, "maxDocumentCount=%s is not positive", maxDocumentCount);
        var key = new FilteredScan(collection, filter);
        boolean usesFilter = !filter.isEmpty() && slowFilters.getIfPresent(key) == null;
        BsonDocument query = usesFilter ? filter : new BsonDocument();
        try {
            return runScan(collection, scanner -> scanner.readChunk(streamId, range, query, maxDocumentCount));
        } catch (SourceException e) {
            if (usesFilter && ServiceException.hasCode(e, SourceError.SOURCE_TIMEOUT)) {
                slowFilters.put(key, true);
            }
            throw e;
        }
    }

    @Override
    public List<Finding> checkSource(CollectionFilter filter) {
        return checkSource(filter, OptionalLong.empty());
    }

    /** Also estimates how long a spool of {@code spoolBytes} lasts. */
    public List<Finding> checkSource(CollectionFilter filter, OptionalLong spoolBytes) {
        return runRead(
                scanTimeout,
                session -> new SourceChecker(this, clients, shardRounds, session).checkSource(filter, spoolBytes));
    }

    @Override
    public @Nullable Bytes readSentinel() {
        return runOnlyQuery(sentinelTimeout, session -> Optional.ofNullable(SentinelCollection.readSentinel(session)))
                .orElse(null);
    }

    @Override
    public OptionalLong bumpSentinel(
            long epoch, long minCounter, long ceiling, BsonDocument fields, BooleanSupplier acceptsConnection) {
        return sentinel.bumpSentinel(epoch, minCounter, ceiling, fields, server -> acceptsConnection.getAsBoolean());
    }

    @Override
    public boolean isSharded() {
        return clients.isSharded();
    }

    @Override
    public Optional<SourceException> findShardOutage() {
        return shardRounds.findOutage();
    }

    @Override
    public CompletableFuture<Round> startRound(RoundRequest request) {
        if (isSharded()) {
            return shardRounds
                    .startRound()
                    .handle((round, failure) -> round == null ? Round.NONE : new Round(Round.NONE.getResult(), round));
        }
        ServerAddress server = sentinel.getLastServer();
        return server == null || clients.findLastDialect() == SourceDialect.MONGODB
                ? Source.super.startRound(request)
                : checker.startRound(request, server);
    }

    @Override
    public OptionalLong bumpAfterRound(
            Round round,
            long epoch,
            long minCounter,
            long ceiling,
            BsonDocument fields,
            BooleanSupplier acceptsConnection) {
        return sentinel.bumpAfterRound(round, epoch, minCounter, ceiling, fields, acceptsConnection);
    }

    @Override
    public boolean replaceSentinel(@Nullable Bytes expected, BsonDocument replacement) {
        return sentinel.replaceSentinel(expected, replacement);
    }

    @Override
    public @Nullable Bytes readLatestSentinel() {
        return sentinel.readLatestSentinel();
    }

    @Override
    public void writeMarker(String markerId, long nonce) {
        sentinel.writeMarker(markerId, nonce);
    }

    @Override
    public boolean hasMarker(String markerId, long nonce) {
        return sentinel.hasMarker(markerId, nonce);
    }

    @Override
    public void deleteMarker(String markerId) {
        sentinel.deleteMarker(markerId);
    }

    @Override
    public Optional<String> readCollectionUuid(long epoch) {
        return sentinel.readCollectionUuid(epoch);
    }

    @Override
    public Duration getClockOffset() {
        return clients.getHealth().getClockOffset();
    }

    @Override
    public long getConnectionGeneration() {
        return clients.getConnectionGeneration();
    }

    @Override
    public List<SourceMember> listMembers() {
        return clients.listMembers();
    }

    @Override
    public boolean isReachable() {
        return clients.hasWritableServer();
    }

    @Override
    public Optional<SourceException> findLoginFailure() {
        return clients.findLoginFailure();
    }

    @Override
    public void close() {
        cursorExecutor.shutdown();
        keyExecutor.shutdown();
        clients.close();
    }

    private <T> T runScan(String collection, Function<CollectionScanner, T> scan) {
        return runRead(
                scanTimeout,
                session -> scan.apply(
                        new CollectionScanner(session, createCatalog(session), collection, scanTimeout.getTimeout())));
    }

    /** Like {@link #runRead}, for the only kind of query that uses {@code timeout}. */
    private <T> T runOnlyQuery(TimeoutLevel timeout, Function<PinnedSession, T> read) {
        T result = runRead(timeout, read);
        timeout.recordOnlyQuery(System.nanoTime());
        return result;
    }

    private <T> T runRead(TimeoutLevel timeout, Function<PinnedSession, T> read) {
        try (PinnedSession session = clients.openReadSession(timeout, server -> true)) {
            T result = read.apply(session);
            timeout.recordProgress(System.nanoTime());
            return result;
        }
    }

    private Catalog createCatalog(PinnedSession session) {
        return new Catalog(session, clients.getDialect(session));
    }

    private void scheduleCleanup(Runnable cleanup) {
        try {
            cursorExecutor.execute(cleanup);
        } catch (RejectedExecutionException e) {
            // The clients are closed, and the server expires the cursor by itself.
        }
    }
}
