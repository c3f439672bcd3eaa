package io.sentinelsync.cluster.metadata;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.raft.Member;
import java.util.List;

/** The nodes of the metadata group. */
public record MetadataPlacement(List<Member> members, List<NodeId> leavingMembers) implements GroupPlacement {
    public static final long GROUP_ID = 0;
    public static final MetadataKey<MetadataPlacement> KEY =
            new MetadataKey<>("metadata-placement", MetadataPlacement.class);

    public MetadataPlacement {
        members = List.copyOf(members);
        leavingMembers = List.copyOf(leavingMembers);
    }
}
