package io.sentinelsync.cluster.metadata;

/** The highest checkpoint ID of the deleted rule sets. Clients still hold it, so a new rule set starts above it (I7). */
public record DeletedCheckpoints(long highestId) {
    private static final MetadataKey<DeletedCheckpoints> KEY =
            new MetadataKey<>("deleted-checkpoints", DeletedCheckpoints.class);

    /** Returns 0 if no rule set was deleted. */
    public static long readHighestId(MetadataView metadata) {
        return metadata.get(KEY).map(DeletedCheckpoints::highestId).orElse(0L);
    }

    public static void raiseHighestId(long checkpointId, MetadataView metadata, MetadataChanges changes) {
        if (checkpointId > readHighestId(metadata)) {
            changes.put(KEY, new DeletedCheckpoints(checkpointId));
        }
    }
}
