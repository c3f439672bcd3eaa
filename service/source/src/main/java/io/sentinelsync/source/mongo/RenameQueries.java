package io.sentinelsync.source.mongo;

import com.mongodb.ServerAddress;
import io.sentinelsync.core.Bytes;
import java.util.Collection;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Answers the questions of a {@link RenameDetector}, preferably on the {@code server} of its cursor. */
record RenameQueries(
        SourceClients clients,
        TimeoutLevel timeout,
        @Nullable ServerAddress server) implements RenameDetector.Database {
    @Override
    public Map<String, String> listIdentities() {
        return runQuery(session -> createCatalog(session).listEntries(RenameDetector.ALL_COLLECTIONS).stream()
                .collect(Collectors.toMap(Catalog.Entry::name, Catalog.Entry::identity)));
    }

    @Override
    public boolean containsAnyDocument(String collection, Collection<Bytes> documents) {
        return runQuery(
                session -> new CollectionScanner(session, createCatalog(session), collection, timeout.getTimeout())
                        .containsAnyDocument(documents));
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
