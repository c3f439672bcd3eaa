package io.sentinelsync.cluster.metadata;

/** The records of one type whose keys are {@code prefix/id}. */
public record MetadataTable<T>(String prefix, Class<T> type) {
    public MetadataKey<T> getKey(Object id) {
        return new MetadataKey<>(prefix + "/" + id, type);
    }
}
