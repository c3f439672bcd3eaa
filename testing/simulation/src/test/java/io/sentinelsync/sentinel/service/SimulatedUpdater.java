package io.sentinelsync.sentinel.service;

import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.sentinel.protocol.SentinelOwner;
import io.sentinelsync.source.Round;
import io.sentinelsync.source.SentinelStore;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** Gives the simulation the package-private {@link SentinelUpdater} and {@link OwnershipGuard} of one process. */
public final class SimulatedUpdater {
    private final OwnershipGuard guard;
    private final SentinelUpdater updater;

    public SimulatedUpdater(SentinelStore store, Metadata metadata, InstantSource clock) {
        EventLog eventLog = (code, streamId, message) -> {};
        guard = new OwnershipGuard(store, metadata, eventLog, new SentinelOwner(metadata.getClusterId()));
        updater = new SentinelUpdater(store, metadata, eventLog, guard, clock);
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

    /** Reads the sentinel as {@link SourceProbe} does, and returns the delay until the next read. Blocks. */
    public Duration probeSource() {
        guard.refreshState();
        return Duration.ofSeconds(guard.isVerified() ? 5 : 1);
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
}
