package io.sentinelsync.control.status;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.sentinelsync.core.ErrorCode;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.StreamId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One finding of the status, about a node, a stream or, with neither, the whole cluster. */
public record Condition(
        Severity severity,
        Code code,
        @Nullable NodeId node,
        @Nullable StreamId stream,
        String message) {
    /** In descending order of urgency. */
    public enum Severity {
        /** Clients are affected. */
        @JsonProperty("critical")
        CRITICAL,
        /** Clients are served, but redundancy is reduced or an operator must act. */
        @JsonProperty("warning")
        WARNING,
        /** Routine work that ends by itself. */
        @JsonProperty("info")
        INFO
    }

    /** The conditions that the status reports, each with its severity. */
    public enum Code implements ErrorCode {
        /**
         * Critical: this node cannot read the metadata from a majority within 2 s. See docs/runbook.md#nocoordinator.
         */
        NO_QUORUM,
        /**
         * Critical: every gateway is drained, unreachable or without its cluster. See docs/runbook.md#noreadygateway.
         */
        NO_READY_GATEWAY,
        /** Warning: a node's gateway accepts no clients although it is not drained. */
        GATEWAY_NOT_READY,
        /** Warning: a node does not answer this node. See docs/runbook.md#nodeunreachable. */
        NODE_UNREACHABLE,
        /** Warning: a node answers this node, but another node cannot reach it. See docs/runbook.md#nodeunreachable. */
        PEER_UNREACHABLE,
        /** Warning: a node's logs are catching up, or a write to its data disk has blocked for 10 s. */
        NODE_RECOVERING,
        /**
         * Warning: a node is much slower than its peers, and has handed over its leaders. Info once it has recovered
         * and waits before it leads again.
         */
        NODE_SLOW,
        /** Info: a node is being removed. The removal can wait for a stopped node or for storage. */
        NODE_REMOVING,
        /**
         * Critical: a node does not use the source, because its membership is outdated, another cluster owns the
         * source, it is not the cluster's database, or it rejects the node's password. Also if only a new connection fails, for its password or a certificate.
         */
        SOURCE_REFUSED,
        /**
         * Several streams or spools cannot read the source. Their own conditions refer to this one, which has the
         * cause and the remedy. Critical if one of theirs is critical, and otherwise a warning. See
         * docs/runbook.md#streamstalled.
         */
        SOURCE_UNREACHABLE,
        /**
         * Like {@code SOURCE_UNREACHABLE}, but the source has acknowledged a bump in the last 4 s, as under a bulk
         * update.
         */
        SOURCE_READS_FAILING,
        /** Warning: the named members of a MongoDB source are 1 s or more behind their replica set. */
        SOURCE_MEMBER_LAGGING,
        /**
         * Warning: less than {@code admin.min_free_disk_percent} of a data disk is free. See
         * docs/runbook.md#disknearlyfull.
         */
        DISK_NEARLY_FULL,
        /**
         * Critical, or a warning for the admin port: a loaded certificate or authority has expired. See
         * docs/runbook.md#certificateexpired.
         */
        CERTIFICATE_EXPIRED,
        /**
         * Warning: a loaded certificate or authority expires within 14 days. See docs/runbook.md#certificateexpiring.
         */
        CERTIFICATE_EXPIRING,
        /**
         * Critical, or a warning while earlier keys are valid: the last fetch of a JWKS URL failed, or its set is
         * empty and the node has no other key. See docs/runbook.md#jwksunavailable.
         */
        JWKS_UNAVAILABLE,
        /**
         * Warning: a user's buckets could not be resolved in the last minute. Critical from ten users on one node, or
         * if a migration leaves users on a version that is lost or refuses their tokens. See
         * docs/runbook.md#userscannotsync.
         */
        USERS_CANNOT_SYNC,
        /**
         * Critical: a rule set serves nobody, because it was restored from before a deployment. See
         * docs/runbook.md#status-reports-rules_outdated.
         */
        RULES_OUTDATED,
        /**
         * Warning: a connected client reported an operation above its stream's checkpoint. See
         * docs/runbook.md#clients-are-ahead-of-their-stream.
         */
        CLIENTS_AHEAD,
        /**
         * Critical if the p99 exceeded the source's share by 1 s in the last two 2 s intervals that had confirmations.
         * A warning if it did so by 250 ms in the last ten. See docs/runbook.md#slowconfirmations.
         */
        SLOW_CONFIRMATIONS,
        /**
         * Critical: one client error averages 1 failure a second (status 429 or 5xx) or 10 a second (other statuses).
         * The average covers 10 s and omits the worst interval, {@code BUCKET_RESOLUTION_FAILED} and a user's retries at
         * a per-user limit. See docs/runbook.md#tabletsrefused.
         */
        REQUESTS_FAILING,
        /**
         * Critical: by the average of {@code REQUESTS_FAILING}, 1 storage read a second fails. Each bucket of a batch
         * counts as a read. See docs/runbook.md#clientsaffected.
         */
        STORAGE_READS_FAILING,
        /** Warning: some partitions have too few reachable copies. See docs/runbook.md#partitionsunderreplicated. */
        PARTITIONS_UNDER_REPLICATED,
        /**
         * Critical: no member leads the stream. Until its first leader is elected it is a warning, or info for a
         * migration's new stream. See docs/runbook.md#streamwithoutleader.
         */
        STREAM_WITHOUT_LEADER,
        /**
         * Critical, or a warning if no user is routed to the stream: it publishes no checkpoints. See
         * docs/runbook.md#streamstalled.
         */
        STREAM_STALLED,
        /** Warning, or info for a migration's new stream: its first snapshot is running. */
        STREAM_SNAPSHOTTING,
        /**
         * Critical: the stream scans the source again. A warning if no user is routed to it, and info during a change
         * of rules in place. See docs/runbook.md#streamresnapshotting.
         */
        STREAM_RESNAPSHOTTING,
        /**
         * Critical, or info if no user is routed to the stream: its lag exceeds 2 s. See
         * docs/runbook.md#streamlagging.
         */
        STREAM_LAGGING,
        /**
         * Warning: the stream is stalled or lagging, and {@code resumableForSeconds} is under 15 minutes. See
         * docs/runbook.md#streampositionexpiring.
         */
        STREAM_POSITION_EXPIRING,
        /**
         * Warning: the stream has not read the spools for 30 s, and is not paused. See
         * docs/runbook.md#streambypassesspools.
         */
        STREAM_BYPASSES_SPOOLS,
        /**
         * Warning: new rules, or a change of audience or required claim, wait for confirmation. See
         * docs/migration.md#held-deployments.
         */
        DEPLOYMENT_HELD,
        /** Warning: some documents cannot become rows. See docs/runbook.md#documentsrejected. */
        DOCUMENTS_REJECTED,
        /**
         * Warning: fewer than two spools receive events from the source, or none in a cluster with one spool. See
         * docs/runbook.md#toofewreaders.
         */
        TOO_FEW_READERS,
        /** Warning: a spool's reader is 5 s or more behind the source. See docs/runbook.md#spoolunavailable. */
        READER_LAGGING,
        /**
         * Warning: only one spool that answers holds events that a stream needs. See docs/runbook.md#spoolunavailable.
         */
        SPOOL_SINGLE_COPY,
        /** Warning: a spool does not answer. See docs/runbook.md#spoolunavailable. */
        SPOOL_UNREACHABLE,
        /** Warning: a spool's cursor or disk has failed. See docs/runbook.md#spoolunavailable. */
        SPOOL_FAILING
    }

    static Condition ofCluster(Severity severity, Code code, String message) {
        return new Condition(severity, code, null, null, message);
    }

    /** {@code predicate} completes the sentence that begins with "Node ID". */
    static Condition ofNode(Severity severity, Code code, NodeId node, String predicate) {
        return new Condition(severity, code, node, null, "Node %s %s".formatted(node, predicate));
    }

    /** Returns whether {@code other} is the same finding, possibly with other figures. */
    boolean hasSameSubject(Condition other) {
        return code == other.code && Objects.equals(node, other.node) && Objects.equals(stream, other.stream);
    }
}
