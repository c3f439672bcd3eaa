package io.sentinelsync.raft;

import io.sentinelsync.core.Bytes;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;

/**
 * Tells the leader's state machine of an entry as soon as a majority has synced it. Ratis does so later: it also waits
 * for the leader's own disk, then wakes its commit thread, then its apply thread, which may still be busy with earlier
 * entries. Thread-safe.
 */
final class QuorumTracker {
    /** The notification runs on an I/O thread, so larger entries are left to the apply thread. */
    private static final int MAX_ENTRY_BYTES = Fragments.MAX_FRAGMENT_BYTES;

    /** {@code entry} is null if it is too large. */
    private record PendingEntry(EntryId id, @Nullable Bytes entry) {}

    private final RatisMember member;

    /** Every entry that this member has appended as the leader and has not applied or announced, in log order. */
    private final Queue<PendingEntry> pendingEntries = new ConcurrentLinkedQueue<>();

    private final InlineSerialExecutor executor;
    private volatile long announcedIndex;

    QuorumTracker(RatisMember member) {
        this.member = member;
        executor = new InlineSerialExecutor(member.getHost().pool(), member::reportFailure);
    }

    /** Returns the highest index that a majority of {@code syncedIndexes}, one for each voter, has reached. */
    static long computeQuorumIndex(long... syncedIndexes) {
        return LongStream.of(syncedIndexes).sorted().toArray()[(syncedIndexes.length - 1) / 2];
    }

    /** Returns the index of the last announced entry. It is committed, although Ratis may not know that yet. */
    long getAnnouncedIndex() {
        return announcedIndex;
    }

    /** Must be called under Ratis's server lock for every entry that the leader appends. */
    void addEntry(EntryId id, Bytes entry) {
        pendingEntries.add(new PendingEntry(id, entry.length() <= MAX_ENTRY_BYTES ? entry : null));
    }

    /** Called when a follower has synced more entries, and when one is applied. */
    void announceEntries() {
        if (!pendingEntries.isEmpty()) {
            executor.execute(false, this::drainEntries);
        }
    }

    private void drainEntries() {
        PendingEntry next;
        while ((next = pendingEntries.peek()) != null) {
            long index = next.id().index();
            if (index > member.getAdapter().getAppliedIndex()
                    && next.id().term() == member.getDivision().getInfo().getCurrentTerm()) {
                if (next.entry() == null || !isOnQuorum(next.id())) {
                    return;
                }
                announcedIndex = index;
                member.getGroup().getStateMachine().onEntryCommitted(index, next.entry());
            }
            pendingEntries.remove();
        }
    }

    /** Raft's rule: an entry of the leader's own term is committed once a majority of the voters has synced it. */
    private boolean isOnQuorum(EntryId id) {
        RaftServer.Division division = member.getDivision();
        RaftConfiguration configuration = division.getRaftConf();
        if (configuration.getLogEntryIndex() > division.getRaftLog().getLastCommittedIndex()
                || !configuration.getPreviousPeers().isEmpty()) {
            // Ratis alone decides during a change of the voters.
            return false;
        }
        long[] syncedIndexes = configuration.getCurrentPeers().stream()
                .mapToLong(this::getSyncedIndex)
                .toArray();
        // Checked last: in a later term, the same indexes can belong to other entries.
        return computeQuorumIndex(syncedIndexes) >= id.index()
                && member.isRunning()
                && division.getInfo().getCurrentTerm() == id.term();
    }

    private long getSyncedIndex(RaftPeer voter) {
        if (voter.getId().equals(member.getDivision().getId())) {
            return member.getDivision().getRaftLog().getFlushIndex();
        }
        for (PipelinedAppender appender : member.getAppenders()) {
            if (appender.getFollowerId().equals(voter.getId()) && appender.isRunning()) {
                return appender.getMatchIndex();
            }
        }
        return -1;
    }
}
