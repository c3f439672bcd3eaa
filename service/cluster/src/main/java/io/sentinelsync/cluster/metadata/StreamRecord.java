package io.sentinelsync.cluster.metadata;

import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;

/**
 * One version of a rule set. Deleting the record frees the stream's log and storage on every node.
 *
 * @param bucketFormatVersion how bucket names derive from {@code rulesText}, which every node compiles by itself
 */
public record StreamRecord(
        StreamId id, String ruleSet, int version, String rulesText, boolean sealRequested, int bucketFormatVersion) {
    public static final MetadataTable<StreamRecord> TABLE = new MetadataTable<>("streams", StreamRecord.class);
    private static final int BUCKET_FORMAT_VERSION = 1;

    public StreamRecord {
        // The field is absent in the earliest records.
        bucketFormatVersion = Math.max(1, bucketFormatVersion);
    }

    /** Creates a stream with this release's bucket names. */
    public StreamRecord(StreamId id, String ruleSet, int version, String rulesText, boolean sealRequested) {
        this(id, ruleSet, version, rulesText, sealRequested, BUCKET_FORMAT_VERSION);
    }

    /** Returns this record if this release derives the stream's bucket names. Other names would read as empty buckets. */
    public StreamRecord checkBucketFormat() {
        if (bucketFormatVersion != BUCKET_FORMAT_VERSION) {
            throw new ServiceException(
                    CoreError.UNKNOWN_FORMAT_VERSION,
                    "streamId=%s has bucketFormatVersion=%d; this release reads version %d. Remedy: upgrade this node."
                            .formatted(id, bucketFormatVersion, BUCKET_FORMAT_VERSION));
        }
        return this;
    }

    public StreamRecord withSealRequested() {
        return new StreamRecord(id, ruleSet, version, rulesText, true, bucketFormatVersion);
    }
}
