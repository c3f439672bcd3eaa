package io.sentinelsync.sentinel.identity;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.Generations;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.sentinel.ClockCounter;
import io.sentinelsync.sentinel.ParsedSentinel;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.SentinelError;
import io.sentinelsync.sentinel.SentinelGenerations;
import io.sentinelsync.sentinel.protocol.RepairPlanner;
import io.sentinelsync.sentinel.protocol.SentinelOwner;
import io.sentinelsync.source.SentinelStore;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.bson.BsonDocument;

/** Makes this cluster the owner of its source, in an epoch above every counter that any cluster has issued. Blocks. */
public final class SourceTakeover {
    /**
     * A running owner writes a keepalive barrier every second by default. The interval also exceeds the lead that a
     * stopped cluster's counter can have over the {@link ClockCounter}.
     */
    public static final Duration OBSERVATION_INTERVAL = Duration.ofSeconds(3);

    private final SentinelStore store;
    private final Metadata metadata;
    private final EventLog eventLog;
    private final OwnershipGuard guard;
    private final InstantSource clock;
    private final Runnable waitForOwner;

    public SourceTakeover(SentinelStore store, Metadata metadata, EventLog eventLog, OwnershipGuard guard) {
        this(
                store,
                metadata,
                eventLog,
                guard,
                InstantSource.system(),
                () -> Uninterruptibles.sleepUninterruptibly(OBSERVATION_INTERVAL));
    }

    /** {@code waitForOwner} returns after {@link #OBSERVATION_INTERVAL} on {@code clock}. */
    public SourceTakeover(
            SentinelStore store,
            Metadata metadata,
            EventLog eventLog,
            OwnershipGuard guard,
            InstantSource clock,
            Runnable waitForOwner) {
        this.store = store;
        this.metadata = metadata;
        this.eventLog = eventLog;
        this.guard = guard;
        this.clock = clock;
        this.waitForOwner = waitForOwner;
    }

    /** See {@code SentinelService.takeOverSource}. */
    public SentinelEpoch takeOverSource(SentinelEpoch exported, boolean isForced) {
        Bytes initial = store.readSentinel();
        waitForOwner.run();
        Bytes observed = guard.readSentinel();
        guard.throwIfDatabaseRefused();
        if (!isForced && guard.findOwnerRefusal().isPresent() && !Objects.equals(initial, observed)) {
            throw new ServiceException(SentinelError.SOURCE_OWNED, """
                    Another cluster is running on the source database: it wrote the sentinel in the last %d s. Nothing \
                    was changed. Remedy: check source.uri and source.database, or stop that cluster. `sentinel-sync \
                    cluster take-over --force` ends its replication.\
                    """.formatted(OBSERVATION_INTERVAL.toSeconds()));
        }
        ParsedSentinel parsed = SentinelDocument.parse(observed);
        // An export can be older than the lost cluster's last epoch, which only that cluster's sentinel shows.
        boolean isClockOnlyBound = exported.epoch() > 0
                && (!(parsed instanceof SentinelDocument) || guard.getOwner().isNamedBy(observed));
        var counterClock = new CounterClock(clock, store);
        long clockCounter = isClockOnlyBound ? counterClock.getHigherCounter() : counterClock.getLowerCounter();
        checkArgument(
                clockCounter > 0,
                "This node's clock shows time=%s, which is outside the years 2020 to 2087. Remedy: set the clock.",
                clock.instant());
        long usedEpoch = Math.max(exported.epoch(), RepairPlanner.adoptValue(parsed.epoch()));
        // A running owner issues further counters until the write below.
        long sentinelBound = parsed instanceof SentinelDocument document
                ? RepairPlanner.adoptValue(document.getCheckpointCounter()) + SentinelEpoch.MIN_RESERVED_COUNTERS
                : 0;
        long usedCounter = Math.max(clockCounter, Math.max(exported.ceiling(), sentinelBound));
        boolean hasOtherOwner = guard.findOwnerRefusal().isPresent();
        boolean isForeign = guard.findForeignRefusal().isPresent();
        MetadataView updated = metadata.update((metadataView, changes) -> {
                    SentinelEpoch successor =
                            SentinelEpoch.readFrom(metadataView).createSuccessor(usedEpoch, usedCounter);
                    changes.put(SentinelEpoch.KEY, successor);
                    guard.getGenerationGuard().adoptAtTakeover(metadataView, changes, observed, isForeign);
                    if (hasOtherOwner) {
                        GenerationGuard.withholdEarlierCheckpoints(metadataView, changes, successor);
                    }
                })
                .join();
        SentinelEpoch next = SentinelEpoch.readFrom(updated);
        SentinelOwner owner = guard.getOwner();
        // A sentinel writer installs the epoch, unless the guard stops it. It then finds this write and records it.
        if (guard.findOwnerRefusal().isPresent()) {
            var document = new SentinelDocument(
                    next.epoch(),
                    next.firstCounter(),
                    ThreadLocalRandom.current().nextLong(),
                    List.of(),
                    List.of());
            BsonDocument replacement =
                    SentinelGenerations.addGenerations(document.toBsonDocument(), Generations.readFrom(updated));
            if (!store.replaceSentinel(observed, owner.addName(replacement))
                    && !owner.isNamedBy(store.readSentinel())) {
                throw new ServiceException(
                        SentinelError.SOURCE_OWNED,
                        "Another cluster rewrote the sentinel during the takeover. Remedy: stop it and repeat the command.");
            }
            guard.clearRefusal();
        }
        eventLog.recordEvent(
                SentinelError.SOURCE_TAKEN_OVER,
                null,
                "An operator made clusterId=%s the owner of the source, with epoch=%d, counter=%d. Every stream re-snapshots."
                        .formatted(owner, next.epoch(), next.firstCounter()));
        return next;
    }
}
