package io.sentinelsync.replicator.index;

import io.sentinelsync.core.Bytes;

/** A document's row in one bucket. {@code hash} covers {@code rowKey} and the plain form of {@code data}, which can be compressed. */
public record Row(String bucket, Bytes rowKey, Bytes data, long hash) {}
