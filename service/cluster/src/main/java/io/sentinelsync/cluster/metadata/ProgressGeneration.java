package io.sentinelsync.cluster.metadata;

/**
 * A counter that rises while the cluster runs, and when a stream is paused or resumed. Bumps carry it to the sentinel, where a higher value
 * shows that the cluster ran on after the time of this metadata. It stays 0 below feature level 6.
 */
public record ProgressGeneration(long value) {
    public static final MetadataKey<ProgressGeneration> KEY =
            new MetadataKey<>("progress-generation", ProgressGeneration.class);

    public static long readFrom(MetadataView metadata) {
        return metadata.get(KEY).map(ProgressGeneration::value).orElse(0L);
    }

    public static void incrementGeneration(MetadataView metadata, MetadataChanges changes) {
        if (metadata.isEnabled(FeatureLevel.LEVEL_6)) {
            changes.put(KEY, new ProgressGeneration(readFrom(metadata) + 1));
        }
    }
}
