package io.sentinelsync.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.server.storage.RaftStorage;
import org.jspecify.annotations.Nullable;

/** One run of a group's Ratis server: from the end of recovery until the log closes or a snapshot replaces it. */
final class RatisMember {
    private static final Duration CLOSE_REASON_TIMEOUT = Duration.ofSeconds(5);

    private final GroupContext group;
    private final StateMachineAdapter adapter;
    private final RatisTransport transport;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final LeaderOperations leader;
    private final QuorumTracker quorum;
    private final InboundHandler inbound;
    private final ElectionTimer electionTimer;
    private final ClosedSegmentReader closedSegments;
    private final List<PipelinedAppender> appenders = new CopyOnWriteArrayList<>();
    private final CountDownLatch outsideConfiguration = new CountDownLatch(1);
    private volatile long campaignAllowedNanos = System.nanoTime();
    private volatile long replicatedIndex;
    private volatile long surrenderedTerm = -1;
    private volatile boolean stopping;
    private volatile boolean electedWithShortLog;
    private volatile boolean electedWithoutMajority;

    /** {@code initialVoters} is the configuration of an empty log; without any, the member waits for a leader. */
    RatisMember(
            GroupContext group,
            List<Member> initialVoters,
            EntryId appliedEntry,
            long stateIndex,
            boolean campaignsFirst)
            throws IOException {
        this.group = group;
        quorum = new QuorumTracker(this);
        adapter = new StateMachineAdapter(this, group, appliedEntry, stateIndex);
        closedSegments = new ClosedSegmentReader(group.getDirectory());
        transport = new RatisTransport(this);
        RaftProperties properties = RatisSettings.createProperties(
                group.getDirectory().getStorageDirectory(),
                group.getHost().segmentBytes().getAsLong(),
                campaignsFirst);
        RaftConfigKeys.Rpc.setType(properties, new RatisRpcType());
        var parameters = new Parameters();
        parameters.put(RatisRpcType.TRANSPORT_PARAMETER, transport, RatisTransport.class);
        server = RaftServer.newBuilder()
                .setServerId(RatisPeers.toPeerId(group.getHost().self().id()))
                .setGroup(RaftGroup.valueOf(group.getDirectory().getRatisGroupId(), RatisPeers.toPeers(initialVoters)))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(properties)
                .setParameters(parameters)
                .setStateMachineRegistry(groupId -> {
                    RatisSettings.setCampaignDelay(properties);
                    return adapter;
                })
                .setThreadGroup(Thread.currentThread().getThreadGroup())
                .build();
        division = server.getDivision(group.getDirectory().getRatisGroupId());
        leader = new LeaderOperations(this, division);
        inbound = new InboundHandler(this, division, transport);
        electionTimer = new ElectionTimer(this, transport);
    }

    void startServer() throws IOException {
        server.start();
    }

    /** Stops the server and returns the index of the last entry in the state machine. */
    long stopServer() throws IOException {
        stopping = true;
        long stateIndex = adapter.detachStateMachine();
        transport.cancelCalls();
        // RaftServer.close() does not wait for its division, which would keep the directory locked.
        division.close();
        server.close();
        return stateIndex;
    }

    /** Reports {@code failure} as fatal unless it comes from a server that is closing. */
    void reportFailure(Throwable failure) {
        if (isRunning()) {
            group.reportFatalError(failure);
        }
    }

    boolean isRunning() {
        return !stopping
                && !electedWithShortLog
                && !electedWithoutMajority
                && !adapter.hasFragmentReadFailed()
                && !group.isStopped()
                && division.getInfo().isAlive();
    }

    GroupContext getGroup() {
        return group;
    }

    HostContext getHost() {
        return group.getHost();
    }

    RaftServer.Division getDivision() {
        return division;
    }

    StateMachineAdapter getAdapter() {
        return adapter;
    }

    LeaderOperations getLeaderOperations() {
        return leader;
    }

    QuorumTracker getQuorumTracker() {
        return quorum;
    }

    ElectionTimer getElectionTimer() {
        return electionTimer;
    }

    InboundHandler getInboundHandler() {
        return inbound;
    }

    /** Returns the running appenders, to which each adds itself; empty unless this member leads. */
    List<PipelinedAppender> getAppenders() {
        return appenders;
    }

    /** Returns the index that the leader last knew every member to hold. */
    long getReplicatedIndex() {
        return replicatedIndex;
    }

    void setReplicatedIndex(long replicatedIndex) {
        this.replicatedIndex = replicatedIndex;
    }

    /**
     * Returns whether Ratis closed the server because its configuration lacked this member. Can block, because Ratis
     * reports that reason only after it has closed.
     */
    boolean hasBeenOutsideConfiguration() {
        return Uninterruptibles.awaitUninterruptibly(outsideConfiguration, CLOSE_REASON_TIMEOUT);
    }

    void markOutsideConfiguration() {
        outsideConfiguration.countDown();
    }

    boolean isCaughtUp() {
        return !getLastEntry().precedes(group.getMinElectableEntry());
    }

    /** Unlike {@link #isCaughtUp}, this holds after a stop, which discards the entries that are queued for the disk. */
    boolean isCaughtUpOnDisk() {
        EntryId syncedEntry = findEntryId(division.getRaftLog().getFlushIndex());
        return isCaughtUp()
                && !Objects.requireNonNullElse(syncedEntry, EntryId.NONE).precedes(group.getMinElectableEntry());
    }

    /**
     * Silences a member that won an election before it had caught up. That needs no vote request, which could be refused,
     * while it replays a part of the log in which it was the sole voter.
     *
     * <p>Throws if the votes are of an earlier term, which Ratis does not check under its server lock. The exception keeps Ratis
     * from appending the term's first entry and leaves its server unusable until it is restarted.
     */
    void checkElection() {
        long term = division.getInfo().getCurrentTerm();
        if (!hasVoteMajority(term)) {
            electedWithoutMajority = true;
            throw new IllegalStateException("The member of %s has no majority in term=%d.".formatted(group, term));
        }
        if (!isCaughtUp()) {
            electedWithShortLog = true;
        } else if (group.isUnverified()) {
            group.getEvidence().recordLogEnd(getLastEntry(), term);
        }
    }

    /**
     * Returns true if this member has not reached {@code term}, so that it has no vote in it yet. It then counts its own vote
     * in no election up to that term, even in one that its timer starts at this moment.
     */
    boolean surrenderOwnVote(long term) {
        // Ratis takes the leadership under this lock, after it has raised the term.
        synchronized (division) {
            if (division.getInfo().getCurrentTerm() >= term) {
                return false;
            }
            surrenderedTerm = Math.max(surrenderedTerm, term);
            return true;
        }
    }

    /** Ratis needs no vote for a sole voter that is adding a second one. */
    private boolean hasVoteMajority(long term) {
        RaftConfiguration configuration = division.getRaftConf();
        long voteCount = configuration.getCurrentPeers().stream()
                .map(RaftPeer::getId)
                .filter(voter ->
                        voter.equals(division.getId()) ? term > surrenderedTerm : transport.hasGrantedVote(voter, term))
                .count();
        return 2 * voteCount > configuration.getCurrentPeers().size()
                || configuration.getPreviousPeers().stream()
                        .map(RaftPeer::getId)
                        .toList()
                        .equals(List.of(division.getId()));
    }

    boolean isElectedWithoutMajority() {
        return electedWithoutMajority;
    }

    boolean isElectedWithShortLog() {
        return electedWithShortLog;
    }

    /** Returns whether this node and its state machine would be a useful leader. Does not block. */
    boolean acceptsLeadership() {
        return getHost().acceptsLeadership().get()
                && !getHost().rpc().hasStalledLoop()
                && group.getStateMachine().canLead();
    }

    boolean mayCampaign() {
        return isRunning() && isCaughtUp() && System.nanoTime() - campaignAllowedNanos >= 0;
    }

    void deferCampaign(Duration delay) {
        campaignAllowedNanos = System.nanoTime() + delay.toNanos();
    }

    RaftProtocol.Header createHeader(Member receiver) {
        return new RaftProtocol.Header(
                group.getGroupId(),
                group.getDirectory().getManifest().historyId(),
                getHost().self(),
                receiver.id());
    }

    Optional<Member> findPeer(@Nullable RaftPeerId id) {
        return Optional.ofNullable(division.getRaftConf().getPeer(id)).map(RatisPeers::toMember);
    }

    EntryId getLastEntry() {
        TermIndex last = division.getRaftLog().getLastEntryTermIndex();
        return last != null
                ? EntryId.of(last)
                : group.getDirectory().getManifest().snapshotEntry();
    }

    /** Returns the ID of the record at {@code index}, or null if the log does not cover it. */
    @Nullable
    EntryId findEntryId(long index) {
        TermIndex found = index < 0 ? null : division.getRaftLog().getTermIndex(index);
        if (found != null) {
            return EntryId.of(found);
        }
        EntryId snapshotEntry = group.getDirectory().getManifest().snapshotEntry();
        return index == snapshotEntry.index() && index + 1 == getFirstIndex() ? snapshotEntry : null;
    }

    long getFirstIndex() {
        long startIndex = division.getRaftLog().getStartIndex();
        return startIndex >= 0
                ? startIndex
                : group.getDirectory().getManifest().snapshotEntry().index() + 1;
    }

    /** Like {@link #readRecord}, for a reader that can be far behind the end of the log. */
    LogEntryProto readCommittedRecord(long index) {
        LogEntryProto record = index < getFirstIndex()
                ? null
                : closedSegments.readRecord(index, division.getRaftLog().getLastCommittedIndex());
        return record != null ? record : readRecord(index);
    }

    LogEntryProto readRecord(long index) {
        long finishedTruncationCount = inbound.getFinishedTruncationCount();
        try {
            LogEntryProto record = division.getRaftLog().get(index);
            if (record != null) {
                return record;
            }
        } catch (RaftLogIOException | IllegalArgumentException e) {
            // A purge can delete the segment during the read, and a closed log refuses it.
            if (index >= getFirstIndex()) {
                // Ratis loads a segment without the log's lock, and truncates it in memory before it renames the file.
                if (inbound.getStartedTruncationCount() > finishedTruncationCount) {
                    throw new ServiceException(
                            RaftError.LOG_RECOVERING,
                            "The log of %s was truncated during the read of index=%d. Retry the read."
                                    .formatted(group, index),
                            e);
                }
                reportFailure(e);
            }
        }
        if (!isRunning()) {
            throw new ServiceException(RaftError.LOG_RECOVERING, "The log of %s is not running.".formatted(group));
        }
        throw new ServiceException(
                RaftError.LOG_PURGED,
                "index=%d is not in the log of %s, which starts at firstIndex=%d."
                        .formatted(index, group, getFirstIndex()));
    }
}
