package io.sentinelsync.raft;

/** The log indexes from {@code firstIndex} through {@code lastIndex}. */
public record LogIndexRange(long firstIndex, long lastIndex) {}
