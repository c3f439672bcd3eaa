package io.sentinelsync.sentinel.service;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.sentinelsync.cluster.metadata.ClusterError;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.RateLimitedLogger;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.sentinel.SentinelClient;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.SourceAddress;
import io.sentinelsync.sentinel.SourceRecord;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.sentinel.protocol.SentinelOwner;
import io.sentinelsync.source.SentinelStore;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Writes a reader's barriers while its node waits for a metadata quorum. The node's copy of the metadata can be stale, so
 * this class writes only while the sentinel matches that copy. It stamps no client's request and repairs nothing.
 * Thread-safe.
 */
public final class ProvisionalSentinel implements SentinelClient, AutoCloseable {
    private static final long POLL_INTERVAL_MILLIS = 200;

    private final RateLimitedLogger logger = new RateLimitedLogger(ProvisionalSentinel.class);
    private final SentinelStore store;
    private final SourceAddress address;
    private final SentinelOwner owner;
    private final MetadataView copy;
    private final SentinelEpoch epoch;
    private final AtomicReference<@Nullable Stamp> pendingBarrier = new AtomicReference<>();
    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("sentinel-provisional"));
    private volatile boolean isVerified;

    ProvisionalSentinel(SentinelStore store, SourceAddress address, long clusterId, MetadataView copy) {
        this.store = store;
        this.address = address;
        this.copy = copy;
        owner = new SentinelOwner(clusterId);
        epoch = SentinelEpoch.readFrom(copy);
    }

    public static ProvisionalSentinel start(
            SentinelStore store, SourceAddress address, long clusterId, MetadataView copy) {
        var sentinel = new ProvisionalSentinel(store, address, clusterId, copy);
        PeriodicTasks.scheduleTask(
                sentinel.executor, sentinel::pollSentinel, 0, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        return sentinel;
    }

    /** Returns whether {@code metadata} has this node's address and the copy's epoch, and awaits no operator. */
    public boolean isConfirmedBy(MetadataView metadata) {
        SourceRecord record = SourceRecord.readFrom(metadata);
        return record.hasAddress(address)
                && record.holdReason() == null
                && SentinelEpoch.readFrom(metadata).epoch() == epoch.epoch();
    }

    @Override
    public void requestBarrier(ShardId shardId, long nonce) {
        pendingBarrier.set(new Stamp.Barrier(shardId, nonce));
    }

    @Override
    public void requestCheckpoint(String ruleSet, long userKey, long nonce) {
        throw createRefusal();
    }

    @Override
    public void reportDamage(long damagedEpoch, String reason) {
        throw createRefusal();
    }

    @Override
    public CompletableFuture<?> fenceStream(StreamId streamId) {
        return failedFuture(createRefusal());
    }

    @Override
    public Optional<ServiceException> findRefusal() {
        return isVerified ? Optional.empty() : Optional.of(createRefusal());
    }

    /** A matching sentinel does not distinguish the cluster's database from a copy. */
    @Override
    public boolean isConnectionVerified() {
        return false;
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    /** Verifies the sentinel if it is unverified or a barrier is pending, and then writes that barrier. Blocks. */
    void pollSentinel() {
        if (!isConfirmedBy(copy) || (isVerified && pendingBarrier.get() == null)) {
            return;
        }
        try {
            SentinelDocument current = parseIfMatching(store.readSentinel());
            isVerified = current != null;
            Stamp barrier = pendingBarrier.getAndSet(null);
            if (current != null && barrier != null) {
                // The write requires exactly the counter that was read, so no other writer has raised the offset.
                store.bumpSentinel(
                        epoch.epoch(),
                        current.counter(),
                        current.counter() + 1,
                        owner.addName(SentinelDocument.encodeBumpFields(
                                ThreadLocalRandom.current().nextLong(), List.of(barrier))));
            }
        } catch (ServiceException e) {
            logger.atWarn().log("{}: Cannot write a barrier for the spool's reader. {}", e.getCode(), e.getMessage());
        }
    }

    private @Nullable SentinelDocument parseIfMatching(@Nullable Bytes sentinel) {
        return epoch.installed()
                        && owner.isNamedBy(sentinel)
                        && SentinelDocument.parse(sentinel) instanceof SentinelDocument document
                        && document.epoch() == epoch.epoch()
                        && document.counter() >= epoch.firstCounter()
                        && document.getCheckpointCounter() < epoch.ceiling()
                ? document
                : null;
    }

    private ServiceException createRefusal() {
        return new ServiceException(
                ClusterError.METADATA_UNAVAILABLE, """
                Without a metadata quorum, this node reads source=%s only while its copy of the metadata records that \
                address, and the sentinel has clusterId=%s, epoch=%d and a counter below ceiling=%d.\
                """.formatted(address, owner, epoch.epoch(), epoch.ceiling()));
    }
}
