package io.sentinelsync.sentinel.service;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.SentinelError;
import io.sentinelsync.sentinel.protocol.SentinelOwner;
import io.sentinelsync.source.SentinelStore;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds whether this node may use its source. The state is per node, so one node with a wrong source URI does not stop
 * its cluster. Thread-safe.
 */
final class OwnershipGuard {
    private static final Logger LOG = LoggerFactory.getLogger(OwnershipGuard.class);

    private final SentinelStore store;
    private final Metadata metadata;
    private final EventLog eventLog;
    private final SentinelOwner owner;
    private final DatabaseCheck databaseCheck;

    @GuardedBy("this")
    private @Nullable ServiceException refusal;

    @GuardedBy("this")
    private boolean hasReadSentinel;

    private volatile @Nullable ServiceException readFailure;

    OwnershipGuard(SentinelStore store, Metadata metadata, EventLog eventLog, SentinelOwner owner) {
        this(store, metadata, eventLog, owner, new DatabaseCheck() {});
    }

    OwnershipGuard(
            SentinelStore store,
            Metadata metadata,
            EventLog eventLog,
            SentinelOwner owner,
            DatabaseCheck databaseCheck) {
        this.databaseCheck = databaseCheck;
        this.store = store;
        this.metadata = metadata;
        this.eventLog = eventLog;
        this.owner = owner;
    }

    SentinelOwner getOwner() {
        return owner;
    }

    Optional<ServiceException> findRefusal() {
        return findOwnerRefusal().or(databaseCheck::findRefusal);
    }

    /** Returns the refusal of a sentinel that another cluster or a later release wrote, which a takeover ends. */
    synchronized Optional<ServiceException> findOwnerRefusal() {
        return Optional.ofNullable(refusal);
    }

    /** Returns the failure of the last read of the sentinel, unless that read succeeded. */
    Optional<ServiceException> findReadFailure() {
        return Optional.ofNullable(readFailure);
    }

    /** Returns whether this node has read the sentinel and found no reason to refuse the source. */
    synchronized boolean isVerified() {
        return hasReadSentinel && readFailure == null && findRefusal().isEmpty();
    }

    /** Returns whether the first read of the sentinel has neither succeeded nor failed. */
    synchronized boolean isFirstReadPending() {
        return !hasReadSentinel && readFailure == null;
    }

    /** Reports that this node has just written a sentinel that names its cluster. */
    synchronized void clearRefusal() {
        refusal = null;
    }

    void throwIfRefused() {
        findRefusal().ifPresent(OwnershipGuard::throwCopy);
    }

    /** Throws the refusal that a takeover would not end. */
    void throwIfDatabaseRefused() {
        databaseCheck.findRefusal().ifPresent(OwnershipGuard::throwCopy);
    }

    /** Reads the sentinel and updates the refusal. A failed read changes nothing. Blocks. */
    void refreshState() {
        try {
            readSentinel();
        } catch (RuntimeException e) {
            LOG.debug("Cannot read the owner of the sentinel", e);
        }
    }

    /** Reads the sentinel, updates the refusal and returns what it has read. Blocks. */
    @Nullable
    Bytes readSentinel() {
        return readSentinel(false);
    }

    /** Like {@link #readSentinel()}, with {@link SentinelStore#readLatestSentinel}. A refused node must not call it. */
    @Nullable
    Bytes readLatestSentinel() {
        return readSentinel(true);
    }

    private @Nullable Bytes readSentinel(boolean needsLatest) {
        Bytes sentinel;
        try {
            sentinel = needsLatest ? store.readLatestSentinel() : store.readSentinel();
            readFailure = null;
        } catch (RuntimeException e) {
            readFailure = ServiceException.from(e);
            throw e;
        }
        SentinelEpoch epoch = SentinelEpoch.readFrom(metadata.getView());
        if (epoch.epoch() == 0) {
            epoch = SentinelEpoch.readFrom(metadata.readLatest().join());
        }
        ServiceException found = owner.findRefusal(sentinel, epoch).orElse(null);
        if (updateRefusal(found, owner.isNamedBy(sentinel)) && found != null) {
            eventLog.recordEvent(found::getCode, null, found.getMessage());
        }
        if (findOwnerRefusal().isEmpty()) {
            databaseCheck.inspectSentinel(sentinel);
        }
        return sentinel;
    }

    private static void throwCopy(ServiceException cause) {
        throw new ServiceException(cause::getCode, cause.getMessage());
    }

    /** Returns whether the node was not refused before. */
    private synchronized boolean updateRefusal(@Nullable ServiceException found, boolean isOwnSentinel) {
        ServiceException previous = refusal;
        hasReadSentinel = true;
        // When the owner's sentinel is deleted, a refused cluster must not create its own before the owner's repair.
        boolean keepsRefusal = found == null
                && !isOwnSentinel
                && previous != null
                && ServiceException.hasCode(previous, SentinelError.SOURCE_OWNED);
        if (!keepsRefusal) {
            refusal = found;
        }
        return previous == null;
    }
}
