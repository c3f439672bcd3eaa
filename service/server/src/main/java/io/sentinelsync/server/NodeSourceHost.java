package io.sentinelsync.server;

import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.sentinel.SentinelClient;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.source.ShardedSourceHost;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Connects the adapter of a sharded source to its node. Thread-safe. */
final class NodeSourceHost implements ShardedSourceHost {
    private final Metadata metadata;
    private final Path dataDirectory;

    /** Null until the node has joined. A reader meanwhile requests the bump with its next keepalive. */
    private volatile @Nullable SentinelClient sentinel;

    NodeSourceHost(Metadata metadata, Path dataDirectory) {
        this.metadata = metadata;
        this.dataDirectory = dataDirectory;
    }

    void setSentinel(SentinelClient client) {
        sentinel = client;
    }

    @Override
    public boolean isFeatureLevelEnabled() {
        return metadata.getView().isEnabled(FeatureLevel.LEVEL_6);
    }

    @Override
    public Path getBufferDirectory() {
        return dataDirectory;
    }

    @Override
    public void requestBump() {
        SentinelClient client = sentinel;
        if (client != null) {
            client.requestBarrier(Stamp.READER_ID, 0);
        }
    }
}
