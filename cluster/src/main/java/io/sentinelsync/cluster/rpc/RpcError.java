package io.sentinelsync.cluster.rpc;

import io.sentinelsync.core.ErrorCode;

/** Transport failures. After either, the handler may or may not have run. */
public enum RpcError implements ErrorCode {
    RPC_TIMEOUT,
    RPC_UNAVAILABLE
}
