package io.sentinelsync.raft;

import io.sentinelsync.core.Address;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.rpc.RpcMethod;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.util.IOUtils;

/** Sends one Ratis server's election messages over the node's RPC, and supplies its log appenders. */
final class RatisTransport implements ServerFactory, RaftServerRpc {
    private static final Duration CALL_TIMEOUT = FailureTimeouts.scaleMillis(1000);

    /** A pre-vote needs no disk, and a rejected candidate waits this long for a silent voter. */
    private static final Duration PRE_VOTE_TIMEOUT = FailureTimeouts.scaleMillis(300);

    private final RatisMember member;
    private final Set<CompletableFuture<?>> pendingCalls = ConcurrentHashMap.newKeySet();

    /** The latest term in which each voter has voted for this member. */
    private final Map<RaftPeerId, Long> grantedVoteTerms = new ConcurrentHashMap<>();

    RatisTransport(RatisMember member) {
        this.member = member;
    }

    /** Ends the local campaign's wait for an unreachable voter, which Ratis awaits before it follows another member. */
    void cancelCalls() {
        pendingCalls.forEach(call -> call.completeExceptionally(new IOException("Another member has a newer term")));
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        // A voter counts a granted pre-vote as a message from its leader, and would then refuse the ElectionTimer's.
        ElectionTimer timer = member.getElectionTimer();
        if (request.getPreVote() && (timer.isActive() || timer.toleratesSilence())) {
            throw new IOException("The election timer starts this election");
        }
        return sendVoteRequest(request);
    }

    RequestVoteReplyProto sendVoteRequest(RequestVoteRequestProto request) throws IOException {
        if (!member.mayCampaign()) {
            throw new IOException("This member does not campaign until it has caught up");
        }
        if (request.getPreVote() && member.getElectionTimer().isDeclining()) {
            throw new IOException("This member leaves the election to those that can lead");
        }
        Member voter = getReceiver(request.getServerRequest());
        RaftProtocol.VoteReply reply = callMember(
                voter,
                RaftProtocol.VOTE,
                new RaftProtocol.VoteRequest(member.createHeader(voter), request),
                request.getPreVote() ? PRE_VOTE_TIMEOUT : CALL_TIMEOUT);
        if (reply.unverified() && member.getDivision().getInfo().isCandidate()) {
            member.getGroup().setUnverified(true);
        }
        if (!request.getPreVote() && reply.body().getServerReply().getSuccess()) {
            grantedVoteTerms.merge(RatisPeers.toPeerId(voter.id()), request.getCandidateTerm(), Math::max);
        }
        return reply.body();
    }

    boolean hasGrantedVote(RaftPeerId voter, long term) {
        return grantedVoteTerms.getOrDefault(voter, -1L) == term;
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        Member target = getReceiver(request.getServerRequest());
        return callMember(
                target,
                RaftProtocol.START_ELECTION,
                new RaftProtocol.ElectionRequest(member.createHeader(target), request),
                CALL_TIMEOUT);
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division division, LeaderState leaderState, FollowerInfo follower) {
        return new PipelinedAppender(member, leaderState, follower);
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
        throw new UnsupportedOperationException("PipelinedAppender sends entries");
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
        throw new UnsupportedOperationException("SnapshotSender sends snapshots");
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return this;
    }

    @Override
    public RpcType getRpcType() {
        return new RatisRpcType();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        Address address = member.getHost().self().address();
        return InetSocketAddress.createUnresolved(address.host(), address.port());
    }

    @Override
    public void start() {}

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public void handleException(RaftPeerId peerId, Exception failure, boolean reconnect) {}

    @Override
    public void close() {}

    private Member getReceiver(RaftRpcRequestProto request) throws IOException {
        RaftPeerId id = RaftPeerId.valueOf(request.getReplyId());
        return member.findPeer(id).orElseThrow(() -> new IOException(id + " has left the configuration"));
    }

    @SuppressWarnings("CollectionUndefinedEquality") // Calls are compared by identity.
    private <Q, R> R callMember(Member receiver, RpcMethod<Q, R> method, Q request, Duration timeout)
            throws IOException {
        CompletableFuture<R> call = member.getHost().rpc().call(receiver.address(), method, request, timeout);
        pendingCalls.add(call);
        try {
            return IOUtils.getFromFuture(call, method::name);
        } finally {
            pendingCalls.remove(call);
        }
    }
}
