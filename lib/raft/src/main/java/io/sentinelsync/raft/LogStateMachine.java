package io.sentinelsync.raft;

import io.sentinelsync.core.Bytes;
import java.io.IOException;
import java.nio.file.Path;

/**
 * The deterministic state that a {@link ReplicatedLog} drives. Entry indexes start at 1 and have gaps, because Raft's
 * own entries are not applied; index 0 means no entry.
 *
 * <p>Calls never overlap and each happens-before the next, but they come from several threads, and can start before
 * {@link RaftHost#openLog} returns. An exception from any method is fatal for the node.
 */
public interface LogStateMachine {
    /** Returns the index of the last entry in the state; replay starts after it. Read at open and after an install. */
    long getDurableIndex();

    /** Applies a committed entry. On the leader, the result completes {@link ReplicatedLog#append}. */
    Bytes apply(long index, Bytes entry);

    /**
     * Makes the applied state durable and returns the index through which the log may be purged. It must not exceed
     * what {@link #getDurableIndex} would return after a power loss; a lower value holds entries for readers. Called
     * every few seconds, also when idle. It delays {@link #apply}, so an implementation may start a background flush
     * and return the index of the previous one.
     */
    long flush();

    /**
     * Writes the applied state into {@code directory}, which does not exist yet (its parent does), and returns the
     * index of the last entry in it. Called only when another member needs it. It delays {@link #apply}, so prefer hard
     * links. Subdirectories are allowed.
     */
    long writeRaftSnapshot(Path directory) throws IOException;

    /** Durably replaces the state with the files in {@code directory}, which it may move. */
    void installRaftSnapshot(Path directory) throws IOException;

    /** Durably drops all state. Called at open when the state does not match the local log. */
    void reset() throws IOException;

    /** This member leads and has applied all entries of earlier leaders. Must not block. */
    default void onLeaderReady() {}

    /** Follows each {@link #onLeaderReady}, at the latest when the log closes. Must not block. */
    default void onLeadershipLost() {}

    /**
     * Reports on the leader that {@code entry} is committed, possibly before its {@link #apply}. Every earlier entry has
     * been reported or applied. Unlike the calls above, it can overlap others, also that apply, and must not block.
     */
    default void onEntryCommitted(long index, Bytes entry) {}

    /**
     * Throws if the state is damaged or cannot be written, which postpones the snapshot that would follow and is not fatal.
     * It may block for long, so it can overlap the other calls.
     */
    default void verifyState() {}

    /** Returns false to decline leadership transfers and to campaign last. Unlike the calls above, it comes at any time and must not block. */
    default boolean canLead() {
        return true;
    }

    /**
     * Returns true, constantly, if followers must learn of each commit at once, at the cost of a message. Otherwise they
     * learn of it with the next entry or within 50 ms.
     */
    default boolean needsPromptFollowerApply() {
        return false;
    }

    /** Returns false while this member must refuse its leader's entries and snapshots for lack of disk space. Must not block. */
    default boolean hasDiskSpace() {
        return true;
    }

    /** Returns true to accept entries, but no snapshot, although {@link #hasDiskSpace} is false. Must not block. */
    default boolean mayUseDiskReserve() {
        return false;
    }

    /** Reports the size of the leader's entries that this member has accepted, before it writes them. Must not block. */
    default void recordDiskWrite(long byteCount) {}

    /**
     * Returns true if the owner rebuilds a group that is {@link ReplicatedLog#isLost}. A sole voter then discards a damaged
     * log; otherwise it keeps the log and refuses to open it.
     */
    default boolean isRebuildable() {
        return false;
    }

    /** Returns the lowest index from which a reader of the log would resume after a crash. It comes at any time and must not block. */
    default long getLowestReaderIndex() {
        return Long.MAX_VALUE;
    }

    /** Returns how much log the disk can keep for other members that are behind. */
    default long getLogShareBytes() {
        return Long.MAX_VALUE;
    }

    /** Returns true while only throughput matters. The leader then hands over for a stopped disk, but not a slow one. Must not block. */
    default boolean isBulkLoading() {
        return false;
    }

    /**
     * Returns true on a leader that is behind its input and catching up, because a successor would repeat a part of that
     * work. It then hands over only for a fault, as during a bulk load. Must not block.
     */
    default boolean isReducingBacklog() {
        return false;
    }
}
