package io.sentinelsync.rpc;

import io.sentinelsync.core.ErrorCode;

/** Failures of the transport. After any of them, the handler may or may not have run. */
public enum RpcError implements ErrorCode {
    RPC_TIMEOUT,
    RPC_UNAVAILABLE,
    RPC_VERSION_UNSUPPORTED,
    FEATURE_LEVEL_UNSUPPORTED
}
