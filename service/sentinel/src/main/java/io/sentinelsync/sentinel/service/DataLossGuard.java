package io.sentinelsync.sentinel.service;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.SentinelError;
import io.sentinelsync.sentinel.SourceAddress;
import io.sentinelsync.sentinel.SourceRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Makes a re-snapshot that a missing sentinel causes wait for an operator if it would remove most rows. A script can drop
 * the collections after the sentinel, so each stream is checked twice: before the repair, and again before it publishes
 * the re-snapshot. A fence makes the stream ask for the second check. That check can run between two of the
 * script's drops, when most documents still exist, so one collection that has disappeared since the first check fails it too.
 * Thread-safe.
 */
final class DataLossGuard {
    /** What each stream had replicated when the sentinel was found missing, by stream ID, until its second check. */
    record Baseline(
            Map<String, Long> documentCounts,
            @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, List<String>> collections) {
        static final MetadataKey<Baseline> KEY = new MetadataKey<>("resnapshot-baseline", Baseline.class);

        Baseline {
            documentCounts = ImmutableSortedMap.copyOf(documentCounts);
            collections = ImmutableSortedMap.copyOf(Maps.filterKeys(collections, documentCounts::containsKey));
        }

        static Baseline readFrom(MetadataView metadataView) {
            return metadataView.get(KEY).orElse(new Baseline(Map.of(), Map.of()));
        }

        Baseline removeStream(String key) {
            return new Baseline(Maps.filterKeys(documentCounts, other -> !other.equals(key)), collections);
        }
    }

    private final Metadata metadata;
    private final EventLog eventLog;
    private final SourceAddress address;
    private final DataLossCheck check;

    DataLossGuard(Metadata metadata, EventLog eventLog, SourceAddress address, DataLossCheck check) {
        this.metadata = metadata;
        this.eventLog = eventLog;
        this.address = address;
        this.check = check;
    }

    Optional<ServiceException> findHold() {
        return Optional.ofNullable(SourceRecord.readFrom(metadata.getView()).holdReason())
                .map(this::createHoldError);
    }

    /** Holds the repair of the missing sentinel, or schedules the streams' second check. Blocks. */
    void prepareRepair(SourceRecord inspected) {
        Map<StreamId, Long> counts = check.countReplicatedDocuments();
        Optional<String> loss = check.findDataLoss(counts);
        if (loss.isPresent()) {
            holdStreams(inspected, loss.get());
            return;
        }
        Map<StreamId, List<String>> currentCollections = Maps.toMap(counts.keySet(), check::listCollections);
        metadata.update((metadataView, changes) -> {
                    Baseline stored = Baseline.readFrom(metadataView);
                    Map<String, Long> baseline = new HashMap<>(stored.documentCounts());
                    Map<String, List<String>> collections = new HashMap<>(stored.collections());
                    List<StreamId> added = counts.keySet().stream()
                            .filter(id -> !baseline.containsKey(id.toString()))
                            .toList();
                    SentinelEpoch epoch = SentinelEpoch.readFrom(metadataView);
                    // The writer calls this method again once it has ended the installed epoch.
                    // A leader of a release before level 4 would lift its fence and leave the baseline behind.
                    if (epoch.installed() || added.isEmpty() || !metadataView.isEnabled(FeatureLevel.LEVEL_4)) {
                        return;
                    }
                    for (StreamId streamId : added) {
                        baseline.put(streamId.toString(), counts.get(streamId));
                        collections.put(streamId.toString(), currentCollections.get(streamId));
                        epoch = epoch.addFence(streamId);
                    }
                    changes.put(Baseline.KEY, new Baseline(baseline, collections));
                    // A further epoch starts above the fences, and no stream accepts its events without having read
                    // them.
                    changes.put(SentinelEpoch.KEY, epoch.createSuccessor(0, 0));
                })
                .join();
    }

    /** Throws if {@code streamId} must not publish its re-snapshot. Blocks. */
    void checkStream(StreamId streamId) {
        MetadataView latest = metadata.readLatest().join();
        String key = streamId.toString();
        Baseline baseline = Baseline.readFrom(latest);
        Long count = baseline.documentCounts().get(key);
        if (count == null) {
            return;
        }
        Optional<String> loss = check.findDataLoss(Map.of(streamId, count))
                .or(() -> findDroppedCollections(baseline.collections().getOrDefault(key, List.of())));
        if (loss.isPresent()) {
            holdStreams(SourceRecord.readFrom(latest), loss.get());
            throw createHoldError(loss.get());
        }
        metadata.update((metadataView, changes) -> changes.put(
                        Baseline.KEY, Baseline.readFrom(metadataView).removeStream(key)))
                .join();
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
                The sentinel and replicated documents have disappeared from database=%s. %s Replication has stopped, and \
                clients keep their last checkpoint. Remedy: restore the database if the loss is unintended. Then run \
                `sentinel-sync cluster confirm-resnapshot --database %s`.\
                """.formatted(address.database(), reason, address.database()));
    }
}
