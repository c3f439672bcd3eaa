package io.sentinelsync.raft;

import com.google.common.base.Throwables;
import io.sentinelsync.core.ServiceException;
import java.util.concurrent.atomic.AtomicBoolean;

/** The state of an open log that outlasts restarts of its Ratis server. Thread-safe. */
final class GroupContext {
    private final HostContext host;
    private final long groupId;
    private final LogDirectory directory;
    private final LogStateMachine stateMachine;
    private final RecoveryEvidence evidence;
    private final SoleVoterGuard soleVoterGuard = new SoleVoterGuard(this);
    private final AtomicBoolean stopped = new AtomicBoolean();
    private volatile EntryId minElectableEntry = EntryId.NONE;
    private volatile boolean unverified;

    GroupContext(HostContext host, long groupId, LogDirectory directory, LogStateMachine stateMachine) {
        this.host = host;
        this.groupId = groupId;
        this.directory = directory;
        this.stateMachine = stateMachine;
        evidence = new RecoveryEvidence(this, directory.getTermGapsFile());
    }

    HostContext getHost() {
        return host;
    }

    long getGroupId() {
        return groupId;
    }

    LogDirectory getDirectory() {
        return directory;
    }

    LogStateMachine getStateMachine() {
        return stateMachine;
    }

    /** Returns the entry that a candidate's log, the local one included, must reach to get this member's vote (I9). */
    EntryId getMinElectableEntry() {
        return minElectableEntry;
    }

    void setMinElectableEntry(EntryId minElectableEntry) {
        this.minElectableEntry = minElectableEntry;
    }

    RecoveryEvidence getEvidence() {
        return evidence;
    }

    SoleVoterGuard getSoleVoterGuard() {
        return soleVoterGuard;
    }

    boolean isUnverified() {
        return unverified;
    }

    void setUnverified(boolean unverified) {
        this.unverified = unverified;
    }

    /** Returns whether the log has been closed or has failed. */
    boolean isStopped() {
        return stopped.get();
    }

    void markStopped() {
        stopped.set(true);
    }

    /** Silences the member and reports its first failure to the node. */
    void reportFatalError(Throwable cause) {
        if (stopped.compareAndSet(false, true)) {
            host.onFatalError().accept(createFailure(cause));
        }
    }

    ServiceException createFailure(Throwable cause) {
        String remedy = cause instanceof DamagedFileException
                ? "no other member has this log, so restore the data directory from a backup, or empty it and run \"sentinel-sync metadata restore\""
                : "check the disk and its free space, then restart the node";
        String message = "The log of %s in %s failed: %s. The node stops. Remedy: %s."
                .formatted(this, directory, Throwables.getRootCause(cause), remedy);
        return new ServiceException(RaftError.LOG_FAILED, message, cause);
    }

    @Override
    public String toString() {
        return "group=%x on nodeId=%s".formatted(groupId, host.self().id());
    }
}
