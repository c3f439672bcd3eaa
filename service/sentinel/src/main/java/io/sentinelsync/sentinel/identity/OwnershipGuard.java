package io.sentinelsync.sentinel.identity;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.sentinel.ParsedSentinel;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.SentinelError;
import io.sentinelsync.sentinel.SourceRecord;
import io.sentinelsync.sentinel.protocol.SentinelOwner;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.SourceException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds whether this node may use its source. The state is per node, so one node with a wrong source URI does not stop
 * its cluster. A {@link ForeignOwnerRecord} decides only while this node reads no sentinel that names an owner. Thread-safe.
 */
public final class OwnershipGuard {
    private static final Logger LOG = LoggerFactory.getLogger(OwnershipGuard.class);

    private final SentinelStore store;
    private final Metadata metadata;
    private final EventLog eventLog;
    private final SentinelOwner owner;
    private final DatabaseCheck databaseCheck;
    private final GenerationGuard generationGuard;

    @GuardedBy("this")
    private @Nullable ServiceException refusal;

    @GuardedBy("this")
    private boolean hasReadSentinel;

    private volatile @Nullable ServiceException readFailure;
    private volatile boolean hasReadMalformedSentinel;

    /** Whether this node has stored, or is storing, its current refusal. It does so once, because peers can remove the record. */
    private final AtomicBoolean isRefusalStored = new AtomicBoolean();

    public OwnershipGuard(SentinelStore store, Metadata metadata, EventLog eventLog, SentinelOwner owner) {
        this(store, metadata, eventLog, owner, new DatabaseCheck() {});
    }

    public OwnershipGuard(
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
        generationGuard = new GenerationGuard(metadata, eventLog);
    }

    public SentinelOwner getOwner() {
        return owner;
    }

    public GenerationGuard getGenerationGuard() {
        return generationGuard;
    }

    public Optional<ServiceException> findRefusal() {
        return findOwnerRefusal().or(databaseCheck::findRefusal);
    }

    /** Returns the refusal that a takeover ends: that of {@link #findForeignRefusal}, or of an outdated membership. */
    public Optional<ServiceException> findOwnerRefusal() {
        return findForeignRefusal().or(generationGuard::findRefusal);
    }

    /** Returns the refusal of a sentinel that another cluster or a later release wrote. */
    synchronized Optional<ServiceException> findForeignRefusal() {
        boolean hasCurrentRead = hasReadSentinel && readFailure == null && store.isReachable();
        return refusal != null || hasCurrentRead
                ? Optional.ofNullable(refusal)
                : ForeignOwnerRecord.findRefusal(metadata.getView());
    }

    /** Returns the failure of the last read of the sentinel, unless that read succeeded. */
    public Optional<ServiceException> findReadFailure() {
        return Optional.ofNullable(readFailure);
    }

    /** Returns whether this node has read the sentinel and found no reason to refuse the source. */
    public synchronized boolean isVerified() {
        return hasReadSentinel && readFailure == null && findRefusal().isEmpty();
    }

    /** Returns whether the first read of the sentinel has neither succeeded nor failed. */
    public synchronized boolean isFirstReadPending() {
        return !hasReadSentinel && readFailure == null;
    }

    /** Returns whether the last read found a sentinel that no release can have written. */
    public boolean hasReadMalformedSentinel() {
        return hasReadMalformedSentinel;
    }

    /** Reports that this node has just written a sentinel that names its cluster. */
    synchronized void clearRefusal() {
        refusal = null;
    }

    public void throwIfRefused() {
        findRefusal().ifPresent(OwnershipGuard::throwCopy);
    }

    /** See {@link DatabaseCheck#prepareRepair}. */
    public void prepareRepair(MetadataView latest) {
        databaseCheck.prepareRepair(latest);
    }

    public boolean needsVerification() {
        return databaseCheck.needsVerification();
    }

    /** See {@link DatabaseCheck#repeatVerification}. No other cluster may own the source. */
    public void repeatVerification() {
        databaseCheck.repeatVerification();
    }

    /** Throws unless this node may use the source now. Blocks only after a new connection to the source. */
    public void checkAccess() {
        throwIfRefused();
        if (databaseCheck.needsVerification()) {
            // The verification writes a marker, which must not reach the database of another cluster.
            readSentinel();
            throwIfRefused();
            databaseCheck.verifyConnection();
        }
    }

    /**
     * Like {@link #checkAccess}, but returns false instead of throwing if too few peers answer. The node may then only keep the
     * streams' positions from expiring: it may record events that it does not serve, and write its reader's barriers.
     */
    public boolean checkReaderAccess() {
        if (!databaseCheck.isConnectionUndecided()) {
            try {
                checkAccess();
                return true;
            } catch (SourceException e) {
                if (!databaseCheck.isConnectionUndecided()) {
                    throw e;
                }
            }
        }
        throwIfRefused();
        return false;
    }

    /** Throws the refusal that a takeover would not end. */
    void throwIfDatabaseRefused() {
        databaseCheck.findRefusal().ifPresent(OwnershipGuard::throwCopy);
    }

    /** Reads the sentinel and updates the refusal. A failed read changes nothing. Blocks. */
    public void refreshState() {
        try {
            readSentinel();
        } catch (RuntimeException e) {
            LOG.debug("Cannot read the owner of the sentinel", e);
        }
    }

    /** Reads the sentinel, updates the refusal and returns what it has read. Blocks. */
    @Nullable
    public Bytes readSentinel() {
        return readSentinel(false);
    }

    /** Like {@link #readSentinel()}, with {@link SentinelStore#readLatestSentinel}. A refused node must not call it. */
    @Nullable
    public Bytes readLatestSentinel() {
        return readSentinel(true);
    }

    private @Nullable Bytes readSentinel(boolean needsLatest) {
        // Only a read that began after the record was stored can show that it is obsolete.
        Optional<ForeignOwnerRecord> storedBeforeRead = metadata.getView().get(ForeignOwnerRecord.KEY);
        Bytes sentinel;
        try {
            sentinel = needsLatest ? store.readLatestSentinel() : store.readSentinel();
            readFailure = null;
        } catch (RuntimeException e) {
            readFailure = ServiceException.from(e);
            throw e;
        }
        hasReadMalformedSentinel =
                sentinel != null && SentinelDocument.parse(sentinel) instanceof ParsedSentinel.Malformed;
        SentinelEpoch epoch = SentinelEpoch.readFrom(metadata.getView());
        if (epoch.epoch() == 0) {
            epoch = SentinelEpoch.readFrom(metadata.readLatest().join());
        }
        ServiceException found = owner.findRefusal(sentinel, epoch).orElse(null);
        if (owner.isNamedBy(sentinel)) {
            isRefusalStored.set(false);
            storedBeforeRead.ifPresent(this::removeRecord);
        } else if (found == null) {
            found = ForeignOwnerRecord.findRefusal(metadata.getView()).orElse(null);
        } else if (ServiceException.hasCode(found, SentinelError.SOURCE_OWNED)) {
            storeRefusal(found);
        }
        if (found == null && databaseCheck.hasRecordedAddress()) {
            generationGuard.inspectSentinel(sentinel);
        }
        if (updateRefusal(found, owner.isNamedBy(sentinel)) && found != null) {
            eventLog.recordEvent(found::getCode, null, found.getMessage());
        }
        if (findOwnerRefusal().isEmpty()) {
            databaseCheck.inspectSentinel(sentinel);
        }
        return sentinel;
    }

    /** The next read repeats a failed update. */
    private void storeRefusal(ServiceException found) {
        if (databaseCheck.hasRecordedAddress() && !isRefusalStored.getAndSet(true)) {
            var record = new ForeignOwnerRecord(
                    SourceRecord.readFrom(metadata.getView()).listAddresses(), found.getMessage());
            Futures.onCompletion(
                    metadata.update((metadataView, changes) -> changes.put(ForeignOwnerRecord.KEY, record)),
                    (updated, failure) -> isRefusalStored.set(failure == null));
        }
    }

    /** The next read repeats a failed update. */
    private void removeRecord(ForeignOwnerRecord record) {
        Futures.ignoreResult(metadata.update((metadataView, changes) -> {
            if (metadataView.get(ForeignOwnerRecord.KEY).equals(Optional.of(record))) {
                changes.remove(ForeignOwnerRecord.KEY);
            }
        }));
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
