package io.sentinelsync.raft;

import io.sentinelsync.core.NodeId;
import java.util.List;

/** The cluster state that Raft logs read. Methods must not block. */
public interface ClusterStateProvider {
    ClusterStateProvider NONE = new ClusterStateProvider() {};

    /** Returns the nodes that may have seen committed entries without being members. */
    default List<Member> listObservers() {
        return List.of();
    }

    /** Returns whether the group is recorded as never having had a leader, so that a majority may found it. */
    default boolean isNewGroup(long groupId) {
        return false;
    }

    /** Returns whether calls from this node reach {@code nodeId}. */
    default boolean isReachable(NodeId nodeId) {
        return true;
    }

    /** Returns whether {@code nodeId} is or recently was much slower than its peers. It then ranks last as a successor. */
    default boolean isSlow(NodeId nodeId) {
        return false;
    }
}
