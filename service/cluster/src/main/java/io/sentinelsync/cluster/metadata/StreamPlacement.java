package io.sentinelsync.cluster.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.raft.LogStateMachine;
import io.sentinelsync.raft.Member;
import io.sentinelsync.raft.RaftHost;
import io.sentinelsync.raft.ReplicatedLog;
import java.util.List;

/**
 * The nodes of a stream's Raft group. A replicator calls {@link #openLog} while it is in {@code members} and deletes
 * the log when it is not. The cluster node changes the group's voters and leader to match.
 *
 * @param members every node that must keep the log open, joining and leaving ones included
 * @param foundingMembers the initial voters; emptied once the group has had a leader
 * @param leavingMembers the members that are dropped once the group has committed a configuration without them
 * @param logLost the group has permanently lost its log or its majority, so the stream must be rebuilt under a new ID
 * @param awaitsSecondVoter the group is growing from one member, which has not tried to add another yet. It is cleared before
 *     the first attempt, so while it is set no other member has a log with which to compare. Needs {@link FeatureLevel#LEVEL_7}
 */
public record StreamPlacement(
        @JsonProperty("streamId") ShardId shardId,
        List<Member> members,
        List<Member> foundingMembers,
        NodeId preferredLeader,
        List<NodeId> leavingMembers,
        boolean logLost,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean awaitsSecondVoter)
        implements GroupPlacement {
    public static final MetadataTable<StreamPlacement> TABLE =
            new MetadataTable<>("stream-placements", StreamPlacement.class);

    public StreamPlacement {
        members = List.copyOf(members);
        foundingMembers = List.copyOf(foundingMembers);
        leavingMembers = List.copyOf(leavingMembers);
    }

    /** Returns the placement of a new group whose preferred leader is the first of {@code members}. */
    public static StreamPlacement createFounding(ShardId shardId, List<Member> members) {
        return new StreamPlacement(shardId, members, members, members.get(0).id(), List.of(), false, false);
    }

    public StreamPlacement withMembers(GroupPlacement group) {
        return new StreamPlacement(
                shardId,
                group.members(),
                foundingMembers,
                preferredLeader,
                group.leavingMembers(),
                logLost,
                awaitsSecondVoter);
    }

    /** Returns the placement after the group's leader has committed the target voters. */
    public StreamPlacement withTargetVotersOnly() {
        return new StreamPlacement(shardId, listTargetVoters(), List.of(), preferredLeader, List.of(), logLost, false);
    }

    public StreamPlacement withPreferredLeader(NodeId leader) {
        return new StreamPlacement(
                shardId, members, foundingMembers, leader, leavingMembers, logLost, awaitsSecondVoter);
    }

    public StreamPlacement withLogLost() {
        return new StreamPlacement(
                shardId, members, foundingMembers, preferredLeader, leavingMembers, true, awaitsSecondVoter);
    }

    public StreamPlacement withAwaitsSecondVoter(boolean isAwaiting) {
        return new StreamPlacement(
                shardId, members, foundingMembers, preferredLeader, leavingMembers, logLost, isAwaiting);
    }

    /** Opens the stream's log on the member {@code nodeId}, as a founder if it is one. */
    public ReplicatedLog openLog(RaftHost host, NodeId nodeId, LogStateMachine stateMachine) {
        boolean founding =
                foundingMembers.stream().anyMatch(member -> member.id().equals(nodeId));
        return host.openLog(shardId.value(), founding ? foundingMembers : members, founding, stateMachine);
    }
}
