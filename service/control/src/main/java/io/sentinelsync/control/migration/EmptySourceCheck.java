package io.sentinelsync.control.migration;

import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.service.ReplicatorClient;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.sentinel.service.DataLossCheck;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.CollectionInfo;
import io.sentinelsync.source.Source;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Compares what each stream has replicated with what its collections hold now. */
public final class EmptySourceCheck implements DataLossCheck {
    private final ClusterClient cluster;
    private final Source source;

    public EmptySourceCheck(ClusterClient cluster, Source source) {
        this.cluster = cluster;
        this.source = source;
    }

    /** A stream that cannot be compared, for example because it has no leader yet, fails the check unless another has its rows. */
    @Override
    public Map<StreamId, Long> countReplicatedDocuments() {
        MetadataView metadata = cluster.metadata().getView();
        Map<StreamId, Long> counts = new LinkedHashMap<>();
        RuntimeException failure = null;
        for (StreamRecord stream : metadata.list(StreamRecord.TABLE)) {
            try {
                if (StreamLoss.readFrom(metadata, stream.id()) != StreamLoss.LOG) {
                    counts.put(stream.id(), countReplicatedDocuments(stream));
                }
            } catch (RuntimeException e) {
                failure = e;
            }
        }
        counts.values().removeIf(count -> count == 0);
        if (failure != null && counts.isEmpty()) {
            throw failure;
        }
        return counts;
    }

    @Override
    public Optional<String> findDataLoss(Map<StreamId, Long> documentCounts) {
        for (StreamRecord stream : cluster.metadata().getView().list(StreamRecord.TABLE)) {
            long replicatedCount = documentCounts.getOrDefault(stream.id(), 0L);
            long sourceCount = replicatedCount == 0 ? 0 : countSourceDocuments(stream);
            if (2 * sourceCount < replicatedCount) {
                return Optional.of("ruleSet=%s had replicated at least %d documents, and its collections held %d."
                        .formatted(stream.ruleSet(), replicatedCount, sourceCount));
            }
        }
        return Optional.empty();
    }

    @Override
    public List<String> listCollections(StreamId streamId) {
        return cluster.metadata()
                .getView()
                .get(StreamRecord.TABLE.getKey(streamId))
                .map(stream -> stream.compileRules(stream.getLatestRules(), SyncRules.ANY_DATABASE))
                .map(rules -> listNames(CollectionFilter.of(rules.getCollectionNames(), rules.getCollectionPrefixes())))
                .orElse(List.of());
    }

    @Override
    public List<String> listMissingCollections(List<String> collections) {
        Set<String> existing = Set.copyOf(listNames(CollectionFilter.of(collections, List.of())));
        return collections.stream().filter(name -> !existing.contains(name)).toList();
    }

    /** One document can have rows in several tables, so only the largest table gives a lower bound. */
    private long countReplicatedDocuments(StreamRecord stream) {
        return new ReplicatorClient(cluster)
                .estimateRowCounts(stream.id()).join().values().stream()
                        .max(Long::compare)
                        .orElse(0L);
    }

    private long countSourceDocuments(StreamRecord stream) {
        return listCollections(stream.id()).stream()
                .mapToLong(source::estimateDocumentCount)
                .sum();
    }

    private List<String> listNames(CollectionFilter filter) {
        return source.listCollections(filter).collections().stream()
                .map(CollectionInfo::name)
                .toList();
    }
}
