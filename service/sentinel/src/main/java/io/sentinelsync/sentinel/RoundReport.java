package io.sentinelsync.sentinel;

import io.sentinelsync.source.RoundResult;

/** The result of the round of the bump with {@code counter} and {@code nonce}, which the source has acknowledged. */
public record RoundReport(long counter, long nonce, RoundResult result) {}
