package io.sentinelsync.simulation;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.simulation.ModelSource.Commit;
import io.sentinelsync.simulation.PromiseChecker.RowId;
import io.sentinelsync.simulation.PromiseChecker.Violation;
import io.sentinelsync.simulation.UnreportedChanges.DocumentId;
import io.sentinelsync.simulation.UnreportedChanges.StaleVersion;
import io.sentinelsync.stream.CommonHead;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.ObservedRequest;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import io.sentinelsync.stream.feed.ShardFeedMerger;
import io.sentinelsync.stream.feed.StreamFeedListener;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Checks the heads and answers of a stream with several shards against the source's true history. It takes them from both
 * production paths, after every entry: a read of the leaders, and a {@link ShardFeedMerger} that follows the logs.
 */
final class CommonHeadChecker implements StreamFeedListener {
    /** The rows of one shard at the last checked checkpoint. */
    private static final class ShardRows {
        final Map<RowId, String> rows = new HashMap<>();
        int entryIndex;
        int operationIndex;

        void applyOperations(ModelStream shard, long checkpointId) {
            for (; entryIndex < shard.entries.size(); entryIndex++, operationIndex = 0) {
                List<Operation> operations = shard.entries.get(entryIndex).operations();
                for (; operationIndex < operations.size(); operationIndex++) {
                    Operation operation = operations.get(operationIndex);
                    if (operation.opId() > checkpointId) {
                        return;
                    }
                    rows.compute(
                            RowId.fromOperation(operation),
                            (row, previous) -> operation.kind() == Operation.Kind.PUT
                                    ? operation.data().toUtf8()
                                    : null);
                }
            }
        }
    }

    private final Simulation simulation;
    private final ModelShardGroup group;
    private final ShardFeedMerger merger;
    private final Map<Integer, ShardRows> rowsByShard = new HashMap<>();
    private final NavigableSet<Long> checkpointIds = new TreeSet<>(Set.of(0L));
    private Map<RowId, String> publishedRows = Map.of();
    private boolean hasUnreadableRows;
    private int publishedRevision;
    private long mergedCheckpointId;

    /** The highest checkpoint that was common at the last restore of a shard, or -1. */
    private long checkpointIdAtRestore = -1;

    CommonHeadChecker(Simulation simulation, ModelShardGroup group) {
        this.simulation = simulation;
        this.group = group;
        merger = new ShardFeedMerger(group.id, group.shardCount, this, () -> {});
        for (int index = 0; index < group.shardCount; index++) {
            merger.getShardListener(index).onGap(StreamHead.INITIAL);
        }
    }

    long getCheckpointId() {
        return checkpointIds.last();
    }

    int getPublishedRevision() {
        return publishedRevision;
    }

    /** Returns whether both paths show the source's current documents under the latest rules. */
    boolean hasConverged() {
        return mergedCheckpointId == getCheckpointId()
                && checkpointIdAtRestore < getCheckpointId()
                && publishedRevision == group.revisions.size() - 1
                && !hasUnreadableRows
                && publishedRows.equals(computeRows(simulation.source.getLastCommit()));
    }

    void checkEntry(ModelStream shard, FeedEntry entry) {
        merger.getShardListener(shard.shardId.getIndex()).onEntry(entry);
        if (!entry.checkpoints().isEmpty()) {
            checkRead();
        }
    }

    void observeRestore(ModelStream shard) {
        checkpointIdAtRestore = getCheckpointId();
        rowsByShard.remove(shard.shardId.getIndex());
        merger.getShardListener(shard.shardId.getIndex()).onGap(shard.getState().head());
    }

    void onTimer() {
        checkRead();
        if (merger.startRead()) {
            group.findHead().ifPresentOrElse(merger::completeRead, merger::failRead);
        }
    }

    @Override
    public void onShardGap(int shardIndex, StreamHead head) {}

    @Override
    public void onSubscribed(int shardIndex, List<String> buckets, StreamHead head) {}

    @Override
    public void onOperations(int shardIndex, List<Operation> operations, StreamHead head) {}

    @Override
    public void onHead(CommonHead head, List<ObservedRequest> requests) {
        onGap(head);
        for (ObservedRequest request : requests) {
            Long coveringId = checkpointIds.ceiling(request.checkpointId());
            if (coveringId == null) {
                throw new Violation("P3: %s is answered before the stream has reached it".formatted(request));
            }
            group.shards.forEach(shard -> shard.checker.checkAnswer(request.nonce(), coveringId));
        }
    }

    @Override
    public void onGap(CommonHead head) {
        if (head.checkpointId() >= getCheckpointId()) {
            checkCheckpoint(head);
        } else if (head.checkpointId() < mergedCheckpointId && !isSealedAfterRestore()) {
            throw new Violation("P4: the merger delivers checkpointId=%d after checkpointId=%d"
                    .formatted(head.checkpointId(), mergedCheckpointId));
        }
        mergedCheckpointId = head.checkpointId();
    }

    private void checkRead() {
        try {
            group.readHead().ifPresent(head -> {
                if (head.checkpointId() >= getCheckpointId()) {
                    checkCheckpoint(head);
                } else if (head.checkpointId() > 0 && !isSealedAfterRestore()) {
                    throw new Violation("P4: a read returns checkpointId=%d after checkpointId=%d"
                            .formatted(head.checkpointId(), getCheckpointId()));
                }
            });
        } catch (ServiceException e) {
            // The shards can also share no checkpoint before their first common one.
            if (getCheckpointId() > Math.max(0, checkpointIdAtRestore)) {
                throw new Violation("P5: checkpointId=%d can no longer be read: %s".formatted(getCheckpointId(), e));
            }
        }
    }

    /** Such a shard raises the rule set's lower bound instead, and gateways then serve the stream to no client. */
    private boolean isSealedAfterRestore() {
        return group.shards.stream()
                .anyMatch(shard ->
                        shard.isRecoveryUnverified && shard.getProgress().state() == StreamState.RETIRED);
    }

    private void checkCheckpoint(CommonHead head) {
        if (!checkpointIds.add(head.checkpointId())) {
            return;
        }
        publishedRevision = head.rules().published();
        publishedRows = new HashMap<>();
        for (ModelStream shard : group.shards) {
            ShardRows shardRows = rowsByShard.computeIfAbsent(shard.shardId.getIndex(), index -> new ShardRows());
            shardRows.applyOperations(shard, head.checkpointId());
            publishedRows.putAll(shardRows.rows);
        }
        hasUnreadableRows = publishedRows
                .keySet()
                .removeIf(row ->
                        !PromiseChecker.isReadable(row, group.revisions.get(publishedRevision), group.revisions));
        if (simulation.source.findSentinelWrites(head.checkpointId() >> 16).stream()
                .noneMatch(this::matchesCommit)) {
            throw new Violation("P2: the common checkpointId=%d with revision=%d is no state of the source: %s"
                    .formatted(head.checkpointId(), publishedRevision, publishedRows));
        }
    }

    /** A document may have a version from before an unreported change, but then in the buckets of all shards. */
    private boolean matchesCommit(Commit commit) {
        Map<RowId, String> expected = computeRows(commit);
        if (expected.equals(publishedRows)) {
            return true;
        }
        ListMultimap<DocumentId, StaleVersion> allowed = simulation.unreportedChanges.listAllowedVersions(commit);
        Set<DocumentId> staleDocuments = allowed.values().stream()
                .filter(this::isPublished)
                .map(StaleVersion::document)
                .collect(Collectors.toSet());
        return Maps.filterKeys(expected, row -> !staleDocuments.contains(row.getDocumentId()))
                .equals(Maps.filterKeys(publishedRows, row -> !staleDocuments.contains(row.getDocumentId())));
    }

    private boolean isPublished(StaleVersion stale) {
        ModelRules rules = group.revisions.get(publishedRevision);
        return PromiseChecker.computeRows(stale.document().collection(), stale.findVersion(), rules, bucket -> true)
                .equals(Maps.filterKeys(
                        publishedRows, row -> row.getDocumentId().equals(stale.document())));
    }

    private Map<RowId, String> computeRows(Commit commit) {
        return PromiseChecker.computeRows(commit, group.revisions.get(publishedRevision), bucket -> true);
    }
}
