package io.sentinelsync.sentinel.identity;

import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.sentinel.SentinelError;
import io.sentinelsync.sentinel.SourceAddress;
import io.sentinelsync.sentinel.SourceRecord;
import java.util.List;
import java.util.Optional;

/**
 * The metadata record that a node has found another cluster's sentinel in this cluster's database. It exists until a node
 * finds this cluster's sentinel there.
 *
 * @param addresses the recorded addresses of the database at that time
 * @param message the node's refusal, which names the owner
 */
public record ForeignOwnerRecord(List<SourceAddress> addresses, String message) {
    static final MetadataKey<ForeignOwnerRecord> KEY = new MetadataKey<>("foreign-owner", ForeignOwnerRecord.class);

    /** Returns the stored refusal, unless the cluster has since moved to another database. */
    public static Optional<ServiceException> findRefusal(MetadataView metadata) {
        return metadata.get(KEY)
                .filter(record -> record.addresses().stream().anyMatch(SourceRecord.readFrom(metadata)::hasAddress))
                .map(record -> new ServiceException(SentinelError.SOURCE_OWNED, record.message()));
    }
}
