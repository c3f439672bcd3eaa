package io.sentinelsync.cluster.raft;

import java.util.List;

/** What the restart rule can learn from the cluster's metadata. Methods must not block. */
public interface RecoveryAdvisor {
    RecoveryAdvisor NONE = new RecoveryAdvisor() {};

    /** Returns the nodes that may have seen committed entries without being members. */
    default List<Member> listWitnesses() {
        return List.of();
    }

    /** Returns whether the group is recorded as never having had a leader, so that a majority may found it. */
    default boolean isNewGroup(long groupId) {
        return false;
    }
}
