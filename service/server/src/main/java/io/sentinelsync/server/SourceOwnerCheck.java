package io.sentinelsync.server;

import io.sentinelsync.cluster.ClusterSettings;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.ReplicatedMetadata;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.sentinel.ParsedSentinel;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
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
            Bytes sentinel = store.readSentinel();
            ParsedSentinel parsed = SentinelDocument.parse(sentinel);
            if (parsed instanceof ParsedSentinel.LaterVersion later) {
                return new Finding(
                        CHECK_NAME, Severity.ERROR, later.createError().getMessage(), "");
            }
            return SentinelOwner.readFrom(sentinel)
                    .map(owner -> compareClusterIds(owner, settings))
                    .orElseGet(() -> checkRecordedOwner(parsed, settings));
        } catch (SourceException e) {
            return e.toFinding(CHECK_NAME);
        }
    }

    /** A node stays refused after the sentinel of another owner is deleted, because its metadata records that owner. */
    private static Finding checkRecordedOwner(ParsedSentinel sentinel, ClusterSettings settings) {
        try {
            MetadataView metadata = ReplicatedMetadata.readStoredView(settings.getMetadataDirectory());
            return ForeignOwnerRecord.findRefusal(metadata)
                    .map(refusal -> new Finding(
                            CHECK_NAME,
                            Severity.ERROR,
                            "The source database names no owner, but this node has recorded another one: "
                                    + refusal.getMessage(),
                            "If that owner no longer exists, run `cluster take-over`."))
                    .orElseGet(() -> checkUnnamedOwner(sentinel, metadata));
        } catch (IOException e) {
            return new Finding(
                    CHECK_NAME,
                    Severity.WARNING,
                    "The source database names no owner, and this node's metadata cannot be read: %s.".formatted(e),
                    "Run this command as the node's user.");
        }
    }

    /** Release 0.1.0 names no owner. A cluster that has never had an epoch cannot have written such a sentinel. */
    private static Finding checkUnnamedOwner(ParsedSentinel sentinel, MetadataView metadata) {
        if (sentinel instanceof SentinelDocument
                && SentinelEpoch.readFrom(metadata).epoch() == 0) {
            return new Finding(
                    CHECK_NAME,
                    Severity.WARNING,
                    "The source database belongs to a cluster of release 0.1.0, and this node's metadata is not that cluster's.",
                    "Unless this node joins that cluster, correct source.uri and source.database. If the owner no longer exists, run `metadata restore` or `cluster take-over`.");
        }
        return new Finding(CHECK_NAME, Severity.OK, "The source database names no owner.", "");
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
