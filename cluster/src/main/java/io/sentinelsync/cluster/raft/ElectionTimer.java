package io.sentinelsync.cluster.raft;

import io.sentinelsync.core.Bytes;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.client.impl.ClientProtoUtils;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;

/**
 * Starts an election a fixed time after the leader falls silent. Ratis's own timer remains as the fallback: it samples
 * once per random timeout, so it needs up to twice as long, and lets two followers split the vote.
 *
 * <p>It only triggers Ratis's election, after a pre-vote that shows that a majority has lost the leader too.
 */
final class ElectionTimer {
    private static final int SILENT_TICKS = 7;

    /** Followers take turns, in an order that differs between groups so that the new leaders are spread. */
    private static final int TICKS_PER_TURN = 2;

    private final RatisMember member;
    private final RatisTransport transport;
    private final AtomicInteger silentTicks = new AtomicInteger();

    ElectionTimer(RatisMember member, RatisTransport transport) {
        this.member = member;
        this.transport = transport;
    }

    void restartTimer() {
        silentTicks.set(0);
    }

    /** Counts ticks instead of time, so that a pause of this process is not taken for the leader's silence. */
    void onTick() {
        int overdueTicks = silentTicks.incrementAndGet() - SILENT_TICKS;
        RaftServer.Division division = member.getDivision();
        RaftPeerId leaderId = division.getInfo().getLeaderId();
        if (overdueTicks < 0 || leaderId == null || !division.getInfo().isFollower()) {
            return;
        }
        List<RaftPeerId> followers = division.getRaftConf().getCurrentPeers().stream()
                .map(RaftPeer::getId)
                .filter(id -> !id.equals(leaderId))
                .sorted(Comparator.comparing(
                        id -> Bytes.fromUtf8(member.getGroup().getGroupId() + "/" + id)
                                .computeHash()))
                .toList();
        if (overdueTicks == followers.indexOf(division.getId()) * TICKS_PER_TURN) {
            var missingVotes = new AtomicInteger((followers.size() + 1) / 2);
            followers.stream()
                    .filter(id -> !id.equals(division.getId()))
                    .forEach(voter ->
                            member.getHost().pool().execute(() -> requestPreVote(voter, leaderId, missingVotes)));
        }
    }

    private void requestPreVote(RaftPeerId voter, RaftPeerId leaderId, AtomicInteger missingVotes) {
        RaftServer.Division division = member.getDivision();
        RaftGroupMemberId self = division.getMemberId();
        try {
            TermIndexProto lastEntry = member.getLastEntry().toTermIndex().toProto();
            RequestVoteReplyProto reply = transport.requestVote(RequestVoteRequestProto.newBuilder()
                    .setServerRequest(ClientProtoUtils.toRaftRpcRequestProtoBuilder(self, voter))
                    .setPreVote(true)
                    .setCandidateTerm(division.getInfo().getCurrentTerm())
                    .setCandidateLastEntry(lastEntry)
                    .build());
            if (reply.getServerReply().getSuccess() && missingVotes.decrementAndGet() == 0) {
                // Ratis refuses this request once the member follows another leader or is a candidate.
                transport.startLeaderElection(StartLeaderElectionRequestProto.newBuilder()
                        .setServerRequest(ClientProtoUtils.toRaftRpcRequestProtoBuilder(
                                RaftGroupMemberId.valueOf(leaderId, self.getGroupId()), self.getPeerId()))
                        .setLeaderLastEntry(lastEntry)
                        .build());
            }
        } catch (IOException | RuntimeException e) {
            // The voter is unreachable or the log has closed; Ratis's timer retries.
        }
    }
}
