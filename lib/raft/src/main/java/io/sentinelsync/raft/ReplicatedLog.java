package io.sentinelsync.raft;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One member's view of a Raft group. Thread-safe. Futures fail with a {@link RaftError}; callbacks must not block. */
public interface ReplicatedLog extends AutoCloseable {
    int MAX_ENTRY_BYTES = 32 << 20;
    int MAX_PENDING_ENTRIES = 4096;
    int MAX_PENDING_BYTES = 256 << 20;

    /**
     * Appends {@code entry} on the leader without blocking and completes with the result of its apply. Entries are
     * pipelined and logged in call order. After NOT_LEADER the entry may or may not commit.
     */
    CompletableFuture<Bytes> append(Bytes entry);

    /**
     * Commits an entry that is appended after this call, shared between concurrent callers, and completes with the
     * applied index. Local state then includes everything committed before the call. Leader only.
     */
    CompletableFuture<Long> commitNoOp();

    /**
     * Completes once the state machine has applied, or has been told of, everything that was committed before the call. While
     * a follower refuses entries for lack of disk space, it needs only a majority's answers to a heartbeat, so unlike {@link
     * #commitNoOp} it proves nothing about the followers' logs. Leader only, but in that state an elected member that is not
     * ready qualifies if it has applied every entry of its log. A ready leader also uses heartbeats while its log ends with many
     * no-op entries, which cannot be purged. Frequent calls on a busy log share its next entry, for which they wait up to 40 ms.
     */
    CompletableFuture<Void> confirmLeadership();

    /**
     * Reads the committed entry at {@code index}, which can block on the disk. Returns null for Raft's own entries.
     *
     * @throws ServiceException LOG_PURGED if {@code index} is below {@link #getFirstIndex}, or LOG_RECOVERING while
     *     this member restarts or truncates its log
     */
    @Nullable
    Bytes readEntry(long index) throws ServiceException;

    /** Returns the lowest index that {@link #readEntry} accepts; at most 1 if nothing was purged. */
    long getFirstIndex();

    /** Returns the index of the last applied entry, including Raft's own entries. */
    long getAppliedIndex();

    /** Returns true between {@code onLeaderReady} and {@code onLeadershipLost}. A hint, not a lease. */
    boolean isLeader();

    Optional<Member> getLeader();

    /** Returns the voters of the latest local configuration; empty while this member has not joined. */
    List<Member> getMembers();

    /**
     * Changes the voters one at a time. New members must have opened the log; they catch up before they count. A voter is
     * removed only after every addition, and only while a majority of the remaining voters responds. After a failure, the
     * completed steps stay. Leader only.
     */
    CompletableFuture<Void> setMembers(List<Member> members);

    /** Calls {@code onLeadershipLost} when the transfer starts, and {@code onLeaderReady} again if it then fails. */
    CompletableFuture<Void> transferLeadership(NodeId target);

    /**
     * Transfers leadership to the most suitable follower; does nothing if none can take it. A leader whose own disk or
     * state machine delays its first entry or a configuration steps down instead.
     */
    CompletableFuture<Void> handOverLeadership();

    /** Returns true on the leader if {@code follower} is caught up and able to lead now. */
    boolean canFollowerTakeOver(NodeId follower);

    /** Returns true on the leader if {@code follower} has been caught up, fast and able to lead for some seconds. */
    boolean isFollowerStable(NodeId follower);

    /** See {@link LogStateMachine#isBulkLoading}. */
    boolean isBulkLoading();

    /** See {@link LogStateMachine#isReducingBacklog}. */
    boolean isReducingBacklog();

    /** Returns true if every member is empty and none may found the group, so that it cannot start. */
    boolean isLost();

    /** Returns whether this member has synced every entry that the group had when the member started. */
    boolean isCaughtUp();

    /**
     * Returns false while a reader of the log is behind the Raft snapshot from which this member started, so that only other
     * members have its entries. See {@link LogStateMachine#getLowestReaderIndex}.
     */
    boolean hasEntriesForAllReaders();

    /** Returns the size of the log's files, as of the last few seconds. */
    long getLogBytes();

    /**
     * Returns true if the group resumed after a full outage or from a bare majority, where an old disk can hide the
     * loss of committed entries. A leader that can recompute them does so before it answers reads, then calls {@link
     * #markRecoveryVerified}. The flag is set before {@code onLeaderReady} and passes to later leaders.
     */
    boolean isRecoveryUnverified();

    void markRecoveryVerified();

    /**
     * Asks all members whether the unverified log has every committed entry, provided that a minority of their disks at
     * most was old or empty. Completes with false if that is unknown, as while a member is down. Leader only. Never fails.
     */
    CompletableFuture<Boolean> proveLogComplete();

    /** Deletes no entry for {@code duration}, which replaces that of an earlier call. Waits for a purge that is in progress. */
    void suspendPurges(Duration duration);

    /**
     * Writes this member's applied entries and its state while it runs, and returns the range of those entries. Blocks.
     *
     * @param hostDirectory becomes the directory of a {@link RaftHost}. It must be on the log's file system, for hard links
     * @param stateDirectory receives the files of {@link LogStateMachine#writeRaftSnapshot}
     */
    LogIndexRange writeBackup(Path hostDirectory, Path stateDirectory) throws IOException;

    /** Stops this member and keeps its files. Blocks; the state machine gets no call afterwards. */
    @Override
    void close();
}
