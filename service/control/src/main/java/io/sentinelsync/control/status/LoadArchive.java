package io.sentinelsync.control.status;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.MetadataPlacement;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.control.status.NodeReporter.LoadHistory;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.TrafficClass;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The load history of the whole cluster. A node's own samples are lost with its process, so each metadata member keeps
 * the sums over all nodes. Of several sums for one interval, the one that covers the most nodes is used. Thread-safe.
 */
final class LoadArchive {
    /** The request is the number of most recent samples. */
    private static final RpcMethod<Integer, LoadHistory> GET_ARCHIVE = new RpcMethod<>(
            "status.getLoadArchive",
            TrafficClass.CONTROL,
            Codec.ofJson(Integer.class),
            Codec.ofJson(LoadHistory.class));

    private static final int REFRESH_SAMPLE_COUNT = 8;

    private final ClusterClient cluster;

    @GuardedBy("this")
    private final NavigableMap<Long, LoadSample> samplesByEndSecond = new TreeMap<>();

    private volatile boolean hasCopiedHistory;

    LoadArchive(ClusterClient cluster) {
        this.cluster = cluster;
        cluster.rpc().register(GET_ARCHIVE, count -> completedFuture(new LoadHistory(getLatestSamples(count))));
    }

    /** Must be called in every interval. Blocks. */
    void refreshArchive() {
        if (isArchivist(cluster.metadata().getView(), cluster.nodeId())) {
            List<LoadSample> samples = collectSamples(
                            hasCopiedHistory ? REFRESH_SAMPLE_COUNT : LoadSample.HISTORY_LENGTH)
                    .join();
            // Until its peers have answered a heartbeat, a restarted node receives only its own samples.
            hasCopiedHistory |= samples.size() > REFRESH_SAMPLE_COUNT;
            addSamples(samples);
        }
    }

    /** Returns at most {@code count} intervals, oldest first. */
    CompletableFuture<List<LoadSample>> collectSamples(int count) {
        MetadataView metadata = cluster.metadata().getView();
        List<NodeRecord> nodes = metadata.list(NodeRecord.TABLE);
        List<NodeRecord> archivists =
                nodes.stream().filter(node -> isArchivist(metadata, node.id())).toList();
        return fetchSamples(nodes, NodeReporter.GET_LOAD, count)
                .thenCombineAsync(fetchSamples(archivists, GET_ARCHIVE, count), (own, archived) -> {
                    NavigableMap<Long, LoadSample> sums = own.collect(Collectors.toMap(
                            LoadSample::endSecond, sample -> sample, LoadSample::mergeWith, TreeMap::new));
                    keepMostComplete(sums, archived, count);
                    return List.copyOf(sums.values());
                });
    }

    private CompletableFuture<Stream<LoadSample>> fetchSamples(
            List<NodeRecord> nodes, RpcMethod<Integer, LoadHistory> method, int count) {
        return cluster.callLiveNodes(nodes, method, count, StatusCollector.CALL_TIMEOUT)
                .thenApply(histories -> histories.values().stream().flatMap(history -> history.samples().stream()));
    }

    private synchronized void addSamples(List<LoadSample> samples) {
        keepMostComplete(samplesByEndSecond, samples.stream(), LoadSample.HISTORY_LENGTH);
    }

    private synchronized List<LoadSample> getLatestSamples(int count) {
        return samplesByEndSecond.descendingMap().values().stream().limit(count).toList();
    }

    private static void keepMostComplete(
            NavigableMap<Long, LoadSample> kept, Stream<LoadSample> samples, int maxCount) {
        samples.forEach(sample -> kept.merge(
                sample.endSecond(),
                sample,
                (first, second) -> second.nodeCount() >= first.nodeCount() ? second : first));
        while (kept.size() > maxCount) {
            kept.pollFirstEntry();
        }
    }

    private static boolean isArchivist(MetadataView metadata, NodeId nodeId) {
        return metadata.get(MetadataPlacement.KEY)
                .filter(placement -> placement.hasMember(nodeId))
                .isPresent();
    }
}
