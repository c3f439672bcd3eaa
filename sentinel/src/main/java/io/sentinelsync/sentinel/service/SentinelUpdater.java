package io.sentinelsync.sentinel.service;

import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.SentinelError;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.sentinel.protocol.RepairPlanner;
import io.sentinelsync.sentinel.protocol.RepairPlanner.Step;
import io.sentinelsync.sentinel.protocol.RepairPlanner.UpdateEpoch;
import io.sentinelsync.sentinel.protocol.RepairPlanner.WriteSentinel;
import io.sentinelsync.source.SentinelStore;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes bumps and repairs, and keeps the epoch record in step with the sentinel. A healthy bump uses only the local
 * copy of metadata. {@link #reportDamage} is thread-safe; {@link #writeBump} blocks and belongs to one thread.
 */
final class SentinelUpdater {
    private static final Logger LOG = LoggerFactory.getLogger(SentinelUpdater.class);

    private final SentinelStore store;
    private final Metadata metadata;
    private final EventLog eventLog;
    private final Set<Long> epochsBeingReplaced = ConcurrentHashMap.newKeySet();
    private CompletableFuture<?> ceilingUpdate = CompletableFuture.completedFuture(true);
    private long lastAcknowledgedCounter;

    SentinelUpdater(SentinelStore store, Metadata metadata, EventLog eventLog) {
        this.store = store;
        this.metadata = metadata;
        this.eventLog = eventLog;
    }

    /** Returns true if the source acknowledged a bump with {@code stamps}, or false after one step of a repair. */
    boolean writeBump(List<Stamp> stamps) throws InterruptedException, ExecutionException {
        SentinelEpoch epoch = SentinelEpoch.readFrom(metadata.getSnapshot());
        if (!epoch.installed()) {
            runRepairStep();
            return false;
        }
        // After a restore from backup, the lower bound stops this writer from issuing a counter twice.
        long minCounter = Math.max(epoch.floor(), lastAcknowledgedCounter);
        OptionalLong counter = store.bumpSentinel(
                epoch.epoch(), minCounter, epoch.ceiling(), SentinelDocument.encodeBumpFields(generateNonce(), stamps));
        if (counter.isEmpty()) {
            String reason =
                    "The sentinel was deleted, overwritten or restored from backup: it does not have epoch=%d and an integer counter in %d..%d."
                            .formatted(epoch.epoch(), minCounter, epoch.ceiling());
            // With an outdated record, the mismatch proves nothing.
            replaceEpoch(latest -> latest.equals(epoch) ? latest.createSuccessor(0, minCounter) : latest, reason)
                    .get();
            return false;
        }
        long newCounter = counter.getAsLong();
        lastAcknowledgedCounter = newCounter;
        if (ceilingUpdate.isDone()
                && !epoch.raiseCeiling(epoch.epoch(), newCounter).equals(epoch)) {
            // The next bump retries a failed update.
            ceilingUpdate = updateEpoch(latest -> latest.raiseCeiling(epoch.epoch(), newCounter));
        }
        return true;
    }

    void reportDamage(long epoch, String reason) {
        if (epoch < SentinelEpoch.readFrom(metadata.getSnapshot()).epoch() || !epochsBeingReplaced.add(epoch)) {
            return;
        }
        replaceEpoch(latest -> latest.applyDamage(epoch), reason).whenComplete((result, failure) -> {
            epochsBeingReplaced.remove(epoch);
            if (failure != null) {
                LOG.warn(
                        "Cannot replace the damaged sentinel epoch={}; the stream will report it again.",
                        epoch,
                        failure);
            }
        });
    }

    private void runRepairStep() throws InterruptedException, ExecutionException {
        Bytes observed = store.readSentinel();
        SentinelEpoch latest = SentinelEpoch.readFrom(metadata.readLatest().get());
        Step step = RepairPlanner.planStep(SentinelDocument.parse(observed), latest, generateNonce());
        if (step instanceof UpdateEpoch update) {
            boolean changed = updateEpoch(current -> current.equals(update.expected()) ? update.next() : current)
                    .get();
            if (changed && update.next().epoch() > latest.epoch() && observed != null) {
                eventLog.recordEvent(SentinelError.SENTINEL_FOREIGN_EPOCH, null, """
                        The source has a sentinel that this cluster did not write; continuing above it with epoch=%d. \
                        If this recurs, another cluster replicates the same database. Remedy: stop one of them.\
                        """.formatted(
                                update.next().epoch()));
            }
        } else if (step instanceof WriteSentinel write
                && store.replaceSentinel(observed, write.document().toBsonDocument())) {
            updateEpoch(current -> current.markInstalled(latest.epoch())).get();
            if (latest.epoch() > 1) {
                eventLog.recordEvent(
                        SentinelError.SENTINEL_REPAIRED,
                        null,
                        "The sentinel was rewritten with epoch=%d, counter=%d."
                                .formatted(latest.epoch(), latest.floor()));
            }
        }
    }

    private CompletableFuture<Void> replaceEpoch(UnaryOperator<SentinelEpoch> transition, String reason) {
        return updateEpoch(transition).thenAccept(changed -> {
            if (changed) {
                eventLog.recordEvent(
                        SentinelError.SENTINEL_DAMAGED, null, """
                        %s Every stream re-snapshots; clients read their last checkpoint until then. \
                        Remedy: let only this service write to the collection %s.\
                        """.formatted(reason, SentinelStore.COLLECTION));
            }
        });
    }

    /** Completes with whether {@code transition} changed the record. */
    private CompletableFuture<Boolean> updateEpoch(UnaryOperator<SentinelEpoch> transition) {
        var changed = new AtomicBoolean();
        return metadata.update((snapshot, changes) -> {
                    SentinelEpoch current = SentinelEpoch.readFrom(snapshot);
                    SentinelEpoch next = transition.apply(current);
                    changed.set(!next.equals(current));
                    if (changed.get()) {
                        changes.put(SentinelEpoch.KEY, next);
                    }
                })
                .thenApply(snapshot -> changed.get());
    }

    private static long generateNonce() {
        return ThreadLocalRandom.current().nextLong();
    }
}
