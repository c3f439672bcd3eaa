package io.sentinelsync.source.mongo;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.core.CollectionNames;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonBinary;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** Reads and checks the collections of the replicated databases. It creates only the sentinel's. Not thread-safe. */
final class Catalog {
    private static final String POST_IMAGES_OPTION = "changeStreamPreAndPostImages";

    /** Only the service uses the sentinel's collection, so a wait for its lock delays no operation of the application. */
    private static final int SENTINEL_MAX_TIME_MILLIS = 500;

    /**
     * {@code mongorestore --drop} creates a collection right after its drop, and aborts if that fails. Nothing at the source shows that such
     * a tool is running, so only a wait can leave the creation to it. The drop returns once a majority has it.
     */
    private static final Duration RESTORE_CREATE_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration CREATE_POLL_INTERVAL = Duration.ofMillis(50);

    private final PinnedSession session;
    private final SourceDialect dialect;

    /** One result of listCollections. */
    record Entry(
            String name,
            String type,
            String identity,
            boolean hasPostImages,
            boolean hasCollation,
            boolean hasShardKey) {
        static Entry parse(@Nullable String otherDatabase, BsonDocument description) {
            var empty = new BsonDocument();
            BsonDocument options = description.getDocument("options", empty);
            BsonDocument info = description.getDocument("info", empty);
            BsonValue uuid = info.get("uuid");
            BsonValue locale = options.getDocument("collation", empty).get("locale");
            return new Entry(
                    CollectionNames.createName(
                            otherDatabase, description.getString("name").getValue()),
                    description.getString("type", new BsonString("collection")).getValue(),
                    uuid instanceof BsonBinary binary ? HexFormat.of().formatHex(binary.getData()) : "",
                    BsonBoolean.TRUE.equals(
                            options.getDocument(POST_IMAGES_OPTION, empty).get("enabled")),
                    locale != null && !locale.equals(new BsonString("simple")),
                    info.get("shardKey") instanceof BsonDocument shardKey && !shardKey.isEmpty());
        }

        boolean hasChangeEvents() {
            return type.equals("collection");
        }
    }

    Catalog(PinnedSession session, SourceDialect dialect) {
        this.session = session;
        this.dialect = dialect;
    }

    String getDatabase(String collection) {
        return CollectionNames.getDatabase(collection, session.getDatabase());
    }

    /** Returns {@code DATABASE.COLLECTION}. */
    String formatNamespace(String collection) {
        return getDatabase(collection) + "." + CollectionNames.getLocalName(collection);
    }

    SourceDialect getDialect() {
        return dialect;
    }

    /** Returns the collections of {@code source.database}. */
    List<Entry> listAllEntries() {
        return readEntries(null, new BsonDocument());
    }

    /** Returns the selected collections by name. A prefix selects no views or time series. */
    List<Entry> listEntries(CollectionFilter filter) {
        return Stream.concat(
                        Stream.of(listAllEntries()),
                        filter.listOtherDatabases().stream().map(this::listOtherEntries))
                .flatMap(List::stream)
                .filter(entry -> filter.matchesCollection(entry.name()))
                .filter(entry -> entry.hasChangeEvents() || filter.names().contains(entry.name()))
                .sorted(Comparator.comparing(Entry::name))
                .toList();
    }

    /** Returns the selected collections, and fails with the first required one that cannot be replicated even with post-images. */
    List<Entry> listSupportedEntries(CollectionFilter filter) {
        List<Entry> entries = listEntries(filter);
        entries.stream()
                .filter(entry -> filter.requiresCollection(entry.name()))
                .forEach(this::checkSupported);
        return entries;
    }

    /**
     * Fails while a sharded source runs dropDatabase on {@code source.database}. It drops one sharded collection at a time and the
     * sentinel's last, so a stream that acted on an earlier listing would remove its rows before SOURCE_EMPTY could hold it. After this
     * check, a listing either precedes the drop, or the sentinel is gone.
     */
    void checkNotBeingDropped() {
        if (dialect != SourceDialect.SHARDED_MONGODB) {
            return;
        }
        BsonDocument query = new BsonDocument("desc", new BsonString("DropDatabaseCoordinator"))
                .append("ns", new BsonString(session.getDatabase()));
        if (!CurrentOperations.listOperations(session, query, "{ns: 1}").isEmpty()) {
            throw new SourceException(
                    SourceError.SOURCE_UNAVAILABLE,
                    "The source is running dropDatabase on database=%s. Clients keep their last checkpoint."
                            .formatted(session.getDatabase()));
        }
    }

    Optional<Entry> findEntry(String collection) {
        return readEntries(
                        CollectionNames.findOtherDatabase(collection),
                        new BsonDocument("name", new BsonString(CollectionNames.getLocalName(collection))))
                .stream()
                .filter(entry -> entry.name().equals(collection))
                .findFirst();
    }

    void checkEntry(Entry entry) {
        checkSupported(entry);
        if (lacksPostImages(entry)) {
            throw new SourceException(
                    SourceError.POST_IMAGES_DISABLED,
                    "The collection %s stores no post-images, so its updates cannot be replicated in order."
                            .formatted(formatNamespace(entry.name())),
                    "%s, or grant the user the role dbAdmin there. Replication then continues by itself."
                            .formatted(describeManualCommand(entry)));
        }
    }

    /** Tells an operator how to enable post-images on {@code entry}. */
    String describeManualCommand(Entry entry) {
        return "in the database %s, run db.runCommand(%s)"
                .formatted(
                        getDatabase(entry.name()),
                        createPostImagesCommand("collMod", entry.name()).toJson());
    }

    private void checkSupported(Entry entry) {
        String namespace = formatNamespace(entry.name());
        if (!entry.hasChangeEvents()) {
            throw new SourceException(
                    SourceError.COLLECTION_UNSUPPORTED,
                    "%s has type=%s, for which the source emits no change events.".formatted(namespace, entry.type()),
                    "select from a regular collection in the sync rules.");
        }
        if (entry.hasShardKey()) {
            throw new SourceException(
                    SourceError.COLLECTION_UNSUPPORTED,
                    "The collection %s has a shard key, so several of its documents can have the same _id."
                            .formatted(namespace),
                    "copy its documents to a collection without a shard key, or leave it out of the sync rules.");
        }
    }

    /** Returns whether {@code entry} lacks post-images and the user's roles allow enabling them. */
    boolean canEnablePostImages(Entry entry) {
        return lacksPostImages(entry)
                && new SourcePrivileges(session)
                        .allowsAction("collMod", getDatabase(entry.name()), CollectionNames.getLocalName(entry.name()));
    }

    /** On MongoDB, creates the sentinel's collection with post-images or enables them. */
    void prepareSentinelCollection() {
        if (!dialect.isMongoDb()) {
            return;
        }
        Optional<Entry> entry = findEntry(SentinelStore.COLLECTION);
        if (entry.isEmpty() && SourceDialect.refusesRepeatedCreate(session)) {
            entry = awaitSentinelCollection(RESTORE_CREATE_TIMEOUT);
        }
        if (entry.isPresent() && entry.get().hasPostImages()) {
            return;
        }
        try {
            if (entry.isPresent()) {
                enablePostImages(entry.get(), SENTINEL_MAX_TIME_MILLIS);
            } else {
                session.runCommand(createPostImagesCommand("create", SentinelStore.COLLECTION));
            }
        } catch (SourceException e) {
            if (entry.isPresent() && ServiceException.hasCode(e, SourceError.SOURCE_ACCESS_DENIED)) {
                // The role readWrite lacks collMod, so give the operator the command.
                checkEntry(entry.get());
            }
            if (!DriverErrors.hasServerCode(e, DriverErrors.NAMESPACE_EXISTS)) {
                throw e;
            }
        }
    }

    /** Returns empty if no other client has created the sentinel's collection within {@code timeout}. */
    Optional<Entry> awaitSentinelCollection(Duration timeout) {
        Optional<Entry> entry = Optional.empty();
        for (Stopwatch wait = Stopwatch.createStarted();
                entry.isEmpty() && wait.elapsed().compareTo(timeout) < 0; ) {
            Uninterruptibles.sleepUninterruptibly(CREATE_POLL_INTERVAL);
            entry = findEntry(SentinelStore.COLLECTION);
        }
        return entry;
    }

    boolean lacksPostImages(Entry entry) {
        return dialect.isMongoDb() && entry.hasChangeEvents() && !entry.hasPostImages();
    }

    /** Returns the open transactions of a sharded source. MongoDB does not report which collections they have locked. */
    Set<Long> listOpenTransactions() {
        return CurrentOperations.listOperations(
                        session,
                        BsonDocument.parse("{'transaction.parameters.autocommit': false}"),
                        "{lsid: 1, txnNumber: '$transaction.parameters.txnNumber'}")
                .stream()
                .map(operation ->
                        ShardEvent.parse(RawBson.encodeDocument(operation)).transactionId())
                .collect(Collectors.toSet());
    }

    /** Returns whether an aggregation is running that will replace {@code entry} with {@code $out}. Without the action inprog, it returns false. */
    boolean isTargetOfRunningOut(Entry entry) {
        if (!new SourcePrivileges(session).allowsClusterAction("inprog")) {
            return false;
        }
        var database = new BsonString(getDatabase(entry.name()));
        var collection = new BsonString(CollectionNames.getLocalName(entry.name()));
        var targets = new BsonArray(List.of(
                new BsonDocument("command.pipeline.$out", collection).append("command.$db", database),
                new BsonDocument("command.pipeline.$out.coll", collection)
                        .append("command.pipeline.$out.db", database)));
        return !CurrentOperations.listOperations(session, new BsonDocument("$or", targets), "{opid: 1}")
                .isEmpty();
    }

    /** Runs collMod. The write concern is 1, because {@code maxTimeMillis} would also limit the wait for replication. */
    void enablePostImages(Entry entry, int maxTimeMillis) {
        session.runCommand(
                getDatabase(entry.name()),
                createPostImagesCommand("collMod", entry.name())
                        .append("maxTimeMS", new BsonInt32(maxTimeMillis))
                        .append("writeConcern", new BsonDocument("w", new BsonInt32(1))));
    }

    private List<Entry> listOtherEntries(String otherDatabase) {
        if (!dialect.isMongoDb()) {
            throw new SourceException(
                    SourceError.COLLECTION_UNSUPPORTED,
                    "The rules read database=%s beside source.database=%s, but Azure DocumentDB documents no change stream that orders several databases."
                            .formatted(otherDatabase, session.getDatabase()),
                    "move those collections to source.database, and remove their qualifiers.");
        }
        try {
            return readEntries(otherDatabase, new BsonDocument());
        } catch (SourceException e) {
            SourcePrivileges.throwIfOtherDatabasesDenied(e, Set.of(otherDatabase));
            throw e;
        }
    }

    private List<Entry> readEntries(@Nullable String otherDatabase, BsonDocument query) {
        var command = new BsonDocument("listCollections", new BsonInt32(1)).append("filter", query);
        return CommandCursor.readAll(session, requireNonNullElse(otherDatabase, session.getDatabase()), command)
                .stream()
                .map(description -> Entry.parse(otherDatabase, RawBson.wrapDocument(description)))
                .toList();
    }

    private static BsonDocument createPostImagesCommand(String commandName, String collection) {
        return new BsonDocument(commandName, new BsonString(CollectionNames.getLocalName(collection)))
                .append(POST_IMAGES_OPTION, new BsonDocument("enabled", BsonBoolean.TRUE));
    }
}
