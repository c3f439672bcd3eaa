package io.sentinelsync.cluster.metadata;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.raft.Member;
import java.util.List;
import java.util.function.Predicate;

/**
 * The nodes that keep a copy of the source's change log. The first replicator node that finds the cluster at
 * feature level 2 creates the record empty, and the coordinator fills it.
 *
 * @param leavingMembers the members that drop themselves once the others have copied what the streams need
 */
public record SpoolPlacement(List<Member> members, List<NodeId> leavingMembers) implements GroupPlacement {
    public static final int READER_COUNT = 2;
    public static final MetadataKey<SpoolPlacement> KEY = new MetadataKey<>("spool-placement", SpoolPlacement.class);

    public static final SpoolPlacement EMPTY = new SpoolPlacement(List.of(), List.of());

    public SpoolPlacement {
        members = List.copyOf(members);
        leavingMembers = List.copyOf(leavingMembers);
    }

    /** Returns the spools that read the source while all are live. */
    public List<NodeId> listReaders() {
        return listTargetVoters().stream().limit(READER_COUNT).map(Member::id).toList();
    }

    public static SpoolPlacement readFrom(MetadataView metadata) {
        return metadata.get(KEY).orElse(EMPTY);
    }

    /** Returns this placement without the leaving members that satisfy {@code canLeave}. */
    public SpoolPlacement dropLeavingMembers(Predicate<NodeId> canLeave) {
        List<NodeId> dropped = leavingMembers.stream().filter(canLeave).toList();
        return new SpoolPlacement(
                members.stream()
                        .filter(member -> !dropped.contains(member.id()))
                        .toList(),
                leavingMembers.stream().filter(id -> !dropped.contains(id)).toList());
    }
}
