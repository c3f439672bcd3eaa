package io.sentinelsync.replicator.leader;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.sentinelsync.core.StreamId;
import io.sentinelsync.ingest.protocol.CursorRouter;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Delays a stream shard's change of rules until a reader selects the collections of the new rules. Otherwise every shard
 * would open its own cursor on the source for an added collection. Not thread-safe.
 */
final class SpoolCoverageWait {
    /** A reader widens its cursor in about a second. Readers that are down must not delay a revocation for longer than this. */
    private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);

    private @Nullable StreamId awaitedRulesId;
    private long startNanos;
    private CompletableFuture<Boolean> probe = CompletableFuture.completedFuture(false);

    /** Returns whether the change to the rules with {@code rulesId} may be requested. Call it periodically until then. */
    boolean admitChange(CursorRouter router, StreamId rulesId, long nowNanos) {
        if (!rulesId.equals(awaitedRulesId)) {
            awaitedRulesId = rulesId;
            startNanos = nowNanos;
            probe = CompletableFuture.completedFuture(false);
        }
        if (probe.getNow(false) || !router.usesSpools() || nowNanos - startNanos >= TIMEOUT_NANOS) {
            return true;
        }
        if (probe.isDone()) {
            probe = router.checkCoverage(rulesId);
        }
        return false;
    }
}
