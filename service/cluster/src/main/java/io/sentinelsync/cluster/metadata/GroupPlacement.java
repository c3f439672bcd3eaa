package io.sentinelsync.cluster.metadata;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.raft.Member;
import java.util.List;

/** The nodes assigned to a Raft group. */
public interface GroupPlacement {
    /** Returns every node that must keep the log open, joining and leaving ones included. */
    List<Member> members();

    /** Returns the members that are dropped once the group has committed a configuration without them. */
    List<NodeId> leavingMembers();

    default boolean hasMember(NodeId nodeId) {
        return members().stream().anyMatch(member -> member.id().equals(nodeId));
    }

    default List<Member> listTargetVoters() {
        return members().stream()
                .filter(member -> !leavingMembers().contains(member.id()))
                .toList();
    }
}
