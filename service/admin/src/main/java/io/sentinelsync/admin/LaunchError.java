package io.sentinelsync.admin;

import io.sentinelsync.core.ErrorCode;

/** Failures to start or reach a cluster. */
public enum LaunchError implements ErrorCode {
    /** No node answered at the admin URLs. */
    ADMIN_UNAVAILABLE,
    /** The cluster did not reach the expected state in time. */
    STATUS_TIMEOUT,
    /** A node of a local cluster exited while starting. The message has the end of its log. */
    NODE_EXITED
}
