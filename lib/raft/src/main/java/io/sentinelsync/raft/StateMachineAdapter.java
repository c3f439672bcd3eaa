package io.sentinelsync.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.ByteBudget.Reservation;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** Drives a {@link LogStateMachine} from one Ratis server. Its monitor serializes all calls to the state machine. */
final class StateMachineAdapter extends BaseStateMachine {
    /** Carries the result of an apply to the local caller without a copy. */
    record Result(Bytes value) implements Message {
        @Override
        public ByteString getContent() {
            return ByteString.EMPTY;
        }
    }

    record Snapshot(EntryId lastEntry, LogEntryProto configuration) {}

    private static final long NOT_LEADING = -1;

    private final RatisMember member;
    private final GroupContext group;
    private final LogStateMachine stateMachine;
    private final @Nullable SnapshotInfo startSnapshot;
    private volatile long announcedTerm = NOT_LEADING;
    private volatile boolean suspended;
    private volatile long appliedIndex;
    private volatile long truncationCountAtLastApply;
    private volatile boolean fragmentReadFailed;

    /** Written only under the monitor. */
    private volatile long stateIndex;

    @GuardedBy("this")
    private EntryId lastCompleteEntry;

    @GuardedBy("this")
    private LogEntryProto configuration;

    @GuardedBy("this")
    private boolean detached;

    StateMachineAdapter(RatisMember member, GroupContext group, EntryId appliedEntry, long stateIndex)
            throws IOException {
        this.member = member;
        this.group = group;
        this.stateMachine = group.getStateMachine();
        this.stateIndex = stateIndex;
        appliedIndex = appliedEntry.index();
        lastCompleteEntry = appliedEntry;
        // The stored configuration is committed, so it is valid for a snapshot even if it follows appliedEntry.
        configuration = group.getDirectory().readConfiguration().orElse(LogEntryProto.getDefaultInstance());
        startSnapshot = appliedEntry.equals(EntryId.NONE)
                ? null
                : new FileListSnapshotInfo(List.of(), appliedEntry.toTermIndex());
        setLastAppliedTermIndex(appliedEntry.toTermIndex());
    }

    long getAppliedIndex() {
        return appliedIndex;
    }

    /** Returns how many applied records follow the last entry with data. No purge can delete them. Does not block. */
    long countRecordsAfterData() {
        return appliedIndex - stateIndex;
    }

    /** Returns whether a truncation can have overlapped the read of the record after the last applied one. */
    boolean hasTruncationSinceLastApply() {
        return member.getInboundHandler().getStartedTruncationCount() > truncationCountAtLastApply;
    }

    /** Returns whether a truncation or a stop made an entry unreadable, so that this server applies no more entries. */
    boolean hasFragmentReadFailed() {
        return fragmentReadFailed;
    }

    /** Returns whether the state machine has received {@code onLeaderReady} in the current term. */
    boolean isLeading() {
        long term = announcedTerm;
        return term != NOT_LEADING && term == findLeadingTerm();
    }

    /** Withdraws leadership from the state machine during a transfer, in which Ratis refuses entries. */
    void setSuspended(boolean suspended) {
        this.suspended = suspended;
    }

    synchronized void announceLeadership() {
        long term = detached ? NOT_LEADING : findLeadingTerm();
        if (term == announcedTerm) {
            return;
        }
        try {
            if (announcedTerm != NOT_LEADING) {
                announcedTerm = NOT_LEADING;
                stateMachine.onLeadershipLost();
            }
            if (term != NOT_LEADING) {
                announcedTerm = term;
                stateMachine.onLeaderReady();
            }
        } catch (RuntimeException | Error e) {
            group.reportFatalError(e);
        }
    }

    synchronized long flushState() {
        return detached ? 0 : Math.min(stateMachine.flush(), stateIndex);
    }

    /** Works before the leader is ready, because its first entry cannot commit while a majority needs a snapshot. */
    synchronized Snapshot writeRaftSnapshot(Path directory) throws IOException {
        checkHasState();
        try {
            return writeState(directory);
        } catch (IOException | RuntimeException e) {
            group.reportFatalError(e);
            throw e;
        }
    }

    /** Like {@link #writeRaftSnapshot}, but a failure does not stop the node. */
    synchronized Snapshot writeState(Path directory) throws IOException {
        checkHasState();
        stateMachine.writeRaftSnapshot(directory);
        return new Snapshot(lastCompleteEntry, configuration);
    }

    private synchronized void checkHasState() throws IOException {
        if (detached || !configuration.hasConfigurationEntry()) {
            throw new IOException("The log is closed or has applied no configuration");
        }
    }

    /** Ends all calls to the state machine and returns the index of the last entry in its state. */
    synchronized long detachStateMachine() {
        detached = true;
        announceLeadership();
        return stateIndex;
    }

    @Override
    public @Nullable SnapshotInfo getLatestSnapshot() {
        return startSnapshot;
    }

    /**
     * After a restart, all logs of a node replay their large entries at the same time. An apply waits only for other applies of the node,
     * which need nothing to finish, so it never depends on a leader or on another node.
     */
    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        int fragmentCount = Fragments.getFragmentCount(transaction.getLogEntry());
        if (fragmentCount <= 1) {
            return applyRecord(transaction);
        }
        try (Reservation reservation =
                group.getHost().applyBudget().reserveBytes((long) fragmentCount * Fragments.MAX_FRAGMENT_BYTES)) {
            reservation.getGrant().join();
            return applyRecord(transaction);
        } finally {
            CacheEviction.requestEviction(member.getDivision().getRaftLog());
        }
    }

    private synchronized CompletableFuture<Message> applyRecord(TransactionContext transaction) {
        if (detached) {
            // Ratis applies the remaining committed entries while it closes; LeaderOperations fails their callers.
            return completedFuture(Message.EMPTY);
        }
        LogEntryProto record = transaction.getLogEntry();
        Bytes result = Bytes.EMPTY;
        try {
            Bytes entry = Fragments.joinEntry(record, member::readRecord);
            if (entry != null) {
                result = stateMachine.apply(record.getIndex(), entry);
                stateIndex = record.getIndex();
            }
        } catch (RuntimeException | Error e) {
            if (ServiceException.hasCode(e, RaftError.LOG_RECOVERING)) {
                fragmentReadFailed = true;
            } else {
                group.reportFatalError(e);
            }
            detachStateMachine();
            return completedFuture(Message.EMPTY);
        }
        if (!Fragments.isIncomplete(record)) {
            lastCompleteEntry = new EntryId(record.getTerm(), record.getIndex());
        }
        truncationCountAtLastApply = member.getInboundHandler().getFinishedTruncationCount();
        appliedIndex = record.getIndex();
        updateLastAppliedTermIndex(record.getTerm(), record.getIndex());
        member.getQuorumTracker().announceEntries();
        return completedFuture(new Result(result));
    }

    @Override
    public synchronized void notifyConfigurationChanged(long term, long index, RaftConfigurationProto voters) {
        configuration = LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setConfigurationEntry(voters)
                .build();
        // The first entry of every term is a configuration.
        if (!detached && group.isUnverified() && TermGaps.isGap(lastCompleteEntry, term)) {
            EntryId lastKept = Objects.requireNonNullElse(member.findEntryId(index - 1), lastCompleteEntry);
            List<Member> allVoters =
                    RatisPeers.toMembers(member.getDivision().getRaftConf().getAllPeers());
            group.getEvidence().recordGap(new TermGaps.Gap(lastKept, term, allVoters));
        }
        lastCompleteEntry = new EntryId(term, index);
        if (!detached) {
            group.getSoleVoterGuard().recordConfiguration(configuration);
            appliedIndex = index;
        }
    }

    @Override
    public void notifyLeaderChanged(RaftGroupMemberId self, RaftPeerId leaderId) {
        if (self.getPeerId().equals(leaderId)) {
            member.checkElection();
        }
    }

    @Override
    public void notifyLeaderReady() {
        announceLeadership();
    }

    @Override
    public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
        member.getLeaderOperations().failPendingRecords();
        // Ratis holds its server lock here, which an apply that appends would wait for.
        group.getHost().pool().execute(this::announceLeadership);
    }

    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
        group.reportFatalError(cause);
    }

    @Override
    public void notifyServerShutdown(RoleInfoProto role, boolean wholeServer) {
        if (!wholeServer) {
            member.markOutsideConfiguration();
        }
    }

    /** Ratis calls this before it closes the log, also when it closes the server by itself. */
    @Override
    public void close() {
        CacheEviction.stopThread(member.getDivision().getRaftLog());
    }

    private long findLeadingTerm() {
        DivisionInfo info = member.getDivision().getInfo();
        long term = info.getCurrentTerm();
        return !suspended && member.isRunning() && info.isLeader() && info.isLeaderReady() ? term : NOT_LEADING;
    }
}
