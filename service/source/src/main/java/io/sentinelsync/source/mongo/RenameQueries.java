package io.sentinelsync.source.mongo;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimap;
import com.mongodb.ServerAddress;
import io.sentinelsync.core.Bytes;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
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
        Multimap<Bytes, String> found = HashMultimap.create();
        for (List<Bytes> page : Iterables.partition(documents, MAX_QUERIED_KEY_COUNT)) {
            Map<String, Future<List<Bytes>>> queries = new TreeMap<>();
            try {
                collections.forEach(collection ->
                        queries.put(collection, executor.submit(() -> queryCollection(collection, page))));
                queries.forEach((collection, query) ->
                        QueryFutures.awaitResult(query).forEach(document -> found.put(document, collection)));
            } catch (RejectedExecutionException e) {
                throw DriverErrors.createClosedError(e);
            } finally {
                queries.values().forEach(query -> query.cancel(false));
            }
        }
        return found;
    }

    private List<Bytes> queryCollection(String collection, List<Bytes> documents) {
        return runQuery(
                session -> new CollectionScanner(session, createCatalog(session), collection, timeout.getTimeout())
                        .findDocuments(documents));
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
