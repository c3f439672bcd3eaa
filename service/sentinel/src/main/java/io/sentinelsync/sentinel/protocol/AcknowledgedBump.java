package io.sentinelsync.sentinel.protocol;

import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.RoundResult;
import java.util.concurrent.CompletableFuture;

/** A bump that the source has acknowledged. {@code roundResult} is empty unless the bump has used the connection of its round. */
public record AcknowledgedBump(SentinelId id, CompletableFuture<RoundResult> roundResult) {}
