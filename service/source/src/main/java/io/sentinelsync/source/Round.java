package io.sentinelsync.source;

import java.util.concurrent.CompletableFuture;

/**
 * The step that the sentinel writer takes after a bump's checkpoint requests have arrived. The part that must precede that bump has
 * ended, and the rest runs beside it. Thread-safe.
 */
public final class Round {
    /** A round that has read nothing. */
    public static final Round NONE = new Round(CompletableFuture.completedFuture(RoundResult.EMPTY), "none");

    private final CompletableFuture<RoundResult> result;
    private final Object connection;
    private volatile boolean isDiscarded;

    /** {@code connection} identifies the server and the sockets that the round uses. Only the {@link SentinelStore} interprets it. */
    public Round(CompletableFuture<RoundResult> result, Object connection) {
        this.result = result;
        this.connection = connection;
    }

    public Object getConnection() {
        return connection;
    }

    /** Records that a bump has used another connection, whose server can have had later writes. */
    public void discardResult() {
        isDiscarded = true;
    }

    /** Call it after the bump. It completes within a fraction of the operation timeout, never with a failure. */
    public CompletableFuture<RoundResult> getResult() {
        return isDiscarded ? NONE.result : result;
    }
}
