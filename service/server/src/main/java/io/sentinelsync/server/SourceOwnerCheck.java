package io.sentinelsync.server;

import io.sentinelsync.cluster.ClusterSettings;
import io.sentinelsync.cluster.metadata.ReplicatedMetadata;
import io.sentinelsync.sentinel.identity.ForeignOwnerRecord;
import io.sentinelsync.sentinel.protocol.SentinelOwner;
import io.sentinelsync.source.Finding;
import io.sentinelsync.source.Finding.Severity;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.SourceException;
import java.io.IOException;

/** The check of {@code doctor} that compares the sentinel's cluster ID with the one in a node's data directory. It writes nothing. */
public final class SourceOwnerCheck {
    private static final String CHECK_NAME = "owner";

    private SourceOwnerCheck() {}

    public static Finding checkOwner(SentinelStore store, ClusterSettings settings) {
        try {
            return SentinelOwner.readFrom(store.readSentinel())
                    .map(owner -> compareClusterIds(owner, settings))
                    .orElseGet(() -> checkRecordedOwner(settings));
        } catch (SourceException e) {
            return e.toFinding(CHECK_NAME);
        }
    }

    /** A node stays refused after the sentinel of another owner is deleted, because its metadata records that owner. */
    private static Finding checkRecordedOwner(ClusterSettings settings) {
        try {
            return ForeignOwnerRecord.findRefusal(ReplicatedMetadata.readStoredView(settings.getMetadataDirectory()))
                    .map(refusal -> new Finding(
                            CHECK_NAME,
                            Severity.ERROR,
                            "The source database names no owner, but this node has recorded another one: "
                                    + refusal.getMessage(),
                            "If that owner no longer exists, run `cluster take-over`."))
                    .orElseGet(() -> new Finding(CHECK_NAME, Severity.OK, "The source database names no owner.", ""));
        } catch (IOException e) {
            return new Finding(
                    CHECK_NAME,
                    Severity.WARNING,
                    "The source database names no owner, and this node's metadata cannot be read: %s.".formatted(e),
                    "Run this command as the node's user.");
        }
    }

    private static Finding compareClusterIds(SentinelOwner owner, ClusterSettings settings) {
        String ownerClause = "The source database belongs to clusterId=" + owner;
        long clusterId;
        try {
            clusterId = ReplicatedMetadata.readStoredClusterId(settings.getMetadataDirectory());
        } catch (IOException e) {
            return new Finding(
                    CHECK_NAME,
                    Severity.WARNING,
                    "%s, and this node's cluster ID cannot be read: %s.".formatted(ownerClause, e),
                    "Run this command as the node's user.");
        }
        if (clusterId == owner.clusterId()) {
            return new Finding(CHECK_NAME, Severity.OK, ownerClause + ", as does this node.", "");
        }
        if (clusterId == 0) {
            return new Finding(
                    CHECK_NAME,
                    Severity.WARNING,
                    "%s, and no cluster ID was found in dataDirectory=%s."
                            .formatted(ownerClause, settings.dataDirectory()),
                    "Unless this node joins or replaces that cluster, correct source.uri and source.database.");
        }
        return new Finding(
                CHECK_NAME,
                Severity.ERROR,
                "%s, not to this node's clusterId=%s.".formatted(ownerClause, new SentinelOwner(clusterId)),
                "Correct source.uri and source.database. If this node has lost its disk, start the other nodes of its cluster. If the owner no longer exists, run `metadata restore` or `cluster take-over`.");
    }
}
