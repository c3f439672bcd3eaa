package io.sentinelsync.control.migration;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.replicator.StagedRows;
import io.sentinelsync.replicator.protocol.DisputedKeys;
import io.sentinelsync.replicator.service.ReplicatorClient;
import io.sentinelsync.rules.runtime.CompiledRules;
import io.sentinelsync.storage.BucketReader;
import io.sentinelsync.storage.ReadPoint;
import io.sentinelsync.stream.feed.Feeds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Supplies {@link RowLosses} and {@link UserLosses} with the data of two streams. Thread-safe; methods block. */
public final class StreamComparison {
    /** A read at the newest checkpoint waits for storage to apply it, and one at an old checkpoint fails after compaction. */
    private static final Duration READ_POINT_LIFETIME = Duration.ofSeconds(2);

    private final ClusterClient cluster;
    private final Feeds feeds;
    private final BucketReader storage;
    private final String database;

    public StreamComparison(ClusterClient cluster, Feeds feeds, BucketReader storage, String database) {
        this.cluster = cluster;
        this.feeds = feeds;
        this.storage = storage;
        this.database = database;
    }

    /** Returns the reasons not to move users from {@code active} to {@code candidate}. */
    List<String> listHoldReasons(StreamRecord active, StreamRecord candidate) {
        MetadataView metadata = cluster.metadata().getView();
        StreamLoss loss = StreamLoss.readFrom(metadata, active.id());
        // A stream without a log has no index and serves nobody.
        if (loss == StreamLoss.LOG || candidate.rulesText().equals(active.rulesText())) {
            return List.of();
        }
        CompiledRules activeRules = active.compileRules(findPublishedRules(active), database);
        CompiledRules candidateRules = candidate.compileRules(candidate.getLatestRules(), database);
        var replicator = new ReplicatorClient(cluster);
        var activeCounts = replicator.estimateRowCounts(active.id());
        var candidateCounts = replicator.estimateRowCounts(candidate.id());
        List<String> reasons = RowLosses.describeLosses(
                new RowLosses.Version(activeRules, activeCounts.join()),
                new RowLosses.Version(candidateRules, candidateCounts.join()));
        // The buckets of a lost partition cannot be read.
        if (loss == StreamLoss.PARTITION) {
            return reasons;
        }
        List<String> userReasons = UserLosses.describeLosses(
                new UserSampler(cluster).sampleConnectedOrRecentUsers(active.ruleSet()),
                new UserLosses.Version(activeRules, openContents(active)),
                new UserLosses.Version(candidateRules, openContents(candidate)));
        return Stream.concat(reasons.stream(), userReasons.stream()).toList();
    }

    /** Returns the reasons not to switch to the rules that {@code stream} has staged completely. */
    List<String> listStagingHoldReasons(StreamRecord stream) {
        StreamRules latest = stream.getLatestRules();
        CompiledRules served = stream.compileRules(latest, database);
        CompiledRules staged =
                stream.compileRules(requireNonNull(latest.staging()).rules(), database);
        var replicator = new ReplicatorClient(cluster);
        var servedCounts = replicator.estimateRowCounts(stream.id());
        StagedRows rows = replicator.inspectStagedRows(stream.id()).join();
        List<String> reasons = new ArrayList<>();
        if (rows.rejectedDocument() != null) {
            reasons.add("The new rules would remove a served document from every bucket, because they reject "
                    + rows.rejectedDocument());
        }
        if (rows.disputedCount() > DisputedKeys.MAX_COUNT) {
            reasons.add(
                    "One of the versions rejects over %d documents, so confirmations would wait for another scan at the switch. --migrate avoids that."
                            .formatted(DisputedKeys.MAX_COUNT));
        }
        reasons.addAll(RowLosses.describeLosses(
                new RowLosses.Version(served, servedCounts.join()), new RowLosses.Version(staged, rows.rowCounts())));
        BucketContents contents = openContents(stream);
        reasons.addAll(UserLosses.describeLosses(
                new UserSampler(cluster).sampleConnectedOrRecentUsers(stream.ruleSet()),
                new UserLosses.Version(served, contents),
                new UserLosses.Version(staged, contents)));
        return reasons;
    }

    private StreamRules findPublishedRules(StreamRecord stream) {
        return stream.listRules().size() == 1
                ? stream.getLatestRules()
                : stream.findRevision(
                                feeds.readLatestHead(stream).join().rules().published())
                        .orElse(stream.getLatestRules());
    }

    private BucketContents openContents(StreamRecord stream) {
        return new StoredBucketContents(
                storage,
                Suppliers.memoizeWithExpiration(
                        () -> ReadPoint.atCheckpoint(
                                feeds.readLatestHead(stream).join()),
                        READ_POINT_LIFETIME));
    }
}
