package io.sentinelsync.cluster.metadata;

import io.sentinelsync.core.StreamId;

/** One version of a rule set. Deleting the record frees the stream's log and storage on every node. */
public record StreamRecord(StreamId id, String ruleSet, int version, String rulesText, boolean sealRequested) {
    public static final MetadataTable<StreamRecord> TABLE = new MetadataTable<>("streams", StreamRecord.class);

    public StreamRecord withSealRequested() {
        return new StreamRecord(id, ruleSet, version, rulesText, true);
    }
}
