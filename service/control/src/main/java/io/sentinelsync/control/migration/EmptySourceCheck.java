package io.sentinelsync.control.migration;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Longs;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.CollectionNames;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.service.ReplicatorClient;
import io.sentinelsync.rules.OutputTable;
import io.sentinelsync.rules.SyncRules;
import io.sentinelsync.rules.plan.Plan.BucketSource;
import io.sentinelsync.rules.plan.RowQuery;
import io.sentinelsync.rules.runtime.CompiledRules;
import io.sentinelsync.sentinel.loss.DataLossCheck;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.Source;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongBiFunction;
import java.util.stream.Stream;

/** Compares what each stream has replicated with what its collections hold now. */
public final class EmptySourceCheck implements DataLossCheck {
    /** The documents of one collection that every check reads. */
    private static final long MAX_QUICK_COUNT = 10_000;

    private final ClusterClient cluster;
    private final Source source;

    public EmptySourceCheck(ClusterClient cluster, Source source) {
        this.cluster = cluster;
        this.source = source;
    }

    @Override
    public List<StreamId> listStreams() {
        MetadataView metadata = cluster.metadata().getView();
        return metadata.list(StreamRecord.TABLE).stream()
                .map(StreamRecord::id)
                .filter(streamId -> StreamLoss.readFrom(metadata, streamId) != StreamLoss.LOG)
                .toList();
    }

    /** One document can have rows in several tables, so only the largest table gives a lower bound. */
    @Override
    public long countReplicatedDocuments(StreamId streamId) {
        return new ReplicatorClient(cluster)
                .estimateRowCounts(streamId).join().values().stream()
                        .max(Long::compare)
                        .orElse(0L);
    }

    /** If one of several databases has lost its documents, the result is that database's count, so that the others cannot hide the loss. */
    @Override
    public long countSourceDocuments(StreamId streamId, long maxCount) {
        List<String> collections = listCollections(streamId);
        for (Map.Entry<String, Long> replicated :
                countReplicatedByDatabase(streamId).entrySet()) {
            long replicatedCount = Math.min(maxCount, replicated.getValue());
            long count = countDocuments(
                    collections.stream()
                            .filter(name -> getDatabase(name).equals(replicated.getKey()))
                            .toList(),
                    replicatedCount);
            if (DataLossCheck.isDataLost(replicatedCount, count)) {
                return count;
            }
        }
        return countDocuments(collections, maxCount);
    }

    /** Returns a lower bound for each database that alone fills a table, or nothing if the stream reads only one database. */
    private Map<String, Long> countReplicatedByDatabase(StreamId streamId) {
        SetMultimap<String, RowQuery> queriesByDatabase = HashMultimap.create();
        streamQueries(streamId)
                .forEach(query ->
                        queriesByDatabase.put(getDatabase(query.collections().name()), query));
        Map<String, Long> counts = new HashMap<>();
        if (queriesByDatabase.keySet().size() > 1) {
            new ReplicatorClient(cluster).estimateRowCounts(streamId).join().forEach((table, count) -> {
                Set<String> databases = Multimaps.filterValues(queriesByDatabase, query -> query.canFillTable(table))
                        .keySet();
                if (databases.size() == 1) {
                    counts.merge(databases.iterator().next(), count, Math::max);
                }
            });
        }
        return counts;
    }

    private static String getDatabase(String collection) {
        return CollectionNames.getDatabase(collection, SyncRules.ANY_DATABASE);
    }

    private long countDocuments(List<String> collections, long maxCount) {
        long count = sumCounts(collections, maxCount, this::estimateCount);
        if (!DataLossCheck.isDataLost(maxCount, count) || count < MAX_QUICK_COUNT) {
            return count;
        }
        try {
            return sumCounts(collections, maxCount, source::countDocuments);
        } catch (SourceException e) {
            if (ServiceException.hasCode(e, SourceError.SOURCE_TIMEOUT)) {
                // The collections may be too large for any count. An operator can end a hold, but not a failing check.
                return count;
            }
            throw e;
        }
    }

    /** During a change in place, the index still has the rows of the earlier revisions. */
    private Stream<CompiledRules> streamRules(StreamId streamId) {
        return cluster.metadata().getView().get(StreamRecord.TABLE.getKey(streamId)).stream()
                .flatMap(stream ->
                        stream.listRules().stream().map(rules -> stream.compileRules(rules, SyncRules.ANY_DATABASE)));
    }

    @Override
    public List<String> listCollections(StreamId streamId) {
        return streamRules(streamId)
                .flatMap(rules -> source
                        .listCollectionNames(
                                CollectionFilter.of(rules.getCollectionNames(), rules.getCollectionPrefixes()))
                        .stream())
                .distinct()
                .toList();
    }

    @Override
    public List<String> listLostTables(StreamId streamId) {
        return listLostTables(
                streamId,
                new ReplicatorClient(cluster).estimateRowCounts(streamId).join());
    }

    List<String> listLostTables(StreamId streamId, Map<OutputTable, Long> rowCounts) {
        List<String> collections = listCollections(streamId);
        List<RowQuery> queries = streamQueries(streamId).toList();
        SetMultimap<OutputTable, String> collectionsByTable = HashMultimap.create();
        queries.forEach(query -> collections.stream()
                .filter(query.collections()::matchesCollection)
                .forEach(collection -> collectionsByTable.put(query.getTable(collection), collection)));
        Map<OutputTable, Long> remainingCounts = Maps.toMap(
                rowCounts.keySet(),
                table -> countDocuments(
                        List.copyOf(collectionsByTable.get(table)), requireNonNull(rowCounts.get(table))));
        boolean losesMostRows = DataLossCheck.isDataLost(sumValues(rowCounts), sumValues(remainingCounts));
        return rowCounts.entrySet().stream()
                .filter(rows ->
                        DataLossCheck.isDataLost(rows.getValue(), requireNonNull(remainingCounts.get(rows.getKey())))
                                && (losesMostRows || !collectionsByTable.containsKey(rows.getKey())))
                .map(Map.Entry::getKey)
                .flatMap(table -> queries.stream()
                        .filter(query -> query.canFillTable(table))
                        .map(query -> describeTable(table, query)))
                .distinct()
                .sorted()
                .toList();
    }

    private static long sumValues(Map<OutputTable, Long> counts) {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }

    private static String describeTable(OutputTable table, RowQuery query) {
        String database = CollectionNames.findOtherDatabase(query.collections().name());
        return database == null ? table.name() : "%s from database=%s".formatted(table.name(), database);
    }

    private Stream<RowQuery> streamQueries(StreamId streamId) {
        return streamRules(streamId)
                .flatMap(rules -> rules.getPlan().sources().stream())
                .map(BucketSource::query);
    }

    @Override
    public List<String> listMissingCollections(List<String> collections) {
        Set<String> existing = Set.copyOf(source.listCollectionNames(CollectionFilter.of(collections, List.of())));
        return collections.stream().filter(name -> !existing.contains(name)).toList();
    }

    private static long sumCounts(
            List<String> collections, long maxCount, ToLongBiFunction<String, Long> countFunction) {
        long count = 0;
        for (String collection : collections) {
            if (count < maxCount) {
                count += countFunction.applyAsLong(collection, maxCount - count);
            }
        }
        return count;
    }

    /** After a crash of MongoDB the statistics can be too high or too low, so the first documents are counted. */
    private long estimateCount(String collection, long maxCount) {
        long estimatedCount = readStatistics(collection);
        long exactCount = source.countDocuments(collection, Math.min(maxCount, MAX_QUICK_COUNT));
        return exactCount < MAX_QUICK_COUNT ? exactCount : Longs.constrainToRange(estimatedCount, exactCount, maxCount);
    }

    /** Returns 0 after a failure, because the statistics only save a count, and no repair may wait for them. */
    private long readStatistics(String collection) {
        try {
            return source.estimateDocumentCount(collection);
        } catch (SourceException e) {
            return 0;
        }
    }
}
