package io.sentinelsync.bench.monitor;

/** A re-snapshot that operator status showed at {@code second}. */
public record Resnapshot(String stream, double second, String reason) {}
