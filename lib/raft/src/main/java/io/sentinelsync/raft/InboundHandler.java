package io.sentinelsync.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.client.impl.ClientProtoUtils;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.LifeCycle;

/**
 * Passes other members' messages to Ratis and enforces the minimum electable entry. Calls must be serialized: Ratis appends outside
 * its server lock, so a concurrent vote could be decided on a log that lacks entries about to be acknowledged.
 */
final class InboundHandler {
    private static final int MAX_APPLY_LAG_TO_LEAD = 256;

    private final RatisMember member;
    private final RaftServer.Division division;
    private final RatisTransport transport;
    private final AtomicLong startedTruncationCount = new AtomicLong();
    private final AtomicLong finishedTruncationCount = new AtomicLong();
    private CompletableFuture<?> lastDurableReply = completedFuture(null);
    private long lastLeaderTerm;

    /** The term of each candidate's latest pre-vote. */
    private final Map<RaftPeerId, Long> preVoteTerms = new HashMap<>();

    InboundHandler(RatisMember member, RaftServer.Division division, RatisTransport transport) {
        this.member = member;
        this.division = division;
        this.transport = transport;
    }

    /** Returns whether {@code request} changes the term, the role or the history ID, which waits for the disk. */
    boolean mayBlock(RaftProtocol.AppendRequest request) {
        DivisionInfo info = division.getInfo();
        return !info.isFollower()
                || info.getLeaderId() == null
                || info.getCurrentTerm() != request.body().getLeaderTerm()
                || request.header().historyId()
                        != member.getGroup().getDirectory().getManifest().historyId();
    }

    /**
     * Returns whether {@code request} has data, or would make the leader send the data that this member lacks. Other
     * requests let a member with a full disk keep its leader, and let that leader commit no-op entries. Thread-safe.
     */
    boolean needsDiskSpace(RaftProtocol.AppendRequest request) {
        return request.durable()
                && (request.body().getPreviousLog().getIndex()
                                > member.getLastEntry().index()
                        || request.body().getEntriesList().stream()
                                .anyMatch(entry -> !entry.getStateMachineLogEntry()
                                        .getLogData()
                                        .isEmpty()));
    }

    /**
     * Returns whether a current leader contradicts an entry that this member has committed, which happens when the
     * others resumed from old disks while it was away.
     */
    boolean hasDiverged(AppendEntriesRequestProto request) {
        long commitIndex = division.getRaftLog().getLastCommittedIndex();
        if (request.getLeaderTerm() < division.getInfo().getCurrentTerm()) {
            return false;
        }
        TermIndexProto previous = request.getPreviousLog();
        boolean diverged =
                request.hasPreviousLog() && contradictsCommit(previous.getTerm(), previous.getIndex(), commitIndex);
        for (LogEntryProto entry : request.getEntriesList()) {
            diverged |= contradictsCommit(entry.getTerm(), entry.getIndex(), commitIndex);
        }
        return diverged;
    }

    /** Records the end of the log before a leader of an unverified group can replace it. */
    void updateEvidence(RaftProtocol.AppendRequest request) {
        long leaderTerm = request.body().getLeaderTerm();
        if (leaderTerm < division.getInfo().getCurrentTerm()) {
            return;
        }
        if (!request.unverified()) {
            member.getGroup().getEvidence().clearGaps();
        } else if (leaderTerm != lastLeaderTerm) {
            member.getGroup().getEvidence().recordLogEnd(member.getLastEntry(), leaderTerm);
        }
        lastLeaderTerm = leaderTerm;
    }

    CompletableFuture<RaftProtocol.AppendReply> handleAppend(RaftProtocol.AppendRequest request) throws IOException {
        GroupContext group = member.getGroup();
        if (request.body().getLeaderTerm() >= division.getInfo().getCurrentTerm()) {
            adoptHistoryId(request);
            if (division.getInfo().isCandidate()) {
                transport.cancelCalls();
            }
            member.getElectionTimer()
                    .recordLeaderMessage(
                            request.header().sender(), request.body().getLeaderTerm());
            group.setUnverified(request.unverified());
            member.setReplicatedIndex(request.replicatedIndex());
        }
        CompletableFuture<AppendEntriesReplyProto> reply = appendEntries(request.body());
        if (request.durable()) {
            // Ratis acknowledges a resent entry at once, even if its first copy is still queued for the disk.
            reply = reply.thenCombine(lastDurableReply, (body, earlier) -> body);
            lastDurableReply = reply.exceptionally(failure -> null);
        } else if (!reply.isDone() && isFollowing(request.body().getLeaderTerm())) {
            // Ratis refuses a heartbeat at once, but completes an accepted one on a thread of each group. Without that
            // wait, the
            // replies to the heartbeats of one read share one write.
            reply = completedFuture(AppendEntriesReplyProto.newBuilder()
                    .setResult(AppendEntriesReplyProto.AppendResult.SUCCESS)
                    .setTerm(request.body().getLeaderTerm())
                    .build());
        }
        return reply.thenApply(body -> {
            if (!member.isRunning()) {
                throw new ServiceException(RaftError.LOG_CLOSED, "The log of %s has stopped.".formatted(group));
            }
            return new RaftProtocol.AppendReply(
                    canLead(),
                    member.getHost()
                            .stateProvider()
                            .isReachable(request.header().sender().id()),
                    body);
        });
    }

    /** Returns how many requests that can truncate the log have been passed to Ratis. Thread-safe. */
    long getStartedTruncationCount() {
        return startedTruncationCount.get();
    }

    /** Returns how many requests that can truncate the log have reached the disk or failed. Thread-safe. */
    long getFinishedTruncationCount() {
        return finishedTruncationCount.get();
    }

    RaftProtocol.VoteReply handleVote(RequestVoteRequestProto request) throws IOException {
        GroupContext group = member.getGroup();
        var candidateEntry = EntryId.of(TermIndex.valueOf(request.getCandidateLastEntry()));
        if (candidateEntry.precedes(group.getMinElectableEntry())) {
            throw new ServiceException(
                    RaftError.LOG_RECOVERING,
                    "The candidate's log ends at %s, before minElectableEntry=%s."
                            .formatted(candidateEntry, group.getMinElectableEntry()));
        }
        if (!request.getPreVote()
                && request.getCandidateTerm() > division.getInfo().getCurrentTerm()) {
            transport.cancelCalls();
        }
        if (division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING
                && !division.getRaftConf().getCurrentPeers().isEmpty()) {
            activateVoter();
        }
        // Ratis would ignore the vote of an empty member, which the minimum electable entry makes safe, and would close
        // a removed one.
        RaftPeerId candidate = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
        ElectionTimer timer = member.getElectionTimer();
        RequestVoteReplyProto reply = request.getPreVote()
                        && recordPreVote(candidate, request.getCandidateTerm())
                        && division.getInfo().isFollower()
                        && timer.isElectionOverdue()
                ? decidePreVote(request.getServerRequest(), candidate, candidateEntry)
                : requestRatisVote(request, candidate, candidateEntry).toBuilder()
                        .clearLastEntry()
                        .clearShouldShutdown()
                        .build();
        if (request.getPreVote()) {
            timer.recordPeerCampaign();
            boolean isGranted =
                    (reply.getServerReply().getSuccess() || timer.overridesRefusal(candidate, candidateEntry))
                            && timer.admitPreVote(candidate);
            reply = reply.toBuilder()
                    .setServerReply(reply.getServerReply().toBuilder().setSuccess(isGranted))
                    .build();
        }
        return new RaftProtocol.VoteReply(group.isUnverified(), reply);
    }

    /** Returns whether this member is a voter that Ratis keeps from campaigning until {@link #activateVoter}. Thread-safe. */
    boolean isInactiveVoter() {
        return division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING && isVoter(division.getId());
    }

    /**
     * Ends Ratis's STARTING state, in which it neither votes nor campaigns, with an empty heartbeat in the current term.
     * Only a leader's message ends it otherwise, so a group that lost its leader while adding this member could never
     * elect another.
     */
    void activateVoter() throws IOException {
        RaftPeerId senderId = Optional.ofNullable(division.getInfo().getLeaderId())
                .or(() -> division.getRaftConf().getAllPeers().stream()
                        .map(RaftPeer::getId)
                        .filter(id -> !id.equals(division.getId()))
                        .findFirst())
                .orElse(division.getId());
        division.getRaftServer()
                .appendEntries(AppendEntriesRequestProto.newBuilder()
                        .setServerRequest(ClientProtoUtils.toRaftRpcRequestProtoBuilder(
                                RaftGroupMemberId.valueOf(
                                        senderId, division.getMemberId().getGroupId()),
                                division.getId()))
                        .setLeaderTerm(division.getInfo().getCurrentTerm())
                        .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                        .build());
    }

    private CompletableFuture<AppendEntriesReplyProto> appendEntries(AppendEntriesRequestProto request)
            throws IOException {
        var protocol = (RaftServerAsynchronousProtocol) division;
        if (request.getEntriesCount() == 0
                || request.getEntries(0).getIndex() > member.getLastEntry().index()) {
            return protocol.appendEntriesAsync(request);
        }
        startedTruncationCount.incrementAndGet();
        try {
            return protocol.appendEntriesAsync(request)
                    .whenComplete((reply, failure) -> finishedTruncationCount.incrementAndGet());
        } catch (IOException | RuntimeException e) {
            finishedTruncationCount.incrementAndGet();
            throw e;
        }
    }

    /**
     * Holds Ratis's server lock, so that this member cannot win an election during the write. Its appenders would give the
     * followers its previous ID, and it would refuse their messages forever.
     */
    private void adoptHistoryId(RaftProtocol.AppendRequest request) throws IOException {
        LogDirectory directory = member.getGroup().getDirectory();
        if (request.header().historyId() != directory.getManifest().historyId()) {
            synchronized (division) {
                if (request.body().getLeaderTerm() >= division.getInfo().getCurrentTerm()) {
                    directory.writeHistoryId(request.header().historyId());
                }
            }
        }
    }

    /**
     * Ratis refuses a candidate outside this member's configuration, although only a leader can send the configuration that
     * has it. Such a request is therefore passed on in this member's own name. Ratis then compares the logs and stores the
     * term with a vote that no other candidate can get, and {@link RatisMember#surrenderOwnVote} keeps this member from using it.
     */
    private RequestVoteReplyProto requestRatisVote(
            RequestVoteRequestProto request, RaftPeerId candidate, EntryId candidateEntry) throws IOException {
        boolean usesOwnName = mayHaveMissedAddition(candidate, candidateEntry)
                && (request.getPreVote() || member.surrenderOwnVote(request.getCandidateTerm()));
        return division.getRaftServer()
                .requestVote(
                        usesOwnName
                                ? request.toBuilder()
                                        .setServerRequest(request.getServerRequest().toBuilder()
                                                .setRequestorId(division.getId().toByteString()))
                                        .build()
                                : request);
    }

    /**
     * A sole voter has missed nothing unless its disk is old. It has then resumed without the other members' bounds for its
     * votes (I9), so it must grant none.
     */
    private boolean mayHaveMissedAddition(RaftPeerId candidate, EntryId candidateEntry) {
        return !isVoter(candidate)
                && isVoter(division.getId())
                && division.getRaftConf().getCurrentPeers().size() > 1
                && member.getLastEntry().precedes(candidateEntry);
    }

    private boolean isVoter(RaftPeerId id) {
        return division.getRaftConf().getCurrentPeers().stream()
                .anyMatch(peer -> peer.getId().equals(id));
    }

    /** Returns whether the pre-vote is a repetition, which shows that the candidate's previous one has not led to an election. */
    private boolean recordPreVote(RaftPeerId candidate, long term) {
        return Objects.equals(preVoteTerms.put(candidate, term), term);
    }

    /**
     * Applies Ratis's rule for a follower without a leader. Ratis itself restarts its election timeout at each granted pre-vote,
     * so a candidate that cannot win, but has a shorter timeout, would keep this member from campaigning.
     */
    private RequestVoteReplyProto decidePreVote(
            RaftRpcRequestProto route, RaftPeerId candidate, EntryId candidateEntry) {
        boolean isEligible = isVoter(candidate) || mayHaveMissedAddition(candidate, candidateEntry);
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(RaftRpcReplyProto.newBuilder()
                        .setRequestorId(route.getRequestorId())
                        .setReplyId(route.getReplyId())
                        .setRaftGroupId(route.getRaftGroupId())
                        .setCallId(route.getCallId())
                        .setSuccess(isEligible && !candidateEntry.precedes(member.getLastEntry())))
                .setTerm(division.getInfo().getCurrentTerm())
                .build();
    }

    private boolean isFollowing(long term) {
        return division.getInfo().isFollower() && division.getInfo().getCurrentTerm() == term;
    }

    private boolean canLead() {
        return member.acceptsLeadership()
                && reachesMajority()
                && division.getRaftLog().getLastCommittedIndex()
                                - member.getAdapter().getAppliedIndex()
                        < MAX_APPLY_LAG_TO_LEAD;
    }

    /** Returns whether this node can call enough voters to win an election. They can call it even if it cannot. */
    private boolean reachesMajority() {
        Collection<RaftPeer> voters = division.getRaftConf().getCurrentPeers();
        int reachableCount = 0;
        for (RaftPeer voter : voters) {
            if (member.getHost()
                    .stateProvider()
                    .isReachable(new NodeId(voter.getId().toString()))) {
                reachableCount++;
            }
        }
        return 2 * reachableCount > voters.size();
    }

    private boolean contradictsCommit(long term, long index, long commitIndex) {
        if (index > commitIndex) {
            return false;
        }
        EntryId local = member.findEntryId(index);
        if (local != null) {
            return local.term() != term;
        }
        EntryId committed = member.findEntryId(commitIndex);
        return committed != null && term > committed.term();
    }
}
