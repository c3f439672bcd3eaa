package io.sentinelsync.raft;

/** The log indexes from {@code firstIndex} through {@code lastIndex}. */
public record IndexRange(long firstIndex, long lastIndex) {}
