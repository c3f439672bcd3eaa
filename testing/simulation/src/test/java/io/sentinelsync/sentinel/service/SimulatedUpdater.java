package io.sentinelsync.sentinel.service;

import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.sentinel.identity.OwnershipGuard;
import io.sentinelsync.sentinel.identity.SourceProbe;
import io.sentinelsync.sentinel.identity.SourceTakeover;
import io.sentinelsync.sentinel.protocol.AcknowledgedBump;
import io.sentinelsync.sentinel.protocol.SentinelOwner;
import io.sentinelsync.source.Round;
import io.sentinelsync.source.SentinelStore;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;

/** Gives the simulation the package-private {@link SentinelUpdater} and {@link OwnershipGuard} of one process. */
public final class SimulatedUpdater {
    private static final EventLog EVENT_LOG = (code, streamId, message) -> {};

    private final SentinelStore store;
    private final Metadata metadata;
    private final InstantSource clock;
    private final OwnershipGuard guard;
    private final SentinelUpdater updater;
    private Instant nextSkipTime = Instant.MIN;

    public SimulatedUpdater(SentinelStore store, Metadata metadata, InstantSource clock) {
        this.store = store;
        this.metadata = metadata;
        this.clock = clock;
        guard = new OwnershipGuard(store, metadata, EVENT_LOG, new SentinelOwner(metadata.getClusterId()));
        updater = new SentinelUpdater(store, metadata, EVENT_LOG, guard, clock, this::acquireSkipPermit);
    }

    /** Blocks. See {@link SentinelUpdater#writeBump}. */
    public boolean writeBump(List<Stamp> stamps, Round round) {
        try {
            return updater.writeBump(stamps, round);
        } catch (ExecutionException e) {
            throw ServiceException.from(e);
        } catch (InterruptedException e) {
            throw new IllegalStateException("Nothing interrupts a coroutine.", e);
        }
    }

    public AcknowledgedBump getLastBump() {
        return updater.getLastBump();
    }

    /** Reads the sentinel as {@link SourceProbe} does, and returns the delay until the next read. Blocks. */
    public Duration probeSource() {
        guard.refreshState();
        return Duration.ofSeconds(
                guard.isVerified() && guard.getGenerationGuard().isVerified() ? 5 : 1);
    }

    /** Blocks. See {@link SourceTakeover#takeOverSource}. */
    public void takeOverSource(SentinelEpoch exported, Consumer<Duration> sleep) {
        new SourceTakeover(
                        store,
                        metadata,
                        EVENT_LOG,
                        guard,
                        clock,
                        () -> sleep.accept(SourceTakeover.OBSERVATION_INTERVAL))
                .takeOverSource(exported, false);
    }

    public Optional<ServiceException> findRefusal() {
        return guard.findRefusal();
    }

    public Optional<ServiceException> findClientRefusal(String ruleSet) {
        return guard.getGenerationGuard().findClientRefusal(ruleSet);
    }

    public CompletableFuture<?> incrementGenerations() {
        return guard.getGenerationGuard().incrementPending();
    }

    public long getLastAcknowledgedCheckpointId() {
        return updater.getLastAcknowledgedCheckpointId();
    }

    public void reportDamage(long epoch, String reason) {
        updater.reportDamage(epoch, reason);
    }

    public CompletableFuture<Long> fenceAtClock() {
        return updater.fenceAtClock();
    }

    public CompletableFuture<SentinelEpoch> adoptLostCounters(SentinelDocument event) {
        return updater.adoptLostCounters(event);
    }

    private boolean acquireSkipPermit() {
        boolean isDue = !clock.instant().isBefore(nextSkipTime);
        if (isDue) {
            nextSkipTime = clock.instant().plusSeconds(1);
        }
        return isDue;
    }
}
