package io.sentinelsync.sentinel;

import io.sentinelsync.source.RoundResult;

/** The result of the round of the bump with {@code counter} and {@code nonce}, which the source has acknowledged. */
public record RoundReport(long counter, long nonce, RoundResult result, RoundOrder order) {
    /** Stands for a report that has not arrived. */
    public static final RoundReport MISSING = new RoundReport(0, 0, RoundResult.EMPTY, RoundOrder.BEFORE_BUMP);

    public RoundReport withOrder(RoundOrder newOrder) {
        return new RoundReport(counter, nonce, result, newOrder);
    }
}
