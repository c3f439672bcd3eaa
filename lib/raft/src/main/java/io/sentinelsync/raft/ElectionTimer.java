package io.sentinelsync.raft;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.Futures;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.client.impl.ClientProtoUtils;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts an election a fixed time after the leader falls silent, or as soon as its connections have closed, once a pre-vote shows that a majority has lost the leader
 * too. Ratis's own timer samples once per random timeout, so it needs up to twice as long, and lets two followers split the
 * vote. It takes over after a second, or after an election has failed. A member whose own node has had delays waits longer for a
 * connected leader: see {@link LocalDelayTracker}. Thread-safe; the monitor is never held during a call to Ratis.
 */
final class ElectionTimer {
    private static final Logger LOG = LoggerFactory.getLogger(ElectionTimer.class);
    private static final int SILENT_TICKS = FailureTimeouts.scaleCount(7);
    /** Followers take turns, in an order that differs between groups so that the new leaders are spread. */
    private static final int TICKS_PER_TURN = FailureTimeouts.scaleCount(2);

    private static final int FALLBACK_TICKS = FailureTimeouts.scaleCount(20);
    /** Leaves the other members this timer's turns and one timeout of Ratis's. */
    private static final int DECLINING_TICKS = 2 * FALLBACK_TICKS;

    private static final int PRE_VOTE_VALIDITY_TICKS = FailureTimeouts.scaleCount(4);

    /** A quarter of a wiped founder's shortest wait for contact. Not scaled, like the interval of heartbeats. */
    private static final int PROBE_INTERVAL_TICKS = 3;

    private record Leader(RaftPeerId id, Address address, long term) {}

    private final RatisMember member;
    private final RatisTransport transport;
    /** Ratis forgets the leader when its own timer expires. */
    private volatile @Nullable Leader lastLeader;

    private final AtomicInteger silentTicks = new AtomicInteger();

    @GuardedBy("this")
    private int deferredUntilTick;

    @GuardedBy("this")
    private int wonUntilTick;

    /** The ticks of the leader's silence that {@link #silentTicks} omits because of this node's own delays. */
    @GuardedBy("this")
    private int toleratedTicks;

    @GuardedBy("this")
    private boolean hasPeerLostLeader;

    ElectionTimer(RatisMember member, RatisTransport transport) {
        this.member = member;
        this.transport = transport;
    }

    synchronized void recordLeaderMessage(Member leader, long term) {
        Leader known = lastLeader;
        if (known == null || known.term() != term) {
            lastLeader = new Leader(RatisPeers.toPeerId(leader.id()), leader.address(), term);
        }
        resetTicks();
    }

    /** Records that the group has a leader, which can be this member. */
    synchronized void resetTicks() {
        silentTicks.set(0);
        deferredUntilTick = 0;
        wonUntilTick = 0;
        toleratedTicks = 0;
        hasPeerLostLeader = false;
    }

    /** Ends the tolerance of the leader's silence, because a candidate with a shorter log cannot win by itself. */
    synchronized void recordPeerCampaign() {
        hasPeerLostLeader = true;
    }

    /** Returns whether this member must not campaign yet, because its own node has had delays like the leader's. */
    boolean toleratesSilence() {
        Leader leader = lastLeader;
        if (leader == null
                || leader.term() != member.getDivision().getInfo().getCurrentTerm()
                || isDisconnected(leader)) {
            return false;
        }
        int maxTicks = member.getHost().localDelays().computeToleratedTicks(System.nanoTime());
        synchronized (this) {
            return !hasPeerLostLeader && silentTicks.get() < SILENT_TICKS && SILENT_TICKS + toleratedTicks < maxTicks;
        }
    }

    /**
     * Returns whether a pre-vote that Ratis has refused is granted nevertheless. Ratis trusts its leader for 250 ms after
     * the last message, even if that leader's process has exited.
     */
    boolean overridesRefusal(RaftPeerId candidate, EntryId candidateEntry) {
        Leader leader = lastLeader;
        return leader != null
                && isDisconnected(leader)
                && isActive()
                && listFollowers(leader.id()).contains(candidate)
                && !candidateEntry.precedes(member.getLastEntry());
    }

    /**
     * Returns whether a granted pre-vote stands. Of two concurrent candidates only one proceeds: one that has
     * won refuses the other, and otherwise the later turn defers to the earlier.
     */
    boolean admitPreVote(RaftPeerId candidate) {
        Leader leader = lastLeader;
        List<RaftPeerId> followers = leader == null ? List.of() : listFollowers(leader.id());
        boolean isEarlier = followers.indexOf(candidate)
                < followers.indexOf(member.getDivision().getId());
        synchronized (this) {
            if (isEarlier) {
                deferredUntilTick = Math.max(SILENT_TICKS, silentTicks.get()) + PRE_VOTE_VALIDITY_TICKS;
            }
            return !hasWonPreVote();
        }
    }

    /** Returns whether this timer starts the next election. Ratis allows that only with an entry of the current term. */
    boolean isActive() {
        Leader leader = lastLeader;
        return leader != null
                && silentTicks.get() < FALLBACK_TICKS
                && leader.term() == member.getDivision().getInfo().getCurrentTerm()
                && leader.term() == member.getLastEntry().term();
    }

    /**
     * Returns whether this member must not campaign yet, because its host or its state machine declines leadership. It
     * campaigns if no other member wins, because it may have the only complete log, or all members may decline.
     */
    boolean isDeclining() {
        return !isElectionOverdue() && !member.acceptsLeadership();
    }

    /** Returns whether several elections could have ended since the last message of a leader. */
    boolean isElectionOverdue() {
        return silentTicks.get() >= DECLINING_TICKS;
    }

    /** Counts ticks instead of time, so that a pause of this process is not taken for the leader's silence. */
    void onTick() {
        if (silentTicks.get() == SILENT_TICKS - 1 && toleratesSilence()) {
            if (countToleratedTick() % PROBE_INTERVAL_TICKS == 0) {
                probeVoters();
            }
            return;
        }
        Leader leader = lastLeader;
        int minTicks = leader != null && isDisconnected(leader) ? SILENT_TICKS : 0;
        int overdueTicks = silentTicks.updateAndGet(ticks -> Math.max(minTicks, ticks + 1)) - SILENT_TICKS;
        if (overdueTicks >= 0 && overdueTicks % PROBE_INTERVAL_TICKS == 0) {
            probeVoters();
        }
        if (overdueTicks < 0 || leader == null || !isActive()) {
            return;
        }
        RaftPeerId self = member.getDivision().getId();
        List<RaftPeerId> followers = listFollowers(leader.id());
        if (hasWonPreVote()) {
            member.getHost().pool().execute(() -> startElection(leader));
        } else if (followers.contains(self)
                && !isDeferred()
                && overdueTicks % (followers.size() * TICKS_PER_TURN) == followers.indexOf(self) * TICKS_PER_TURN) {
            var missingVotes = new AtomicInteger((followers.size() + 1) / 2);
            followers.stream()
                    .filter(id -> !id.equals(self))
                    .forEach(voter -> member.getHost().pool().execute(() -> {
                        if (requestPreVote(voter, leader)
                                && missingVotes.decrementAndGet() == 0
                                && recordWonPreVote()) {
                            startElection(leader);
                        }
                    }));
        }
    }

    /** Shows wiped founders that the group exists. Pre-votes can be further apart than their wait for contact. */
    private void probeVoters() {
        HostContext host = member.getHost();
        List<Member> voters =
                RatisPeers.toMembers(member.getDivision().getRaftConf().getCurrentPeers());
        if (!voters.contains(host.self())) {
            return;
        }
        for (Member voter : voters) {
            if (!voter.equals(host.self())) {
                Futures.ignoreResult(
                        RecoveryProbe.probeMember(host, member.getGroup().getGroupId(), voter, false));
            }
        }
    }

    private boolean isDisconnected(Leader leader) {
        return member.getHost().rpc().isDisconnected(leader.address());
    }

    /** Returns the number of earlier such ticks. */
    private synchronized int countToleratedTick() {
        return toleratedTicks++;
    }

    private synchronized boolean isDeferred() {
        return silentTicks.get() < deferredUntilTick;
    }

    private synchronized boolean hasWonPreVote() {
        return silentTicks.get() < wonUntilTick;
    }

    /** Returns false if the leader or an earlier candidate has sent a message meanwhile. */
    private synchronized boolean recordWonPreVote() {
        if (silentTicks.get() >= SILENT_TICKS && !isDeferred()) {
            wonUntilTick = silentTicks.get() + PRE_VOTE_VALIDITY_TICKS;
        }
        return hasWonPreVote();
    }

    private List<RaftPeerId> listFollowers(RaftPeerId leaderId) {
        return member.getDivision().getRaftConf().getCurrentPeers().stream()
                .map(RaftPeer::getId)
                .filter(id -> !id.equals(leaderId))
                .sorted(Comparator.comparing(
                        id -> Bytes.fromUtf8(member.getGroup().getGroupId() + "/" + id)
                                .computeHash()))
                .toList();
    }

    private boolean requestPreVote(RaftPeerId voter, Leader leader) {
        try {
            RequestVoteReplyProto reply = transport.sendVoteRequest(RequestVoteRequestProto.newBuilder()
                    .setServerRequest(ClientProtoUtils.toRaftRpcRequestProtoBuilder(
                            member.getDivision().getMemberId(), voter))
                    .setPreVote(true)
                    .setCandidateTerm(leader.term())
                    .setCandidateLastEntry(member.getLastEntry().toTermIndex().toProto())
                    .build());
            // Ratis grants a pre-vote whatever its term, so also while the voter campaigns in the next one.
            return reply.getServerReply().getSuccess() && reply.getTerm() <= leader.term();
        } catch (IOException | RuntimeException e) {
            // The voter is unreachable or the log has closed.
            return false;
        }
    }

    /** Ratis refuses the request in a later term, and for the moment in which its own timer has made the member a candidate. */
    private void startElection(Leader leader) {
        LOG.info("{} starts an election, because leader={} is silent or disconnected", member.getGroup(), leader.id());
        RaftGroupMemberId self = member.getDivision().getMemberId();
        try {
            transport.startLeaderElection(StartLeaderElectionRequestProto.newBuilder()
                    .setServerRequest(ClientProtoUtils.toRaftRpcRequestProtoBuilder(
                            RaftGroupMemberId.valueOf(leader.id(), self.getGroupId()), self.getPeerId()))
                    .setLeaderLastEntry(member.getLastEntry().toTermIndex().toProto())
                    .build());
        } catch (IOException | RuntimeException e) {
            // The log is busy or has closed; the next tick retries.
        }
    }
}
