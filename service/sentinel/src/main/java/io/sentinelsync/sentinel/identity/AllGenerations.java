package io.sentinelsync.sentinel.identity;

import io.sentinelsync.cluster.metadata.Generations;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.ProgressGeneration;

/** Every counter of the metadata that is compared with the sentinel. Only a restore from backup lowers one. */
public record AllGenerations(Generations changes, long progress) {
    static AllGenerations readFrom(MetadataView metadata) {
        return new AllGenerations(Generations.readFrom(metadata), ProgressGeneration.readFrom(metadata));
    }

    boolean isAtLeast(AllGenerations other) {
        return changes.isAtLeast(other.changes) && progress >= other.progress;
    }
}
