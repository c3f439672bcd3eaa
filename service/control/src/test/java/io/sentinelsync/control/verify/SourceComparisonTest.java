package io.sentinelsync.control.verify;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.protocol.DocumentEvaluator;
import io.sentinelsync.rocksdb.RocksResources;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.rules.compiler.RulesCompiler;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.source.Chunk;
import io.sentinelsync.source.CollectionInfo;
import io.sentinelsync.source.CollectionListing;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.Source;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.RulesRevisions;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import io.sentinelsync.stream.feed.Feeds;
import io.sentinelsync.stream.feed.PartitionFeed;
import io.sentinelsync.stream.feed.PartitionListener;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourceComparisonTest {
    private static final StreamRecord STREAM = new StreamRecord(new StreamId(1), "rules", 1, "", false);
    private static final SyncRules RULES = RulesCompiler.compileRules("""
            config:
              edition: 3
            streams:
              jobs:
                auto_subscribe: true
                query: SELECT _id AS id, note FROM jobs
            """, "rules.yaml", "app");

    private final Deque<Chunk> chunks = new ArrayDeque<>();
    private final List<Operation> pendingOperations = new ArrayList<>();
    private PartitionListener listener;
    private long counter = 10;
    private String identity = "first";
    private RulesRevisions revisions = RulesRevisions.INITIAL;

    @Test
    void namesMissingStaleAndSurplusRowsButNotRowsThatChangedOrCameFromALaggingServer(@TempDir Path directory)
            throws InterruptedException {
        chunks.add(createChunk(9, "equal=old"));
        chunks.add(createChunk(100, "equal=1", "stale=2", "missing=1", "racing=2"));
        List<String> differences = new ArrayList<>();
        try (var resources = new RocksResources(16 << 20);
                var matcher = new RowMatcher(new DiskRowRecords(resources, directory.resolve("matcher")));
                var comparison = new SourceComparison(createSource(), createFeeds(), STREAM, matcher);
                var workers = new VerificationWorkers()) {
            var verification = new SourceVerification(createSource(), STREAM.id(), RULES, matcher, comparison, workers);
            verification.scanSource(documentCount -> {});
            createPuts("equal=1", "stale=1", "surplus=1", "racing=1")
                    .forEach(put -> matcher.addStoredRow(
                            put.bucket(), put.rowKey(), put.data().computeHash()));
            // The source scan saw this write, but it reaches the log only after both scans.
            pendingOperations.addAll(createPuts("racing=2"));

            assertThat(verification.reportDifferences(differences::add)).isEqualTo(1);
        }
        assertThat(differences)
                .satisfiesExactlyInAnyOrder(
                        text -> assertThat(text)
                                .startsWith("collection=jobs document={\"_id\": \"stale\"}")
                                .endsWith("is stored with other data"),
                        text -> assertThat(text)
                                .startsWith("collection=jobs document={\"_id\": \"missing\"}")
                                .endsWith("is not stored"),
                        text -> assertThat(text)
                                .startsWith("table=jobs id=surplus")
                                .endsWith("no source document yields it"));
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void reportsNoDifferenceIfRulesChangeDuringScan(@TempDir Path directory) throws InterruptedException {
        chunks.add(createChunk(100, "filtered=1"));
        List<String> differences = new ArrayList<>();
        try (var resources = new RocksResources(16 << 20);
                var matcher = new RowMatcher(new DiskRowRecords(resources, directory.resolve("matcher")));
                var comparison = new SourceComparison(createSource(), createFeeds(), STREAM, matcher);
                var workers = new VerificationWorkers()) {
            var verification = new SourceVerification(createSource(), STREAM.id(), RULES, matcher, comparison, workers);
            verification.scanSource(documentCount -> revisions = new RulesRevisions(1, 1));

            assertThatThrownBy(() -> verification.reportDifferences(differences::add))
                    .hasMessageContaining("changed in place");
        }
        assertThat(differences).isEmpty();
    }

    @Test
    void stopsBeforeRowsCanReachDiskReserve(@TempDir Path directory) {
        try (var resources = new RocksResources(16 << 20);
                var matcher =
                        new RowMatcher(new DiskRowRecords(resources, directory.resolve("matcher"), () -> 3 << 20))) {
            Bytes rowKey = Bytes.wrap(new byte[1 << 20]);
            matcher.addStoredRow("first", rowKey, 0);
            matcher.addStoredRow("second", rowKey, 0);

            assertThatThrownBy(() -> matcher.addStoredRow("third", rowKey, 0)).hasMessageContaining("disk reserve");
        }
    }

    @Test
    void reportsNoDifferenceIfCollectionIsReloadedDuringScan(@TempDir Path directory) throws InterruptedException {
        Runnable startReload =
                () -> listener.onBatch(new FeedEntry(createHead(StreamState.RESNAPSHOTTING), List.of(), List.of()))
                        .join();

        assertThat(compareWithEmptyScan(directory, startReload)).isEmpty();
    }

    /** A cursor misses a document that an update of its shard key moves to a part that was already read. Any later read finds it. */
    @Test
    void reportsNoDifferenceForDocumentThatMovesBetweenSourceShards(@TempDir Path directory)
            throws InterruptedException {
        assertThat(compareWithEmptyScan(directory, () -> {})).isEmpty();
    }

    /** The second read lacks the document "reloaded", as a large reload would exceed the rows that are read again. */
    @Test
    void scansCollectionAgainIfItWasReplacedDuringItsScan(@TempDir Path directory) throws InterruptedException {
        chunks.add(createChunk(100, "transient=1"));
        chunks.add(createChunk(100, "reloaded=1"));
        List<String> differences = new ArrayList<>();
        var documentCount = new AtomicInteger();
        try (var resources = new RocksResources(16 << 20);
                var matcher = new RowMatcher(new DiskRowRecords(resources, directory.resolve("matcher")));
                var comparison = new SourceComparison(createSource(), createFeeds(), STREAM, matcher);
                var workers = new VerificationWorkers()) {
            var verification = new SourceVerification(createSource(), STREAM.id(), RULES, matcher, comparison, workers);
            verification.scanSource(count -> {
                documentCount.addAndGet(count);
                identity = "second";
            });
            createPuts("reloaded=1")
                    .forEach(put -> matcher.addStoredRow(
                            put.bucket(), put.rowKey(), put.data().computeHash()));

            verification.reportDifferences(differences::add);
        }
        assertThat(differences).isEmpty();
        assertThat(documentCount).hasValue(1);
    }

    /**
     * Each read of the sentinel is followed by two bumps and a checkpoint with the pending operations. A snapshot's scan omits
     * the document "missing".
     */
    private Source createSource() {
        return Reflection.newProxy(Source.class, (proxy, method, arguments) -> switch (method.getName()) {
            case "readSentinel" -> {
                counter += 2;
                listener.onBatch(new FeedEntry(createHead(), List.copyOf(pendingOperations), List.of()));
                yield encodeSentinel(counter - 2);
            }
            case "listCollections" ->
                new CollectionListing(
                        encodeSentinel(counter), List.of(new CollectionInfo("jobs", identity)), false, null);
            case "readChunk" -> createChunk(100, "equal=1", "stale=2", "racing=2");
            case "splitKeyRanges" -> List.of(KeyRange.ALL);
            case "findMissingKeys" ->
                ((List<?>) arguments[1])
                        .stream()
                                .filter(DocumentKey.fromBsonValue(new BsonString("transient"))::equals)
                                .toList();
            case "visitDocuments" -> visitChunk(chunks.remove(), arguments);
            default -> throw new UnsupportedOperationException(method.getName());
        });
    }

    @SuppressWarnings("unchecked")
    private static boolean visitChunk(Chunk chunk, Object[] arguments) {
        boolean isAccepted = ((Predicate<Bytes>) arguments[2]).test(chunk.sentinel());
        if (isAccepted) {
            ((Consumer<List<Chunk.ScannedDocument>>) arguments[3]).accept(chunk.documents());
        }
        return isAccepted;
    }

    private Feeds createFeeds() {
        return Reflection.newProxy(Feeds.class, (proxy, method, arguments) -> switch (method.getName()) {
            case "readLatestHead" -> CompletableFuture.completedFuture(createHead());
            case "subscribePartitions" -> {
                listener = (PartitionListener) arguments[3];
                yield (PartitionFeed) () -> {};
            }
            default -> throw new UnsupportedOperationException(method.getName());
        });
    }

    private StreamHead createHead() {
        return createHead(StreamState.STREAMING);
    }

    private StreamHead createHead(StreamState state) {
        return new StreamHead(new LogPosition(counter, 0), 0, counter << 16, counter, state, revisions);
    }

    /** Compares the stored row {@code equal=1} with a scan that omits its document. The comparison may end early. */
    private List<String> compareWithEmptyScan(Path directory, Runnable duringScan) throws InterruptedException {
        chunks.add(createChunk(100));
        List<String> differences = new ArrayList<>();
        try (var resources = new RocksResources(16 << 20);
                var matcher = new RowMatcher(new DiskRowRecords(resources, directory.resolve("matcher")));
                var comparison = new SourceComparison(createSource(), createFeeds(), STREAM, matcher);
                var workers = new VerificationWorkers()) {
            var verification = new SourceVerification(createSource(), STREAM.id(), RULES, matcher, comparison, workers);
            verification.scanSource(documentCount -> duringScan.run());
            createPuts("equal=1")
                    .forEach(put -> matcher.addStoredRow(
                            put.bucket(), put.rowKey(), put.data().computeHash()));
            verification.reportDifferences(differences::add);
        } catch (ServiceException e) {
            checkState(ServiceException.hasCode(e, VerificationError.VERIFICATION_NOT_POSSIBLE), e);
        }
        return differences;
    }

    private static List<Operation> createPuts(String... documents) {
        var evaluator = new DocumentEvaluator(RULES::evaluateDocument, null, null);
        return createChunk(1, documents).documents().stream()
                .map(scanned -> evaluator.evaluateDocument("jobs", scanned.key(), scanned.document()))
                .flatMap(document -> document.rows().stream())
                .map(row -> new Operation(row.bucket(), 1, Operation.Kind.PUT, 0, row.rowKey(), row.data()))
                .toList();
    }

    /** Each of {@code documents} is written {@code id=note}. */
    private static Chunk createChunk(long sentinelCounter, String... documents) {
        List<Chunk.ScannedDocument> scanned = new ArrayList<>();
        for (String document : documents) {
            var id = new BsonString(document.substring(0, document.indexOf('=')));
            scanned.add(new Chunk.ScannedDocument(
                    DocumentKey.fromBsonValue(id),
                    RawBson.encodeDocument(new BsonDocument("_id", id).append("note", new BsonString(document)))));
        }
        return new Chunk(encodeSentinel(sentinelCounter), scanned, KeyRange.ALL, null);
    }

    private static Bytes encodeSentinel(long sentinelCounter) {
        return new SentinelDocument(1, sentinelCounter, 1, List.of(), List.of()).toBytes();
    }
}
