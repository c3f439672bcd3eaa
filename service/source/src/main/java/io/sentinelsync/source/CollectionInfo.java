package io.sentinelsync.source;

/**
 * An existing collection.
 *
 * @param identity changes when another collection takes the name; empty if the source reports none
 */
public record CollectionInfo(String name, String identity) {}
