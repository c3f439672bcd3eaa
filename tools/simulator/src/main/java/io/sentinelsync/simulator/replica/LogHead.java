package io.sentinelsync.simulator.replica;

/**
 * The state after one Raft entry.
 *
 * @param truncatedIndex the change log holds the commits after this index, through {@code commitIndex}
 */
public record LogHead(long entryIndex, long commitIndex, long truncatedIndex, SourceState state) {}
