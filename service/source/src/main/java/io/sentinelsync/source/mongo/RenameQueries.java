package io.sentinelsync.source.mongo;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimap;
import com.mongodb.ServerAddress;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.DocumentKey;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Answers the questions of a {@link RenameDetector}, preferably on the {@code server} of its cursor. */
record RenameQueries(
        SourceClients clients,
        TimeoutLevel timeout,
        @Nullable ServerAddress server,
        ExecutorService executor) implements RenameDetector.Database {
    private static final int MAX_QUERIED_KEY_COUNT = 1000;

    @Override
    public Map<String, String> listIdentities() {
        return runQuery(session -> createCatalog(session).listEntries(RenameDetector.ALL_COLLECTIONS).stream()
                .collect(Collectors.toMap(Catalog.Entry::name, Catalog.Entry::identity)));
    }

    @Override
    public Multimap<Bytes, String> findDocuments(Set<String> collections, Set<Bytes> documents) {
        return queryCollections(collections, documents, CollectionScanner::findDocuments);
    }

    @Override
    public Multimap<DocumentKey, String> findMissingKeys(Set<String> collections, Set<DocumentKey> keys) {
        return queryCollections(collections, keys, CollectionScanner::findMissingKeys);
    }

    /** Returns the collections for which {@code selector} returns each of {@code values}. */
    private <T> Multimap<T, String> queryCollections(
            Set<String> collections, Set<T> values, BiFunction<CollectionScanner, List<T>, List<T>> selector) {
        Multimap<T, String> found = HashMultimap.create();
        for (List<T> page : Iterables.partition(values, MAX_QUERIED_KEY_COUNT)) {
            Map<String, Future<List<T>>> queries = new TreeMap<>();
            try {
                collections.forEach(collection -> queries.put(
                        collection,
                        executor.submit(() -> queryCollection(collection, scanner -> selector.apply(scanner, page)))));
                queries.forEach((collection, query) ->
                        QueryFutures.awaitResult(query).forEach(value -> found.put(value, collection)));
            } catch (RejectedExecutionException e) {
                throw DriverErrors.createClosedError(e);
            } finally {
                queries.values().forEach(query -> query.cancel(false));
            }
        }
        return found;
    }

    private <T> T queryCollection(String collection, Function<CollectionScanner, T> query) {
        return runQuery(session ->
                query.apply(new CollectionScanner(session, createCatalog(session), collection, timeout.getTimeout())));
    }

    private <T> T runQuery(Function<PinnedSession, T> query) {
        try (PinnedSession session = clients.openReadSession(timeout, candidate -> candidate.equals(server))) {
            return query.apply(session);
        }
    }

    private static Catalog createCatalog(PinnedSession session) {
        return new Catalog(session, SourceDialect.DOCUMENTDB);
    }
}
