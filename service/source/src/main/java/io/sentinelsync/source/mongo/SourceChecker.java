package io.sentinelsync.source.mongo;

import com.mongodb.ReadPreference;
import io.sentinelsync.core.CollectionNames;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.source.Chunk;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.Finding;
import io.sentinelsync.source.Finding.Severity;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.Source;
import io.sentinelsync.source.SourceException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonString;

/** Checks the requirements on the source by running the commands that replication needs. */
final class SourceChecker {
    static final StreamId CHECK_STREAM = new StreamId(0);
    private static final int SAMPLE_DOCUMENT_COUNT = 100;

    /** A healthy commit takes a few majority writes. */
    private static final int STUCK_COMMIT_SECONDS = 10;

    private static final BsonDocument STUCK_COMMITS_COMMAND =
            BsonDocument.parse("""
            {aggregate: 1, cursor: {}, pipeline: [
              {$currentOp: {allUsers: true, idleSessions: true}},
              {$match: {'transaction.timePreparedMicros': {$gt: %d}}},
              {$group: {_id: '$shard'}}, {$sort: {_id: 1}}]}
            """.formatted(STUCK_COMMIT_SECONDS * 1_000_000));

    private final Source source;
    private final SourceClients clients;
    private final ShardRounds rounds;
    private final PinnedSession session;
    private final List<Finding> findings = new ArrayList<>();

    SourceChecker(Source source, SourceClients clients, ShardRounds rounds, PinnedSession session) {
        this.rounds = rounds;
        this.source = source;
        this.clients = clients;
        this.session = session;
    }

    List<Finding> checkSource(CollectionFilter filter, OptionalLong spoolBytes) {
        runCheck("topology", () -> {
            SourceDialect dialect = clients.detectDialect(session);
            checkTopology(dialect);
            checkReadPreference();
            var catalog = new Catalog(session, dialect);
            runCheck("permissions", () -> {
                // The listing needs the config server and a source shard, but its failure would name neither.
                boolean isSharded = dialect == SourceDialect.SHARDED_MONGODB;
                boolean canRunRound = !isSharded || checkSourceShards();
                List<Catalog.Entry> entries = catalog.listEntries(filter);
                checkCollections(catalog, entries, filter);
                if (!canRunRound) {
                    return;
                }
                if (isSharded) {
                    checkShardReadPreference();
                    runCheck("transactions", this::checkPreparedTransactions);
                }
                checkPermissions(entries, filter);
                var retention = new RetentionChecker(
                        session, dialect, filter.listOtherDatabases(), isSharded ? rounds::runRound : () -> {});
                findings.addAll(retention.checkRetention(filter, spoolBytes));
                findings.add(retention.checkShardCount(
                        filter,
                        () -> entries.stream()
                                .filter(Catalog.Entry::hasChangeEvents)
                                .mapToLong(this::estimateBytes)
                                .sum()));
            });
        });
        return List.copyOf(findings);
    }

    /** Extrapolates from the first documents. */
    private long estimateBytes(Catalog.Entry entry) {
        Chunk sample =
                source.readChunk(CHECK_STREAM, entry.name(), KeyRange.ALL, new BsonDocument(), SAMPLE_DOCUMENT_COUNT);
        return sample.remainingRange() == null
                ? sample.countBytes()
                : sample.countBytes()
                        / Math.max(1, sample.documents().size())
                        * source.estimateDocumentCount(entry.name());
    }

    private void checkTopology(SourceDialect dialect) {
        if (dialect == SourceDialect.MONGODB) {
            addSuccess("topology", "The source is a MongoDB replica set.");
        } else if (dialect == SourceDialect.SHARDED_MONGODB) {
            addSuccess("topology", "The source is a sharded MongoDB.");
            findings.add(new Finding(
                    "commit-order",
                    Severity.WARNING,
                    "Mongos does not report coordinateCommitReturnImmediatelyAfterPersistingDecision. If it is true, an answer can lack an acknowledged transaction.",
                    "on each member of each source shard, check with getParameter that it has its default, false."));
        } else if (clients.getShardCounter().countShards(session).isPresent()) {
            addSuccess("topology", "The source is a DocumentDB cluster with one shard.");
        } else {
            findings.add(new Finding(
                    "topology",
                    Severity.WARNING,
                    "The source is a DocumentDB cluster that does not report its shard count, and source.assume_single_shard is set.",
                    "never add a shard to the cluster; the service would not detect it."));
        }
    }

    /** Returns whether the user can run a round. The remaining checks need one. */
    private boolean checkSourceShards() {
        int findingCount = findings.size();
        findings.addAll(new SourcePrivileges(session).checkShardedPrivileges());
        if (findings.size() == findingCount) {
            try {
                rounds.runProbe();
            } catch (SourceException e) {
                findings.add(e.toFinding("source-shards"));
            }
        }
        return findings.size() == findingCount;
    }

    private void checkPreparedTransactions() {
        List<String> shardNames =
                CommandCursor.readAll(session, PinnedSession.ADMIN_DATABASE, STUCK_COMMITS_COMMAND).stream()
                        .map(shard ->
                                RawBson.wrapDocument(shard).getString("_id").getValue())
                        .toList();
        if (!shardNames.isEmpty()) {
            findings.add(
                    new Finding(
                            "transactions",
                            Severity.ERROR,
                            "The source shards %s have had a prepared transaction for over %d s. Every checkpoint waits for one that another shard has committed."
                                    .formatted(shardNames, STUCK_COMMIT_SECONDS),
                            "its coordinator may be waiting for a former primary that does not answer. Stop or restart that host."));
        }
    }

    /** Selects a server as a reader does. */
    private void checkReadPreference() {
        CursorHistory history = CursorHistory.create(clients.getBaseTimeout(), clients.getHealth());
        var request = new MemberSelector.Request(clients.getReadPreference(), 0, CollectionFilter.NONE, false);
        history.selector().beginCursor(request, null, System.nanoTime());
        try (PinnedSession reader = clients.openCursorSession(history.timeout(), history.selector())) {
            reader.runCommand(BsonDocument.parse("{ping: 1}"));
        } catch (SourceException e) {
            findings.add(e.toFinding("read-preference"));
        }
    }

    /** A mongos accepts any read preference until a change stream needs such a member of each source shard. */
    private void checkShardReadPreference() {
        ReadPreference preference = clients.getShardReadPreference();
        BsonDocument aggregate = ChangeStreamCommands.createAggregate(
                SourceDialect.SHARDED_MONGODB,
                session.getDatabase(),
                CHECK_STREAM.getOnlyShard(),
                CollectionFilter.NONE,
                null);
        try (PinnedSession reader =
                clients.openReadSession(new TimeoutLevel(ShardRounds.PROBE_TIMEOUT, 0), server -> true)) {
            reader.setAggregatePreference(preference);
            new CommandCursor(reader, PinnedSession.ADMIN_DATABASE, aggregate).close();
        } catch (SourceException e) {
            findings.add(e.toFinding(
                    "read-preference",
                    "give each source shard a member that satisfies readPreference=%s, or change it in the source URI."
                            .formatted(preference.toDocument().toJson())));
        }
    }

    private void checkCollections(Catalog catalog, List<Catalog.Entry> entries, CollectionFilter filter) {
        int findingCount = findings.size();
        for (Catalog.Entry entry : entries) {
            if (catalog.canEnablePostImages(entry)) {
                addSuccess(
                        "post-images",
                        "Replication will enable post-images on %s.".formatted(catalog.formatNamespace(entry.name())));
            } else {
                runCheck(
                        entry.hasChangeEvents() && !entry.hasShardKey() ? "post-images" : "collections",
                        () -> catalog.checkEntry(entry));
            }
        }
        if (findings.size() == findingCount) {
            addSuccess("post-images", "All %d selected collections have post-images.".formatted(entries.size()));
        }
        entries.stream()
                .filter(Catalog.Entry::hasCollation)
                .forEach(entry -> checkCollatedKeys(catalog.getDatabase(entry.name()), entry));
        for (String name : filter.names()) {
            if (entries.stream().noneMatch(entry -> entry.name().equals(name))) {
                findings.add(new Finding(
                        "collections",
                        Severity.WARNING,
                        "The collection %s does not exist.".formatted(catalog.formatNamespace(name)),
                        "check its spelling in the sync rules. It is replicated once the application creates it."));
            }
        }
    }

    /** Warns about text keys unless an index has them in the order of a scan. */
    private void checkCollatedKeys(String database, Catalog.Entry entry) {
        var name = new BsonString(CollectionNames.getLocalName(entry.name()));
        BsonDocument find = new BsonDocument("find", name);
        find.putAll(BsonDocument.parse("{filter: {$or: [{_id: {$gte: ''}}, {_id: {$gte: {}}}]}, limit: 1}"));
        boolean hasIndex = CommandCursor.readAll(session, database, new BsonDocument("listIndexes", name)).stream()
                .map(RawBson::wrapDocument)
                .anyMatch(index -> index.getDocument("key").getFirstKey().equals("_id")
                        && !index.containsKey("collation")
                        && !index.containsKey("clustered"));
        if (!hasIndex && !CommandCursor.readAll(session, database, find).isEmpty()) {
            findings.add(new Finding(
                    "collections",
                    Severity.WARNING,
                    "The collection %s has a default collation, so each page of a snapshot reads the whole collection if its _id values contain text."
                            .formatted(entry.name()),
                    "on that collection, run createIndex({_id: 1, _unused: 1}, {collation: {locale: 'simple'}})."));
        }
    }

    private void checkPermissions(List<Catalog.Entry> entries, CollectionFilter filter) {
        for (Catalog.Entry entry : entries) {
            runCheck(
                    "collections",
                    () -> source.readChunk(CHECK_STREAM, entry.name(), KeyRange.ALL, new BsonDocument(), 1));
        }
        source.openCursor(
                        CHECK_STREAM.getOnlyShard(),
                        CollectionFilter.ofOtherDatabases(filter.listOtherDatabases()),
                        null)
                .close();
        // The counter range is empty, so this bump is authorized but matches nothing.
        source.bumpSentinel(0, 0, 0, new BsonDocument("nonce", new BsonInt64(0)));
        addSuccess("permissions", "The user can list collections, open a change stream and write the sentinel.");
    }

    private void runCheck(String check, Runnable commands) {
        try {
            commands.run();
        } catch (SourceException e) {
            findings.add(
                    e.getKind() == SourceException.Kind.MISCONFIGURED
                            ? e.toFinding(check)
                            : e.toFinding(
                                    "connection",
                                    "check that the source is running, and the hosts and TLS options of the source URI."));
        } catch (RuntimeException e) {
            findings.add(Finding.fromFailure(check, e));
        }
    }

    private void addSuccess(String check, String message) {
        findings.add(new Finding(check, Severity.OK, message, ""));
    }
}
