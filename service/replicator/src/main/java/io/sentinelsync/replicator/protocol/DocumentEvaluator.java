package io.sentinelsync.replicator.protocol;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.base.Ascii;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.core.Buckets;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.raft.ReplicatedLog;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexRecords;
import io.sentinelsync.replicator.index.Row;
import io.sentinelsync.rules.BucketRow;
import io.sentinelsync.rules.DocumentRejectedException;
import io.sentinelsync.rules.runtime.CompiledRules;
import io.sentinelsync.sentinel.ParsedSentinel;
import io.sentinelsync.sentinel.SentinelClassifier;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.SentinelVerdict;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.stream.RowKey;
import io.sentinelsync.stream.compression.RowCompressor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns events and chunks into the protocol's input. Thread-safe. No result references a reply of the source. */
public final class DocumentEvaluator {
    /** Reserves capacity for a full batch of other documents in the same log entry. */
    private static final long MAX_LOGGED_BYTES = ReplicatedLog.MAX_ENTRY_BYTES - 2L * ResourceLimits.MAX_ENTRY_BYTES;

    /** Feeds repeat a row for each of its buckets, and must fit in one RPC message. */
    private static final long MAX_EXPANDED_BYTES = 128 << 20;

    private static final int MAX_CAUSE_LENGTH = 500;
    private static final Hasher64 HASHER = Hashing.xxh3_64();

    /** The part of the sync rules that the replicator uses; see {@link SyncRules#evaluateDocument}. */
    public interface RowRules {
        List<BucketRow> evaluateDocument(String collection, Bytes bson);
    }

    /** Returns the form of a row that is logged and stored; see {@link RowCompressor#compressRow}. */
    public interface RowCompression {
        RowCompression NONE = (bucket, table, plain) -> plain;

        Bytes compressRow(String bucket, String table, Bytes plain);
    }

    /** {@code additions} evaluates the queries of the prefixes that only the staged rules have. */
    private record Staging(RevisionLayout layout, RowRules additions) {}

    private final RowRules rules;
    private final @Nullable Staging staging;
    private final RowCompression compression;

    /** The stream shard whose rows {@link #evaluateEvents} returns, or null for all rows. */
    private final @Nullable ShardId shardId;

    private final Supplier<SentinelEpoch> localEpoch;
    private final Function<ParsedSentinel, SentinelEpoch> latestEpoch;

    /** {@code localEpoch} can be stale; {@code latestEpoch} is linearizable and is called only when that matters. */
    public DocumentEvaluator(RowRules rules, Supplier<SentinelEpoch> localEpoch, Supplier<SentinelEpoch> latestEpoch) {
        this(rules, null, RowCompression.NONE, null, localEpoch, event -> latestEpoch.get());
    }

    private DocumentEvaluator(
            RowRules rules,
            @Nullable Staging staging,
            RowCompression compression,
            @Nullable ShardId shardId,
            Supplier<SentinelEpoch> localEpoch,
            Function<ParsedSentinel, SentinelEpoch> latestEpoch) {
        this.rules = rules;
        this.staging = staging;
        this.compression = compression;
        this.shardId = shardId;
        this.localEpoch = localEpoch;
        this.latestEpoch = latestEpoch;
    }

    /** Returns an evaluator of the rows that {@code streamRules} serves and stages. */
    public static DocumentEvaluator createForRevision(
            StreamRecord stream,
            StreamRules streamRules,
            String database,
            Supplier<SentinelEpoch> localEpoch,
            Supplier<SentinelEpoch> latestEpoch) {
        var evaluator = new DocumentEvaluator(
                stream.compileRules(streamRules, database)::evaluateDocument, localEpoch, latestEpoch);
        return stream.findStagedChange(streamRules, database)
                .map(change -> evaluator.withStaging(
                        RevisionLayout.fromRules(stream, streamRules, database),
                        new CompiledRules(change.getAdditions(), List.of())::evaluateDocument))
                .orElse(evaluator);
    }

    /** Returns an evaluator that appends the rows of {@code additions}, whose failures leave the served rows as they are. */
    public DocumentEvaluator withStaging(RevisionLayout layout, RowRules additions) {
        return new DocumentEvaluator(
                rules, new Staging(layout, additions), compression, shardId, localEpoch, latestEpoch);
    }

    public DocumentEvaluator withCompression(RowCompression rowCompression) {
        return new DocumentEvaluator(rules, staging, rowCompression, shardId, localEpoch, latestEpoch);
    }

    /** Returns an evaluator whose events have only the rows of {@code eventShardId}. {@link #evaluateDocument} still returns all. */
    public DocumentEvaluator withShard(ShardId eventShardId) {
        return new DocumentEvaluator(
                rules,
                staging,
                compression,
                eventShardId.getCount() == 1 ? null : eventShardId,
                localEpoch,
                latestEpoch);
    }

    /** Returns an evaluator that passes an event which is ahead of the latest epoch record to {@code extendEpoch}, and uses its result. */
    public DocumentEvaluator withEpochExtension(
            BiFunction<SentinelDocument, SentinelEpoch, SentinelEpoch> extendEpoch) {
        return new DocumentEvaluator(rules, staging, compression, shardId, localEpoch, event -> {
            SentinelEpoch latest = latestEpoch.apply(event);
            return event instanceof SentinelDocument document && document.getCheckpointCounter() > latest.ceiling()
                    ? extendEpoch.apply(document, latest)
                    : latest;
        });
    }

    RowCompression getCompression() {
        return compression;
    }

    /** Returns documents whose rows are compressed. */
    public List<StreamEvent> evaluateEvents(List<ChangeEvent> events) {
        List<StreamEvent> evaluated = new ArrayList<>(events.size());
        for (ChangeEvent event : events) {
            if (event instanceof ChangeEvent.DocumentChange change) {
                evaluated.add(evaluateChange(change));
            } else if (event instanceof ChangeEvent.SentinelChange change) {
                evaluated.add(parseSentinel(change));
            } else if (event instanceof ChangeEvent.Discontinuity discontinuity) {
                evaluated.add(evaluateDiscontinuity(discontinuity));
            } else {
                evaluated.add(new StreamEvent.Reopened());
            }
        }
        return evaluated;
    }

    private static StreamEvent evaluateDiscontinuity(ChangeEvent.Discontinuity event) {
        var discontinuity = new StreamEvent.Discontinuity(
                event.reason(),
                event.endsCursor() ? List.of() : event.collections(),
                event.collections().contains(SentinelStore.COLLECTION),
                event.isDrop());
        DocumentKey key = event.findKey();
        return key == null
                ? discontinuity
                : new StreamEvent.KeyMark(
                        IndexKeys.encodeDocumentKey(event.collections().get(0), key), discontinuity);
    }

    private StreamEvent evaluateChange(ChangeEvent.DocumentChange change) {
        DocumentKey deletedKey = change.findPossiblyDeletedKey();
        if (deletedKey != null) {
            return new StreamEvent.PossibleDelete(
                    change.collection(), IndexKeys.encodeDocumentKey(change.collection(), deletedKey));
        }
        // The size limits apply to the rows of all shards, so that every shard rejects the same documents.
        EvaluatedDocument document = shardId == null
                ? evaluateDocument(change.collection(), change.key(), change.document(), compression)
                : evaluateDocument(change.collection(), change.key(), change.document())
                        .selectShard(shardId, compression);
        return change.isInsert() ? document.asInsert() : document;
    }

    static long combineHashes(long first, long second) {
        return HASHER.hashLongLongToLong(first, second);
    }

    private StreamEvent.Sentinel parseSentinel(ChangeEvent.SentinelChange change) {
        ParsedSentinel content = SentinelDocument.parse(change.document());
        SentinelEpoch known = localEpoch.get();
        boolean isAhead =
                SentinelClassifier.classifyEvent(null, content, known) instanceof SentinelVerdict.AheadOfMetadata;
        return new StreamEvent.Sentinel(change.token(), content, isAhead ? latestEpoch.apply(content) : known);
    }

    /** Returns a document whose rows are plain. A null {@code bson} is a deletion. */
    public EvaluatedDocument evaluateDocument(String collection, DocumentKey key, @Nullable Bytes bson) {
        return evaluateDocument(collection, key, bson, RowCompression.NONE);
    }

    private EvaluatedDocument evaluateDocument(
            String collection, DocumentKey key, @Nullable Bytes bson, RowCompression rowCompression) {
        Bytes indexKey = IndexKeys.encodeDocumentKey(collection, key);
        long keyHash = indexKey.computeHash();
        if (bson == null) {
            return new EvaluatedDocument(collection, indexKey, List.of(), null, keyHash);
        }
        RevisionLayout layout =
                staging != null && staging.layout().sharesCollection(collection) ? staging.layout() : null;
        try {
            List<BucketRow> bucketRows = (staging != null && staging.layout().isStagedOnly(collection)
                            ? staging.additions()
                            : rules)
                    .evaluateDocument(collection, bson);
            String subkey = Long.toUnsignedString(keyHash, 32);
            List<Row> rows = layout == null
                    ? encodeRows(bucketRows, subkey, rowCompression)
                    : encodeWithStagedRows(collection, bson, bucketRows, subkey, rowCompression);
            if (rows.isEmpty()) {
                // Equals a deletion, as which a reopened cursor may report the same write.
                return new EvaluatedDocument(collection, indexKey, List.of(), null, keyHash);
            }
            long contentHash = combineHashes(keyHash, bson.computeHash());
            boolean hasInvalidUtf8 = !bucketRows.isEmpty() && bucketRows.get(0).hasInvalidSource();
            return new EvaluatedDocument(
                    collection,
                    indexKey,
                    rows,
                    IndexRecords.encodeRows(rows),
                    contentHash,
                    false,
                    hasInvalidUtf8,
                    0,
                    layout);
        } catch (DocumentRejectedException e) {
            Bytes rejection = IndexRecords.encodeRejection(formatCause(e));
            long contentHash = combineHashes(keyHash, bson.computeHash());
            // A spool sends a document to the shards of its buckets, and to all shards if it cannot name those.
            String bucket = e.getBucket();
            int partition = bucket == null ? 0 : Buckets.getPartition(bucket);
            return new EvaluatedDocument(
                    collection, indexKey, List.of(), rejection, contentHash, false, false, partition, layout);
        }
    }

    /** If a staged query fails, or the rows of both versions exceed the limits, the document keeps its served rows; see {@link DisputedKeys}. */
    private List<Row> encodeWithStagedRows(
            String collection, Bytes bson, List<BucketRow> servedRows, String subkey, RowCompression rowCompression) {
        var staged = requireNonNull(staging);
        String cause = "";
        try {
            List<BucketRow> allRows = new ArrayList<>(servedRows);
            allRows.addAll(staged.additions().evaluateDocument(collection, bson));
            try {
                return encodeRows(allRows, subkey, rowCompression);
            } catch (DocumentRejectedException e) {
                // The staged rules reject the document only if their own rows exceed the limits too.
                allRows.removeIf(row -> !staged.layout().stagesBucket(row.bucket()));
                encodeRows(allRows, subkey, RowCompression.NONE);
            }
        } catch (DocumentRejectedException e) {
            cause = formatCause(e);
        }
        List<Row> rows = encodeRows(servedRows, subkey, rowCompression);
        rows.add(0, IndexRecords.createDisputeRow(cause));
        return rows;
    }

    private static String formatCause(DocumentRejectedException rejection) {
        return Ascii.truncate(rejection.getMessage(), MAX_CAUSE_LENGTH, "...");
    }

    /** All buckets of one row share its data instance, so that the row is encoded, hashed and compressed once. */
    @SuppressWarnings("ReferenceEquality")
    private static List<Row> encodeRows(List<BucketRow> bucketRows, String subkey, RowCompression compression) {
        List<Row> rows = new ArrayList<>(bucketRows.size());
        BucketRow previous = null;
        Bytes rowKey = Bytes.EMPTY;
        Bytes data = Bytes.EMPTY;
        long hash = 0;
        long loggedBytes = 0;
        long expandedBytes = 0;
        for (BucketRow row : bucketRows) {
            if (previous == null
                    || row.data() != previous.data()
                    || !row.id().equals(previous.id())
                    || !row.table().equals(previous.table())) {
                rowKey = new RowKey(row.table(), row.id(), subkey).encode();
                hash = combineHashes(rowKey.computeHash(), row.data().computeHash());
                data = compression.compressRow(row.bucket(), row.table(), row.data());
                // The limits count plain bytes, so that every node rejects the same documents.
                loggedBytes += row.data().length();
            }
            // A location is logged in the operation and in the index record, and later in a REMOVE that shares an entry
            // with the document's next version. The weight keeps that entry within the limit too.
            loggedBytes += 16 * (24 + 2L * row.bucket().length() + rowKey.length());
            expandedBytes += row.data().length();
            rows.add(new Row(row.bucket(), rowKey, data, hash));
            previous = row;
        }
        if (loggedBytes > MAX_LOGGED_BYTES || expandedBytes > MAX_EXPANDED_BYTES) {
            throw new DocumentRejectedException(
                    "The document's rowCount=%d rows are too large: loggedBytes=%d (limit %d), bytesInAllBuckets=%d (limit %d)."
                            .formatted(rows.size(), loggedBytes, MAX_LOGGED_BYTES, expandedBytes, MAX_EXPANDED_BYTES),
                    bucketRows.get(0).bucket(),
                    null);
        }
        return rows;
    }
}
