package io.sentinelsync.source.mongo;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.SetMultimap;
import com.mongodb.ServerAddress;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.CatalogCheck;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.CollectionInfo;
import io.sentinelsync.source.CollectionListing;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.Round;
import io.sentinelsync.source.RoundRequest;
import io.sentinelsync.source.RoundRunner;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;

/** The reads that precede answers on Azure DocumentDB: the sentinel writer's rounds, and the checks of single streams. Thread-safe. */
final class CatalogChecker {
    /** Each of a round's two steps may take this fraction of the operation timeout, which is 100 ms by default, beyond a stall of the source. */
    private static final int DEADLINES_PER_TIMEOUT = 10;

    /** Differs from every identity that a stream has recorded. */
    private static final String UNSUPPORTED_IDENTITY = "unsupported";

    private final SourceClients clients;
    private final Executor keyExecutor;
    private final Executor listingExecutor;
    private final KeyLookup keyLookup = new KeyLookup();
    private final RoundRunner rounds = new RoundRunner();

    /** One for each stream's filter, so that the fast checks of one stream do not reset the timeout that another needs. */
    private final LoadingCache<CollectionFilter, TimeoutLevel> checkTimeouts;

    /** {@code listingExecutor} must run each task at once. */
    CatalogChecker(SourceClients clients, Executor keyExecutor, Executor listingExecutor) {
        this.clients = clients;
        this.keyExecutor = keyExecutor;
        this.listingExecutor = listingExecutor;
        checkTimeouts = CacheBuilder.newBuilder()
                .maximumSize(10_000)
                .build(CacheLoader.from(() -> new TimeoutLevel(clients.getBaseTimeout(), 0)));
    }

    /** See {@link io.sentinelsync.source.Source#checkCatalog}. */
    CatalogCheck checkCatalog(CollectionFilter filter, Map<String, DocumentKey> keys) {
        TimeoutLevel timeout = checkTimeouts.getUnchecked(filter);
        try (PinnedSession session = clients.openReadSession(timeout, server -> true)) {
            Bytes sentinel = SentinelCollection.readSentinel(session);
            ServerAddress server = requireNonNull(session.getServer());
            Supplier<PinnedSession> sessions = () -> clients.openBoundSession(server, timeout);
            Set<String> collectionsWithoutKey = findCollectionsWithoutKey(session, sessions, timeout, keys);
            SourceDialect dialect = clients.getDialect(session);
            CompletableFuture<Boolean> shardCheck = dialect == SourceDialect.DOCUMENTDB
                    ? checkShards(sessions)
                    : CompletableFuture.completedFuture(true);
            List<CollectionInfo> collections = new Catalog(session, dialect)
                    .listSupportedEntries(filter).stream()
                            .map(entry -> new CollectionInfo(entry.name(), entry.identity()))
                            .toList();
            QueryFutures.awaitResult(shardCheck);
            timeout.recordOnlyQuery(System.nanoTime());
            return new CatalogCheck(
                    new CollectionListing(sentinel, collections, dialect == SourceDialect.DOCUMENTDB, null),
                    collectionsWithoutKey);
        }
    }

    /** Sends the first query on the calling thread, so that most checks do not queue behind another stream's slow queries. */
    private Set<String> findCollectionsWithoutKey(
            PinnedSession session,
            Supplier<PinnedSession> sessions,
            TimeoutLevel timeout,
            Map<String, DocumentKey> keys) {
        List<Function<PinnedSession, SetMultimap<String, DocumentKey>>> queries = new ArrayList<>();
        for (var entries : Iterables.partition(keys.entrySet(), keyLookup.getMaxCollectionsPerQuery())) {
            queries.add(own -> keyLookup.findKeys(own, timeout.getTimeout(), ImmutableSetMultimap.copyOf(entries)));
        }
        List<CompletableFuture<SetMultimap<String, DocumentKey>>> replies = new ArrayList<>();
        try {
            queries.stream().skip(1).forEach(query -> replies.add(startRead(keyExecutor, sessions, query)));
            if (!queries.isEmpty()) {
                replies.add(CompletableFuture.completedFuture(queries.get(0).apply(session)));
            }
            Set<String> collections = new HashSet<>(keys.keySet());
            for (CompletableFuture<SetMultimap<String, DocumentKey>> reply : replies) {
                SetMultimap<String, DocumentKey> found = QueryFutures.awaitResult(reply);
                collections.removeIf(collection -> found.containsEntry(collection, keys.get(collection)));
            }
            return collections;
        } finally {
            replies.forEach(reply -> reply.cancel(false));
        }
    }

    /** Reads from {@code server} through the client that writes the bumps. */
    CompletableFuture<Round> startRound(RoundRequest request, ServerAddress server) {
        var reads = new RoundReads(request, server);
        return rounds.startRound(request, reads, reads.connection);
    }

    private CompletableFuture<Boolean> checkShards(Supplier<PinnedSession> sessions) {
        return startRead(listingExecutor, sessions, session -> {
            clients.getShardCounter().recheckSingleShard(session);
            return true;
        });
    }

    private static <T> CompletableFuture<T> startRead(
            Executor executor, Supplier<PinnedSession> sessions, Function<PinnedSession, T> read) {
        try {
            return CompletableFuture.supplyAsync(
                    () -> {
                        try (PinnedSession session = sessions.get()) {
                            return read.apply(session);
                        }
                    },
                    executor);
        } catch (RejectedExecutionException e) {
            return CompletableFuture.failedFuture(DriverErrors.createClosedError(e));
        }
    }

    private final class RoundReads implements RoundRunner.Reads {
        private final RoundRequest request;
        private final Supplier<PinnedSession> sessions;
        private final ServerAddress server;
        private final WriteConnection connection;
        private final RoundDeadline deadline;
        private int keyQueryCount;

        RoundReads(RoundRequest request, ServerAddress server) {
            this.request = request;
            this.server = server;
            sessions = () -> clients.openBoundWriteSession(server);
            connection = clients.describeWriteConnection(server);
            Duration timeout = clients.getBaseTimeout();
            // The probe uses another client, because a new socket of the writes' client would invalidate the round.
            deadline = new RoundDeadline(
                    CompletableFuture.delayedExecutor(
                            timeout.toNanos() / DEADLINES_PER_TIMEOUT / 2, NANOSECONDS, Runnable::run),
                    () -> startRead(
                            listingExecutor,
                            () -> clients.openBoundSession(server, timeout),
                            session -> Optional.ofNullable(SentinelCollection.readSentinel(session))));
        }

        @Override
        public int getMaxCollectionsPerQuery() {
            return keyLookup.getMaxCollectionsPerQuery();
        }

        /** The first queries do not queue behind the slow ones of other rounds and checks. */
        @Override
        public CompletableFuture<SetMultimap<String, DocumentKey>> findKeys(SetMultimap<String, DocumentKey> keys) {
            Executor executor = keyQueryCount++ < RoundRunner.PARALLEL_QUERY_COUNT ? listingExecutor : keyExecutor;
            return startRead(
                    executor, sessions, session -> keyLookup.findKeys(session, clients.getBaseTimeout(), keys));
        }

        @Override
        public CompletableFuture<Map<String, String>> listCollections() {
            return startRead(listingExecutor, sessions, this::readIdentities)
                    .thenCombine(checkShards(sessions), (identities, isSingleShard) -> {
                        if (!connection.equals(clients.describeWriteConnection(server))) {
                            throw new SourceException(
                                    SourceError.SOURCE_UNAVAILABLE,
                                    "A round has opened a socket, which can lead to another server.");
                        }
                        return identities;
                    });
        }

        @Override
        public <T> CompletableFuture<T> applyDeadline(CompletableFuture<T> wait) {
            return deadline.applyTo(wait);
        }

        /** A prefix selects no view, so the result has only those views that a stream names. */
        private Map<String, String> readIdentities(PinnedSession session) {
            Map<String, String> identities = new HashMap<>();
            for (Catalog.Entry entry : new Catalog(session, SourceDialect.DOCUMENTDB).listAllEntries()) {
                if (entry.hasChangeEvents()) {
                    identities.put(entry.name(), entry.hasShardKey() ? UNSUPPORTED_IDENTITY : entry.identity());
                } else if (request.awaited().stream()
                        .anyMatch(expectation -> expectation.getFilter().names().contains(entry.name()))) {
                    identities.put(entry.name(), UNSUPPORTED_IDENTITY);
                }
            }
            return identities;
        }
    }
}
