package io.sentinelsync.rpc;

import io.sentinelsync.core.ErrorCode;

/** Failures of the transport. After any of them, the handler may or may not have run. */
public enum RpcError implements ErrorCode {
    /** Another node did not answer in time. */
    RPC_TIMEOUT,
    /** There is no connection to the other node, or its queue is full. The caller retries. */
    RPC_UNAVAILABLE,
    /** The other node's release lacks this version of the call. See docs/runbook.md#restarting-or-upgrading. */
    RPC_VERSION_UNSUPPORTED,
    /**
     * A node's release is too old or too new for its cluster's feature level. See
     * docs/runbook.md#restarting-or-upgrading.
     */
    FEATURE_LEVEL_UNSUPPORTED
}
