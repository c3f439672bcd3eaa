package io.sentinelsync.sentinel.service;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.RateLimiter;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.Generations;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Futures;
import io.sentinelsync.sentinel.CheckpointIds;
import io.sentinelsync.sentinel.LostCounters;
import io.sentinelsync.sentinel.ParsedSentinel;
import io.sentinelsync.sentinel.SentinelClient;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.SentinelError;
import io.sentinelsync.sentinel.SentinelGenerations;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.sentinel.SourceRecord;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.sentinel.identity.CounterClock;
import io.sentinelsync.sentinel.identity.OwnershipGuard;
import io.sentinelsync.sentinel.protocol.AcknowledgedBump;
import io.sentinelsync.sentinel.protocol.RepairPlanner;
import io.sentinelsync.sentinel.protocol.RepairPlanner.Step;
import io.sentinelsync.sentinel.protocol.RepairPlanner.UpdateEpoch;
import io.sentinelsync.sentinel.protocol.RepairPlanner.WriteSentinel;
import io.sentinelsync.source.Round;
import io.sentinelsync.source.SentinelStore;
import java.time.InstantSource;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.jspecify.annotations.Nullable;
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
    private final OwnershipGuard guard;
    private final CounterClock clock;
    private final BooleanSupplier skipPermits;
    private final Set<Long> epochsBeingReplaced = ConcurrentHashMap.newKeySet();
    private CompletableFuture<?> ceilingUpdate = CompletableFuture.completedFuture(true);
    private long lastAcknowledgedCounter;
    private @Nullable AcknowledgedBump lastBump;

    /** The sentinel's offset, as last read or written. */
    private long offset;

    /** A checkpoint counter that the sentinel was seen to have reached, with {@link #offset}. */
    private long reachedCounter;

    SentinelUpdater(
            SentinelStore store, Metadata metadata, EventLog eventLog, OwnershipGuard guard, InstantSource clock) {
        this(store, metadata, eventLog, guard, clock, RateLimiter.create(1)::tryAcquire);
    }

    /** {@code skipPermits} returns true at most once a second, which a simulation measures in its virtual time. */
    SentinelUpdater(
            SentinelStore store,
            Metadata metadata,
            EventLog eventLog,
            OwnershipGuard guard,
            InstantSource clock,
            BooleanSupplier skipPermits) {
        this.skipPermits = skipPermits;
        this.store = store;
        this.metadata = metadata;
        this.eventLog = eventLog;
        this.guard = guard;
        this.clock = new CounterClock(clock, store);
    }

    /** Returns true if the source acknowledged a bump with {@code stamps}, or false after one step of a repair. Throws while the guard refuses the source. */
    boolean writeBump(List<Stamp> requested) throws InterruptedException, ExecutionException {
        return writeBump(requested, null);
    }

    /** Like {@link #writeBump(List)}, after the key queries of {@code round}. */
    boolean writeBump(List<Stamp> requested, @Nullable Round round) throws InterruptedException, ExecutionException {
        List<Stamp> stamps = selectAllowedStamps(requested);
        long generation = store.getConnectionGeneration();
        long previousCounter = lastAcknowledgedCounter;
        long previousOffset = offset;
        long previousReachedCounter = reachedCounter;
        try {
            return writeStamps(stamps, round);
        } finally {
            // An unverified connection can lead to a copy, whose counters would make the original count as restored.
            if (guard.needsVerification() || generation != store.getConnectionGeneration()) {
                offset = previousOffset;
                reachedCounter = previousReachedCounter;
                // A bump with any other stamp is sent only through a verified connection.
                if (stamps.stream().allMatch(Stamp::isReaderBarrier)) {
                    lastAcknowledgedCounter = previousCounter;
                }
            }
        }
    }

    private boolean writeStamps(List<Stamp> stamps, @Nullable Round round)
            throws InterruptedException, ExecutionException {
        SentinelEpoch epoch = SentinelEpoch.readFrom(metadata.getView());
        if (!epoch.installed()) {
            runRepairStep();
            return false;
        }
        // Streams publish after a bump, so the holds must precede the first one.
        if (!guard.getGenerationGuard().isVerified()) {
            guard.readSentinel();
            guard.throwIfRefused();
        }
        // After a restore from backup, the lower bound stops this writer from issuing a counter twice.
        long minCounter = Math.max(epoch.firstCounter(), lastAcknowledgedCounter);
        // A malformed sentinel can match every bump, and a cursor without a position delivers none of its events.
        if (guard.hasReadMalformedSentinel()
                && SentinelDocument.parse(guard.readSentinel()) instanceof ParsedSentinel.Malformed) {
            handleMismatch(epoch, minCounter);
            return false;
        }
        BsonDocument fields = guard.getOwner().addName(SentinelDocument.encodeBumpFields(generateNonce(), stamps));
        SentinelGenerations.addBumpFields(fields, metadata.getView());
        // The driver can wait for a server and reconnect after the stamps were selected.
        BooleanSupplier acceptsConnection =
                () -> !guard.needsVerification() || stamps.stream().allMatch(Stamp::isReaderBarrier);
        OptionalLong counter = bumpAboveFences(epoch, minCounter, fields, acceptsConnection);
        Round usedRound = counter.isEmpty() && round != null ? round : Round.NONE;
        if (counter.isEmpty()) {
            long ceiling = epoch.ceiling() - offset;
            counter = round == null
                    ? store.bumpSentinel(epoch.epoch(), minCounter, ceiling, fields, acceptsConnection)
                    : store.bumpAfterRound(round, epoch.epoch(), minCounter, ceiling, fields, acceptsConnection);
        }
        if (counter.isEmpty()) {
            handleMismatch(epoch, minCounter);
            return false;
        }
        long newCounter = counter.getAsLong();
        lastAcknowledgedCounter = newCounter;
        long nonce = fields.getInt64(SentinelStore.NONCE_FIELD).getValue();
        lastBump = new AcknowledgedBump(new SentinelId(epoch.epoch(), newCounter, nonce), usedRound.getResult());
        UnaryOperator<SentinelEpoch> raise = createCeilingRaise(epoch, newCounter + offset);
        if (ceilingUpdate.isDone() && !raise.apply(epoch).equals(epoch)) {
            // The next bump retries a failed update.
            ceilingUpdate = updateEpoch(raise);
        }
        return true;
    }

    /** A stamp in a copy of the database would be answered early. Callers repeat those that the result omits. */
    private List<Stamp> selectAllowedStamps(List<Stamp> stamps) {
        if (stamps.stream().noneMatch(Stamp::isReaderBarrier)) {
            guard.checkAccess();
            return stamps;
        }
        return guard.checkReaderAccess()
                ? stamps
                : stamps.stream().filter(Stamp::isReaderBarrier).toList();
    }

    /** Requires that {@link #writeBump} has returned true. */
    AcknowledgedBump getLastBump() {
        return requireNonNull(lastBump);
    }

    /** Returns the checkpoint ID of the last bump that the source acknowledged to this writer. */
    long getLastAcknowledgedCheckpointId() {
        return CheckpointIds.fromCounter(lastAcknowledgedCounter + offset);
    }

    /** See {@link SentinelClient#fenceAtClock}. Thread-safe. */
    CompletableFuture<Long> fenceAtClock() {
        long counter = clock.getLowerCounter();
        return updateEpoch(latest -> latest.addClockFence(counter))
                .thenApply(changed -> CheckpointIds.fromCounter(counter));
    }

    /** See {@link SentinelClient#adoptLostCounters}. Thread-safe. */
    CompletableFuture<SentinelEpoch> adoptLostCounters(SentinelDocument event) {
        long clockCounter = clock.getLowerCounter();
        return metadata.update((metadataView, changes) -> {
                    SentinelEpoch latest = SentinelEpoch.readFrom(metadataView);
                    if (event.epoch() == latest.epoch()
                            && event.offset() > 0
                            && event.getCheckpointCounter() > latest.ceiling()
                            && event.getCheckpointCounter() <= clockCounter) {
                        changes.put(SentinelEpoch.KEY, latest.addClockFence(clockCounter));
                        changes.put(LostCounters.KEY, new LostCounters(clockCounter));
                    }
                })
                .thenApply(SentinelEpoch::readFrom);
    }

    void reportDamage(long epoch, String reason) {
        if (guard.findRefusal().isPresent()
                || epoch < SentinelEpoch.readFrom(metadata.getView()).epoch()
                || !epochsBeingReplaced.add(epoch)) {
            return;
        }
        // A stream reports each barrier below its rule set's lower bound as damage. After a restore of the nodes, that
        // bound can be
        // from a sentinel which this metadata never issued, so an epoch that only follows the ceiling would be reported
        // again.
        long boundCounter = metadata.getView().list(RuleSetRecord.TABLE).stream()
                .mapToLong(ruleSet -> RepairPlanner.adoptValue(CheckpointIds.toCounter(ruleSet.checkpointLowerBound())))
                .reduce(0, Math::max);
        Futures.onCompletion(
                replaceEpoch(latest -> latest.applyDamage(epoch, boundCounter), reason), (result, failure) -> {
                    epochsBeingReplaced.remove(epoch);
                    if (failure != null) {
                        LOG.warn(
                                "Cannot replace the damaged sentinel epoch={}; the stream will report it again.",
                                epoch,
                                failure);
                    }
                });
    }

    /**
     * Writes a bump that also raises the offset, if the checkpoint counter has yet to pass a fence. Returns empty if it
     * wrote none; an ordinary bump then follows, so that a conflict with another writer delays no stamp.
     */
    private OptionalLong bumpAboveFences(
            SentinelEpoch epoch, long minCounter, BsonDocument fields, BooleanSupplier acceptsConnection) {
        if (reachedCounter < epoch.firstCounter()) {
            offset = 0;
            reachedCounter = epoch.firstCounter();
        }
        long targetCounter = epoch.computeCounterAboveFences();
        if (reachedCounter >= targetCounter) {
            return OptionalLong.empty();
        }
        if (targetCounter > epoch.ceiling() && ceilingUpdate.isDone() && isSkipDue(targetCounter)) {
            ceilingUpdate = updateEpoch(SentinelEpoch::reserveAboveFences);
        }
        if (!(SentinelDocument.parse(store.readSentinel()) instanceof SentinelDocument current)
                || current.epoch() != epoch.epoch()
                || current.counter() < minCounter
                || current.getCheckpointCounter() > epoch.ceiling()) {
            return OptionalLong.empty();
        }
        offset = current.offset();
        reachedCounter = current.getCheckpointCounter();
        long newOffset = targetCounter - current.counter() - 1;
        if (newOffset <= offset || targetCounter > epoch.ceiling()) {
            return OptionalLong.empty();
        }
        // The write requires exactly the counter that was read, so however late it arrives it lowers no offset.
        OptionalLong counter = store.bumpSentinel(
                epoch.epoch(),
                current.counter(),
                current.counter() + 1,
                fields.clone().append(SentinelDocument.OFFSET_FIELD, new BsonInt64(newOffset)),
                acceptsConnection);
        if (counter.isPresent()) {
            offset = newOffset;
            reachedCounter = targetCounter;
        }
        return counter;
    }

    /** A bump also matches nothing on a deposed primary, so only the latest sentinel can show damage. */
    private void handleMismatch(SentinelEpoch epoch, long minCounter) throws InterruptedException, ExecutionException {
        guard.checkAccess();
        // The second read writes a marker, which must not reach the database of another cluster.
        guard.readSentinel();
        guard.throwIfRefused();
        Bytes observed = guard.readLatestSentinel();
        guard.throwIfRefused();
        if (observed != null
                && SentinelDocument.parse(observed) instanceof SentinelDocument document
                && document.epoch() == epoch.epoch()) {
            if (document.getCheckpointCounter() == epoch.ceiling()) {
                // The bumps used up the reserve while the metadata had no quorum. Nothing is damaged.
                updateEpoch(createCeilingRaise(epoch, epoch.ceiling())).get();
                return;
            }
            if (document.counter() >= minCounter
                    && document.offset() >= offset
                    && document.getCheckpointCounter() < epoch.ceiling()
                    && guard.getOwner().canBump(observed)) {
                return;
            }
        }
        guard.repeatVerification();
        String reason =
                "The sentinel was deleted, overwritten or restored from backup: it does not have epoch=%d and an integer counter in %d..%d."
                        .formatted(epoch.epoch(), minCounter, epoch.ceiling());
        // With an outdated record, the mismatch proves nothing.
        replaceEpoch(latest -> latest.equals(epoch) ? latest.createSuccessor(0, minCounter) : latest, reason)
                .get();
    }

    private UnaryOperator<SentinelEpoch> createCeilingRaise(SentinelEpoch bumped, long counter) {
        long clockCounter = clock.getLowerCounter();
        return latest -> latest.raiseCeiling(bumped.epoch(), counter, clockCounter);
    }

    private void runRepairStep() throws InterruptedException, ExecutionException {
        guard.checkAccess();
        Bytes observed = guard.readSentinel();
        guard.throwIfRefused();
        MetadataView latestView = metadata.readLatest().get();
        SentinelEpoch latest = SentinelEpoch.readFrom(latestView);
        Step step = RepairPlanner.planStep(SentinelDocument.parse(observed), latest, generateNonce());
        // The check can start a further epoch, which before the planner's own would hide a sentinel that is ahead.
        if (step instanceof WriteSentinel
                || (step instanceof UpdateEpoch planned && planned.next().installed())) {
            guard.prepareRepair(latestView);
            if (SentinelEpoch.readFrom(metadata.readLatest().get()).epoch() != latest.epoch()) {
                return;
            }
            guard.throwIfRefused();
        }
        if (step instanceof UpdateEpoch update) {
            if (update.next().epoch() > latest.epoch() && observed != null) {
                var lost = new LostCounters(update.next().firstCounter() - 1);
                metadata.update((metadataView, changes) -> {
                            if (SentinelEpoch.readFrom(metadataView).equals(update.expected())) {
                                changes.put(LostCounters.KEY, lost);
                            }
                        })
                        .get();
            }
            boolean changed = updateEpoch(current -> current.equals(update.expected()) ? update.next() : current)
                    .get();
            if (changed && update.next().epoch() > latest.epoch() && observed != null) {
                eventLog.recordEvent(SentinelError.SENTINEL_FOREIGN_EPOCH, null, """
                        The source has a sentinel that this cluster's metadata does not record; continuing above it with epoch=%d. \
                        Either the metadata was restored from a backup, or a cluster of an earlier release \
                        replicates the same database. Remedy: if this recurs, stop that cluster.\
                        """.formatted(
                                update.next().epoch()));
            }
        } else if (step instanceof WriteSentinel write
                && isSkipDue(latest.firstCounter())
                && installSentinel(observed, write.document(), latest)) {
            updateEpoch(current -> current.markInstalled(latest.epoch())).get();
            if (latest.epoch() > 1) {
                eventLog.recordEvent(
                        SentinelError.SENTINEL_REPAIRED,
                        null,
                        "The sentinel was rewritten with epoch=%d, counter=%d."
                                .formatted(latest.epoch(), latest.firstCounter()));
            }
        }
    }

    /** A stream can have started the epoch, and a copy that received it would match every later bump. */
    private boolean installSentinel(@Nullable Bytes observed, SentinelDocument document, SentinelEpoch epoch) {
        if (document.epoch() > 1) {
            guard.repeatVerification();
        }
        Generations generations = guard.getGenerationGuard().prepareRepair(observed, epoch);
        guard.throwIfRefused();
        BsonDocument replacement = SentinelGenerations.addGenerations(document.toBsonDocument(), generations);
        return store.replaceSentinel(observed, guard.getOwner().addName(replacement));
    }

    /** Each epoch or fence skips at least one second's worth of counters, so more frequent ones would outrun the clock. */
    private boolean isSkipDue(long nextCounter) {
        return nextCounter <= clock.getLowerCounter() || skipPermits.getAsBoolean();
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
        return metadata.update((metadataView, changes) -> {
                    SentinelEpoch current = SentinelEpoch.readFrom(metadataView);
                    SentinelEpoch next = transition.apply(current);
                    changed.set(!next.equals(current));
                    if (changed.get()) {
                        changes.put(SentinelEpoch.KEY, next);
                    }
                    SourceRecord source = SourceRecord.readFrom(metadataView);
                    // An operator's confirmation applies until an epoch is installed.
                    if (next.epoch() > current.epoch()
                            && !current.installed()
                            && current.epoch() > 0
                            && source.confirmedEpoch() == current.epoch()
                            && source.holdReason() == null) {
                        changes.put(SourceRecord.KEY, source.withConfirmation(next.epoch()));
                    }
                })
                .thenApply(metadataView -> changed.get());
    }

    private static long generateNonce() {
        return ThreadLocalRandom.current().nextLong();
    }
}
