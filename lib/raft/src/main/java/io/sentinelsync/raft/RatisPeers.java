package io.sentinelsync.raft;

import io.sentinelsync.core.Address;
import io.sentinelsync.core.NodeId;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.raftlog.LogProtoUtils;

/** Conversions between members and Ratis peers. */
final class RatisPeers {
    private RatisPeers() {}

    static RaftPeerId toPeerId(NodeId id) {
        return RaftPeerId.valueOf(id.value());
    }

    static List<RaftPeer> toPeers(Collection<Member> members) {
        return members.stream()
                .map(member -> RaftPeer.newBuilder()
                        .setId(toPeerId(member.id()))
                        .setAddress(member.address().toString())
                        .build())
                .toList();
    }

    static Member toMember(RaftPeer peer) {
        return new Member(new NodeId(peer.getId().toString()), Address.parse(peer.getAddress()));
    }

    /** Returns the voters of {@code configuration}, both halves of a joint one included. */
    static List<Member> listVoters(LogEntryProto configuration) {
        return toMembers(LogProtoUtils.toRaftConfiguration(configuration).getAllPeers());
    }

    static List<Member> toMembers(Collection<RaftPeer> peers) {
        return peers.stream()
                .map(RatisPeers::toMember)
                .sorted(Comparator.comparing(Member::id))
                .toList();
    }
}
