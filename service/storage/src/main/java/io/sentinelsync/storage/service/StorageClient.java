package io.sentinelsync.storage.service;

import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.storage.BucketPage;
import io.sentinelsync.storage.BucketRange;
import io.sentinelsync.storage.BucketReader;
import io.sentinelsync.storage.BucketSummary;
import io.sentinelsync.storage.ReadPoint;
import io.sentinelsync.storage.client.HedgeDelay;
import io.sentinelsync.storage.client.ReplicaRouter;
import io.sentinelsync.storage.protocol.StorageMethods;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads from the cluster's storage nodes, from any node. It owns no threads or connections. */
public final class StorageClient implements BucketReader {
    /** Above the interval of feed batches, for which a read at the newest checkpoint normally waits. */
    private final HedgeDelay summaryHedgeDelay = new HedgeDelay(Duration.ofMillis(250));

    private final HedgeDelay pageHedgeDelay = new HedgeDelay(Duration.ofMillis(400));

    private final ReplicaRouter router;

    public StorageClient(ClusterClient cluster) {
        router = new ReplicaRouter(cluster);
    }

    @Override
    public void leaseBuckets(ReadPoint point, List<String> buckets) {
        router.leaseBuckets(point, buckets);
    }

    @Override
    public CompletableFuture<List<BucketSummary>> readSummaries(ReadPoint point, List<String> buckets) {
        return router.readItems(StorageMethods.READ_SUMMARIES, point, buckets, 0, bucket -> bucket, summaryHedgeDelay);
    }

    @Override
    public CompletableFuture<List<BucketPage>> readPages(ReadPoint point, List<BucketRange> ranges, int maxBytes) {
        return router.readItems(
                StorageMethods.READ_PAGES, point, ranges, maxBytes, BucketRange::bucket, pageHedgeDelay);
    }
}
