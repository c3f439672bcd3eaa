package io.sentinelsync.cluster.metadata;

/** The name of a metadata record and the immutable type to which its JSON decodes. */
public record MetadataKey<T>(String name, Class<T> type) {}
