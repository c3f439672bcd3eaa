package io.sentinelsync.gateway;

import io.sentinelsync.core.ServiceException;

/** A LIMIT_EXCEEDED of the whole node, which any client can receive. Unlike the refusal at a user's own limit, it is sent with a delay. */
public final class OverloadException extends ServiceException {
    private static final long serialVersionUID = 1;

    public OverloadException(String message) {
        super(GatewayError.LIMIT_EXCEEDED, message);
    }
}
