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

    /** docs/admin-api.md defines each code. */
    public enum Code implements ErrorCode {
        NO_QUORUM,
        NO_READY_GATEWAY,
        GATEWAY_NOT_READY,
        NODE_UNREACHABLE,
        PEER_UNREACHABLE,
        NODE_RECOVERING,
        NODE_SLOW,
        NODE_REMOVING,
        SOURCE_REFUSED,
        SOURCE_UNREACHABLE,
        SOURCE_READS_FAILING,
        SOURCE_MEMBER_LAGGING,
        DISK_NEARLY_FULL,
        CERTIFICATE_EXPIRED,
        CERTIFICATE_EXPIRING,
        JWKS_UNAVAILABLE,
        USERS_CANNOT_SYNC,
        RULES_OUTDATED,
        CLIENTS_AHEAD,
        SLOW_CONFIRMATIONS,
        REQUESTS_FAILING,
        STORAGE_READS_FAILING,
        PARTITIONS_UNDER_REPLICATED,
        STREAM_WITHOUT_LEADER,
        STREAM_STALLED,
        STREAM_SNAPSHOTTING,
        STREAM_RESNAPSHOTTING,
        STREAM_LAGGING,
        STREAM_POSITION_EXPIRING,
        STREAM_BYPASSES_SPOOLS,
        DEPLOYMENT_HELD,
        DOCUMENTS_REJECTED,
        TOO_FEW_READERS,
        READER_LAGGING,
        SPOOL_SINGLE_COPY,
        SPOOL_UNREACHABLE,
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
