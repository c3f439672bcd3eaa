package io.sentinelsync.sentinel.loss;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.base.Ticker;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataChanges;
import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RetainedCheckpoint;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.SentinelError;
import io.sentinelsync.sentinel.SourceAddress;
import io.sentinelsync.sentinel.SourceRecord;
import io.sentinelsync.sentinel.StreamFence;
import io.sentinelsync.source.GrowthMeter;
import io.sentinelsync.source.SourceException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/**
 * Makes a re-snapshot that a repair of the sentinel causes wait for an operator if it would remove most rows. A script can drop
 * the collections after the sentinel, so each stream is checked twice: before the repair, and again before it publishes
 * the re-snapshot. A fence makes the stream ask for the second check. That check can run between two of the
 * script's drops, when most documents still exist, so one collection that has disappeared since the first check fails it too.
 * Thread-safe.
 */
public final class DataLossGuard {
    /** What each stream had replicated before the repair, by stream ID, until it has published its re-snapshot. */
    public record Baseline(
            Map<String, Long> documentCounts,
            @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, List<String>> collections) {
        public static final MetadataKey<Baseline> KEY = new MetadataKey<>("resnapshot-baseline", Baseline.class);

        public Baseline {
            documentCounts = ImmutableSortedMap.copyOf(documentCounts);
            collections = ImmutableSortedMap.copyOf(Maps.filterKeys(collections, documentCounts::containsKey));
        }

        static Baseline readFrom(MetadataView metadataView) {
            return metadataView.get(KEY).orElse(new Baseline(Map.of(), Map.of()));
        }

        /** Returns 0 if {@code streamId} has no baseline. */
        long getCount(StreamId streamId) {
            return documentCounts.getOrDefault(streamId.toString(), 0L);
        }

        /** A {@code count} of 0 removes the stream. */
        Baseline withCount(StreamId streamId, long count) {
            Map<String, Long> updated = new HashMap<>(documentCounts);
            updated.put(streamId.toString(), count);
            return new Baseline(Maps.filterValues(updated, value -> value != 0), collections);
        }
    }

    /** The baseline of a stream that did not answer. Its next leader scans nothing until it has stored the count. */
    private static final long UNKNOWN_COUNT = -1;

    /** The guard has no measurement from before the loss. It assumes that the application adds this part of the baseline per second. */
    private static final double USUAL_GROWTH_PER_SECOND = 0.00025;

    /** The rate of a restore does not rise with the size of the database, so the assumed rate stops rising too. */
    private static final double MAX_USUAL_DOCUMENTS_PER_SECOND = 1000;

    private record Growth(long epoch, GrowthMeter meter) {}

    private final Metadata metadata;
    private final EventLog eventLog;
    private final SourceAddress address;
    private final DataLossCheck check;
    private final Ticker ticker;
    private final Map<StreamId, Growth> growths = new ConcurrentHashMap<>();

    /** The last epoch for which this node has completed {@link #prepareRepair}. */
    private volatile long preparedEpoch;

    public DataLossGuard(
            Metadata metadata, EventLog eventLog, SourceAddress address, DataLossCheck check, Ticker ticker) {
        this.ticker = ticker;
        this.metadata = metadata;
        this.eventLog = eventLog;
        this.address = address;
        this.check = check;
    }

    public Optional<ServiceException> findHold() {
        return Optional.ofNullable(SourceRecord.readFrom(metadata.getView()).holdReason())
                .map(this::createHoldError);
    }

    /**
     * Holds the repair, or schedules the streams' second check, which starts a further epoch. Blocks.
     *
     * @param latest a view whose epoch is not installed
     */
    public void prepareRepair(MetadataView latest) {
        long epoch = SentinelEpoch.readFrom(latest).epoch();
        if (epoch <= 1
                || epoch == preparedEpoch
                || epoch == SourceRecord.readFrom(latest).confirmedEpoch()) {
            return;
        }
        Baseline stored = Baseline.readFrom(latest);
        Map<StreamId, Long> counts = countReplicatedDocuments(stored);
        Map<StreamId, List<String>> currentCollections = new HashMap<>();
        for (Map.Entry<StreamId, Long> count : counts.entrySet()) {
            try {
                if (stored.getCount(count.getKey()) > 0) {
                    // An unfinished repair has made the first check, and the stream can lack a leader now.
                    compareCounts(latest, count.getKey(), count.getValue());
                } else {
                    checkBeforeScan(latest, count.getKey(), count.getValue());
                }
                currentCollections.put(count.getKey(), check.listCollections(count.getKey()));
            } catch (SourceException e) {
                if (e.getKind() != SourceException.Kind.MISCONFIGURED) {
                    throw e;
                }
                // The rules of one stream must not keep the others from the repair. Its leader makes the check instead.
                count.setValue(stored.getCount(count.getKey()) > 0 ? count.getValue() : UNKNOWN_COUNT);
                currentCollections.put(count.getKey(), List.of());
            }
        }
        var resultingEpoch = new AtomicLong();
        metadata.update((metadataView, changes) -> {
                    resultingEpoch.set(epoch);
                    if (SentinelEpoch.readFrom(metadataView).epoch() == epoch) {
                        resultingEpoch.set(storeBaseline(counts, currentCollections, metadataView, changes));
                    }
                })
                .join();
        preparedEpoch = resultingEpoch.get();
    }

    /** Returns whether {@code streamId} must not change its index by a scan before {@link #updateBaseline}. */
    public boolean isBaselinePending(StreamId streamId) {
        return Baseline.readFrom(metadata.getView()).getCount(streamId) == UNKNOWN_COUNT;
    }

    /** Returns whether {@link #updateBaseline} has anything to do. */
    public boolean needsBaselineUpdate(StreamId streamId, long checkpointId) {
        return isBaselinePending(streamId) || isBaselineObsolete(metadata.getView(), streamId, checkpointId);
    }

    /** Makes the first check of a stream that missed it, or removes the baseline once {@code checkpointId} is above the fence. Blocks. */
    public void updateBaseline(StreamId streamId, long checkpointId) {
        MetadataView latest = metadata.readLatest().join();
        boolean isPending = Baseline.readFrom(latest).getCount(streamId) == UNKNOWN_COUNT;
        long count = isPending ? check.countReplicatedDocuments(streamId) : UNKNOWN_COUNT;
        checkBeforeScan(latest, streamId, count);
        metadata.update((metadataView, changes) -> {
                    Baseline stored = Baseline.readFrom(metadataView);
                    if (isBaselineObsolete(metadataView, streamId, checkpointId)) {
                        changes.put(Baseline.KEY, stored.withCount(streamId, 0));
                    } else if (stored.getCount(streamId) == UNKNOWN_COUNT) {
                        changes.put(Baseline.KEY, stored.withCount(streamId, count));
                    }
                })
                .join();
        growths.remove(streamId);
    }

    /**
     * Throws if {@code streamId} must not publish its re-snapshot now. Otherwise returns how many further documents each
     * of its shards may lose before it needs another check. Blocks.
     */
    public long checkStream(StreamId streamId) {
        MetadataView latest = metadata.readLatest().join();
        Baseline baseline = Baseline.readFrom(latest);
        long replicatedCount = baseline.getCount(streamId);
        if (replicatedCount == 0) {
            return Long.MAX_VALUE;
        }
        checkState(replicatedCount != UNKNOWN_COUNT, "streamId=%s has not stored its baseline yet", streamId);
        long startNanos = ticker.read();
        long sourceCount = compareCounts(latest, streamId, replicatedCount);
        Optional<String> drop =
                findDroppedCollections(baseline.collections().getOrDefault(streamId.toString(), List.of()));
        if (drop.isPresent()) {
            holdStreams(SourceRecord.readFrom(latest), drop.get());
            throw createHoldError(drop.get());
        }
        long epoch = SentinelEpoch.readFrom(latest).epoch();
        checkState(
                sourceCount >= replicatedCount
                        || hasStoppedGrowing(streamId, epoch, sourceCount, replicatedCount, startNanos),
                "A restore may be in progress: sourceCount=%s, replicatedCount=%s",
                sourceCount,
                replicatedCount);
        return (sourceCount - (replicatedCount + 1) / 2) / countShards(latest, streamId);
    }

    private boolean hasStoppedGrowing(
            StreamId streamId, long epoch, long sourceCount, long replicatedCount, long startNanos) {
        GrowthMeter meter = growths.compute(
                        streamId,
                        (unused, known) ->
                                known != null && known.epoch() == epoch ? known : new Growth(epoch, new GrowthMeter()))
                .meter();
        double usualPerSecond = Math.min(MAX_USUAL_DOCUMENTS_PER_SECOND, USUAL_GROWTH_PER_SECOND * replicatedCount);
        synchronized (meter) {
            meter.addSample(sourceCount, startNanos, ticker.read());
            return meter.hasFullWindow() && !meter.showsLoad(usualPerSecond);
        }
    }

    /** Omits the streams without documents, and fails if no stream answers. An unfinished repair's counts still apply. */
    private Map<StreamId, Long> countReplicatedDocuments(Baseline stored) {
        List<StreamId> streamIds = check.listStreams();
        Map<StreamId, Long> counts = new LinkedHashMap<>();
        int failureCount = 0;
        for (StreamId streamId : streamIds) {
            long storedCount = stored.getCount(streamId);
            try {
                counts.put(streamId, Math.max(storedCount, check.countReplicatedDocuments(streamId)));
            } catch (RuntimeException e) {
                if (++failureCount == streamIds.size()) {
                    throw e;
                }
                counts.put(streamId, storedCount > 0 ? storedCount : UNKNOWN_COUNT);
            }
        }
        counts.values().removeIf(count -> count == 0);
        return counts;
    }

    /** Fences the streams of {@code counts} unless another node has done so for this epoch, and returns the resulting epoch. */
    private static long storeBaseline(
            Map<StreamId, Long> counts,
            Map<StreamId, List<String>> currentCollections,
            MetadataView metadataView,
            MetadataChanges changes) {
        Baseline stored = Baseline.readFrom(metadataView);
        SentinelEpoch epoch = SentinelEpoch.readFrom(metadataView);
        boolean isStored = counts.keySet().stream()
                .allMatch(streamId -> stored.getCount(streamId) != 0
                        && hasFences(metadataView, streamId, fence -> fence.ceiling() >= epoch.firstCounter() - 1));
        if (epoch.installed() || isStored) {
            return epoch.epoch();
        }
        Map<String, Long> documentCounts = new HashMap<>();
        Map<String, List<String>> collections = new HashMap<>(stored.collections());
        SentinelEpoch fenced = epoch;
        for (StreamId streamId : counts.keySet()) {
            documentCounts.put(streamId.toString(), counts.get(streamId));
            collections.putIfAbsent(streamId.toString(), currentCollections.get(streamId));
            for (ShardId shardId : StreamRecord.listShards(metadataView, streamId)) {
                fenced = fenced.addFence(shardId);
            }
        }
        changes.put(Baseline.KEY, new Baseline(documentCounts, collections));
        // A further epoch starts above the fences, and no stream accepts its events without having read them.
        SentinelEpoch next = fenced.createSuccessor(0, 0);
        changes.put(SentinelEpoch.KEY, next);
        return next.epoch();
    }

    /** One shard can pass its fence while another still scans and needs the baseline, so only a common checkpoint ends it. */
    private static boolean isBaselineObsolete(MetadataView metadataView, StreamId streamId, long shardCheckpointId) {
        if (Baseline.readFrom(metadataView).getCount(streamId) == 0) {
            return false;
        }
        long checkpointId = countShards(metadataView, streamId) == 1
                ? shardCheckpointId
                : RetainedCheckpoint.readFrom(metadataView, streamId).checkpointId();
        return hasFences(metadataView, streamId, fence -> checkpointId > fence.getMaxCheckpointId());
    }

    /** Returns whether every shard of {@code streamId} has a fence that satisfies {@code condition}. */
    private static boolean hasFences(MetadataView metadataView, StreamId streamId, Predicate<StreamFence> condition) {
        SentinelEpoch epoch = SentinelEpoch.readFrom(metadataView);
        return StreamRecord.listShards(metadataView, streamId).stream()
                .allMatch(shardId -> epoch.findFence(shardId).filter(condition).isPresent());
    }

    private static int countShards(MetadataView metadataView, StreamId streamId) {
        return StreamRecord.listShards(metadataView, streamId).size();
    }

    /** Makes the first check. Only now does the stream still have the rows of every table. */
    private void checkBeforeScan(MetadataView inspected, StreamId streamId, long replicatedCount) {
        compareCounts(inspected, streamId, replicatedCount);
        List<String> tables = replicatedCount > 0 ? check.listLostTables(streamId) : List.of();
        if (!tables.isEmpty()) {
            String reason = "%s has rows of tables=%s, whose collections are missing or have lost most documents."
                    .formatted(describeStream(inspected, streamId), tables);
            holdStreams(SourceRecord.readFrom(inspected), reason);
            throw createHoldError(reason);
        }
    }

    private static String describeStream(MetadataView metadataView, StreamId streamId) {
        return metadataView
                .get(StreamRecord.TABLE.getKey(streamId))
                .map(stream -> "ruleSet=" + stream.ruleSet())
                .orElse("streamId=" + streamId);
    }

    /** Returns the source's count, up to {@code replicatedCount}. If that is too low, it holds the streams and throws. */
    private long compareCounts(MetadataView inspected, StreamId streamId, long replicatedCount) {
        long sourceCount = replicatedCount > 0 ? check.countSourceDocuments(streamId, replicatedCount) : 0;
        // A stream that was deleted meanwhile has no collections.
        if (DataLossCheck.isDataLost(replicatedCount, sourceCount)
                && check.listStreams().contains(streamId)) {
            String reason = "%s had replicated at least %d documents, and its collections held %d."
                    .formatted(describeStream(inspected, streamId), replicatedCount, sourceCount);
            holdStreams(SourceRecord.readFrom(inspected), reason);
            throw createHoldError(reason);
        }
        return sourceCount;
    }

    private Optional<String> findDroppedCollections(List<String> collections) {
        List<String> missing = check.listMissingCollections(collections);
        return missing.isEmpty()
                ? Optional.empty()
                : Optional.of("collections=%s were dropped after the sentinel.".formatted(missing));
    }

    /** The hold is stored, because it must outlast a restore that has written only a part of the documents. */
    private void holdStreams(SourceRecord inspected, String reason) {
        var isNewHold = new AtomicBoolean();
        metadata.update((metadataView, changes) -> {
                    SourceRecord latest = SourceRecord.readFrom(metadataView);
                    isNewHold.set(latest.holdReason() == null
                            && latest.confirmedEpoch() == inspected.confirmedEpoch()
                            && latest.hasAddress(address));
                    if (isNewHold.get()) {
                        changes.put(SourceRecord.KEY, latest.withHold(reason));
                    }
                })
                .join();
        if (isNewHold.get()) {
            eventLog.recordEvent(
                    SentinelError.SOURCE_EMPTY, null, createHoldError(reason).getMessage());
        }
    }

    private ServiceException createHoldError(String reason) {
        return new ServiceException(
                SentinelError.SOURCE_EMPTY, """
                The sentinel was lost or replaced, and replicated documents have disappeared from database=%s. %s Replication has stopped, and \
                clients keep their last checkpoint. Remedy: restore the database if the loss is unintended. Then run \
                `sentinel-sync cluster confirm-resnapshot --database %s`.\
                """.formatted(address.database(), reason, address.database()));
    }
}
