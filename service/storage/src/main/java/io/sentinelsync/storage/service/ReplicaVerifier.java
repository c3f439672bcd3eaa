package io.sentinelsync.storage.service;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.storage.ShardReadPoint;
import io.sentinelsync.storage.StorageError;
import io.sentinelsync.storage.engine.RowCursor;
import io.sentinelsync.storage.engine.RowPage;
import io.sentinelsync.storage.placement.PartitionMap;
import io.sentinelsync.storage.protocol.NodeCalls;
import io.sentinelsync.storage.protocol.ReadRequest;
import io.sentinelsync.storage.protocol.StorageMethods;
import io.sentinelsync.stream.RowKey;
import io.sentinelsync.stream.feed.Feeds;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/**
 * Compares the copies of a stream with each other, page by page. All copies answer for one checkpoint, so concurrent
 * writes and compaction cause no differences. Blocking, interruptible and thread-safe; use an instance for one verification.
 */
public final class ReplicaVerifier {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
    private static final int MAX_ATTEMPTS = 5;

    /** Receives the results on the calling thread. */
    public interface Listener {
        /** Receives the rows on which most copies agree. A row that changes during the scan can be missed or repeated. */
        void onRows(List<RowPage.Row> rows);

        void onDifference(String description);

        /** Reports an owner of {@code partition} that lacks a copy or did not answer. */
        void onUnverifiedCopy(NodeId nodeId, int partition);
    }

    private record RowIdentity(String bucket, RowKey key) {}

    private final ClusterClient cluster;
    private final Feeds feeds;
    private final ShardId shardId;
    private final Listener listener;

    /**
     * For a new checkpoint, a page waits for the copies' next batch of the log. So pages share one, for a time that is far below the default
     * {@code compaction_delay}.
     */
    private final Supplier<ShardReadPoint> recentReadPoint =
            Suppliers.memoizeWithExpiration(this::readLatestPoint, Duration.ofSeconds(5));

    public ReplicaVerifier(ClusterClient cluster, Feeds feeds, ShardId shardId, Listener listener) {
        this.cluster = cluster;
        this.feeds = feeds;
        this.shardId = shardId;
        this.listener = listener;
    }

    /** Fails with STORAGE_UNAVAILABLE if no copy of {@code partition} answers. */
    public void verifyPartition(int partition) throws InterruptedException {
        Set<NodeId> unverified = new TreeSet<>();
        RowCursor cursor = RowCursor.atStart(partition);
        while (cursor != null) {
            Map<NodeId, RowPage> pages = readPages(cursor);
            getAssignment(partition).owners().stream()
                    .filter(owner -> !pages.containsKey(owner))
                    .forEach(unverified::add);
            Map.Entry<NodeId, RowPage> reference = Collections.max(
                    pages.entrySet(),
                    Comparator.comparingInt(entry -> Collections.frequency(pages.values(), entry.getValue())));
            pages.forEach((nodeId, page) -> {
                if (!page.equals(reference.getValue())) {
                    reportDifferences(nodeId, page, reference.getKey(), reference.getValue());
                }
            });
            listener.onRows(reference.getValue().rows());
            // Continuing from the earliest end leaves no row of any copy uncompared.
            cursor = pages.values().stream()
                    .map(RowPage::next)
                    .filter(Objects::nonNull)
                    .reduce((first, second) ->
                            first.hasPassed(requireNonNull(second.bucket()), second.afterOpId()) ? second : first)
                    .orElse(null);
        }
        unverified.forEach(nodeId -> listener.onUnverifiedCopy(nodeId, partition));
    }

    private Map<NodeId, RowPage> readPages(RowCursor cursor) throws InterruptedException {
        Map<NodeId, RowPage> pages = new TreeMap<>();
        String failure = "";
        for (int attempt = 0; attempt < MAX_ATTEMPTS && (pages.isEmpty() || !failure.isEmpty()); attempt++) {
            Thread.sleep(200L * attempt);
            pages.clear();
            failure = "";
            var request =
                    new ReadRequest<>(attempt == 0 ? recentReadPoint.get() : readLatestPoint(), List.of(cursor), 0);
            var calls = Maps.toMap(
                    getAssignment(cursor.partition()).listNodes().stream()
                            .filter(cluster.liveness()::isAlive)
                            .toList(),
                    nodeId -> NodeCalls.callNode(
                            cluster.rpc(),
                            cluster.metadata().getView(),
                            nodeId,
                            StorageMethods.LIST_ROWS,
                            request,
                            CALL_TIMEOUT));
            for (var call : calls.entrySet()) {
                try {
                    call.getValue().get().get(0).ifPresent(page -> pages.put(call.getKey(), page));
                } catch (ExecutionException e) {
                    failure = ServiceException.from(e).getMessage();
                }
            }
        }
        if (pages.isEmpty()) {
            throw new ServiceException(
                    StorageError.STORAGE_UNAVAILABLE,
                    "No copy of partition=%d of streamId=%s answered. %s"
                            .formatted(cursor.partition(), shardId, failure));
        }
        return pages;
    }

    private ShardReadPoint readLatestPoint() {
        return ShardReadPoint.atCheckpoint(
                shardId, feeds.readLatestHead(shardId).join());
    }

    /** Pages that differ can end at different rows; only the range that both cover is compared. */
    private void reportDifferences(NodeId nodeId, RowPage page, NodeId referenceNodeId, RowPage reference) {
        var rows = Maps.difference(indexRows(page), indexRows(reference));
        rows.entriesDiffering()
                .values()
                .forEach(pair -> reportRow(
                        requireNonNull(pair.leftValue()),
                        "differs between node=%s and node=%s".formatted(nodeId, referenceNodeId)));
        reportMissingRows(rows.entriesOnlyOnRight().values(), referenceNodeId, page, nodeId);
        reportMissingRows(rows.entriesOnlyOnLeft().values(), nodeId, reference, referenceNodeId);
        for (String bucket : Sets.union(
                page.bucketChecksums().keySet(), reference.bucketChecksums().keySet())) {
            int checksum = page.bucketChecksums().getOrDefault(bucket, 0);
            int referenceChecksum = reference.bucketChecksums().getOrDefault(bucket, 0);
            if (checksum != referenceChecksum && coversRow(page, bucket, 0) && coversRow(reference, bucket, 0)) {
                listener.onDifference("bucket=%s has checksum=%d on node=%s and checksum=%d on node=%s"
                        .formatted(bucket, checksum, nodeId, referenceChecksum, referenceNodeId));
            }
        }
    }

    private void reportMissingRows(
            Collection<RowPage.Row> rows, NodeId presentNodeId, RowPage otherPage, NodeId otherNodeId) {
        rows.stream()
                .filter(row -> coversRow(otherPage, row.bucket(), row.opId()))
                .forEach(row ->
                        reportRow(row, "is on node=%s but not on node=%s".formatted(presentNodeId, otherNodeId)));
    }

    private void reportRow(RowPage.Row row, String problem) {
        listener.onDifference("table=%s id=%s in bucket=%s %s"
                .formatted(row.key().table(), row.key().id(), row.bucket(), problem));
    }

    private static boolean coversRow(RowPage page, String bucket, long opId) {
        RowCursor end = page.next();
        return end == null || end.hasPassed(bucket, opId);
    }

    private static Map<RowIdentity, RowPage.Row> indexRows(RowPage page) {
        Map<RowIdentity, RowPage.Row> rows = new LinkedHashMap<>();
        page.rows().forEach(row -> rows.put(new RowIdentity(row.bucket(), row.key()), row));
        return rows;
    }

    private PartitionMap.Assignment getAssignment(int partition) {
        return PartitionMap.readFrom(cluster.metadata().getView()).assignments().get(partition);
    }
}
