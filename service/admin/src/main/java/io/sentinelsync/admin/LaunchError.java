package io.sentinelsync.admin;

import io.sentinelsync.core.ErrorCode;

/** Failures to start or reach a cluster. */
public enum LaunchError implements ErrorCode {
    ADMIN_UNAVAILABLE,
    STATUS_TIMEOUT,
    NODE_EXITED
}
