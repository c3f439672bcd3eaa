package io.sentinelsync.gateway;

import com.google.common.base.Enums;
import io.sentinelsync.core.ErrorCode;
import io.sentinelsync.core.ServiceException;

/** The errors that clients receive, each with its HTTP status and its code in the client protocol. */
public enum GatewayError implements ErrorCode {
    /** The request is malformed. */
    INVALID_REQUEST(400, "PSYNC_S2001"),
    /** The token is malformed, lacks a required claim, or matches no key. */
    TOKEN_INVALID(401, "PSYNC_S2101"),
    /** The token's signature is wrong. */
    TOKEN_SIGNATURE_INVALID(401, "PSYNC_S2102"),
    /** The token has expired. */
    TOKEN_EXPIRED(401, "PSYNC_S2103"),
    /** The token lasts longer than {@code gateway.limits.max_token_lifetime}. */
    TOKEN_LIFETIME_TOO_LONG(401, "PSYNC_S2104"),
    /** The token lacks the rule set's audience or required claim. */
    TOKEN_AUDIENCE_MISMATCH(401, "PSYNC_S2105"),
    /** The token's {@code iss} is not accepted. See docs/clients.md#authentication. */
    TOKEN_ISSUER_MISMATCH(401, "PSYNC_S2101"),
    /** The request has no token. */
    TOKEN_MISSING(401, "PSYNC_S2106"),
    /** The gateway lacks the token's key and cannot fetch a JWKS URL. */
    JWKS_UNAVAILABLE(401, "PSYNC_S2204"),
    /** The path is unknown. */
    ROUTE_NOT_FOUND(404, "PSYNC_S2002"),
    /** No rule set has the name in the path. */
    RULE_SET_NOT_FOUND(404, "PSYNC_S2302"),
    /** The request exceeds {@code gateway.limits.max_request_bytes} or a fixed limit. */
    REQUEST_TOO_LARGE(413, "PSYNC_S2001"),
    /** The request's content type is not supported. */
    UNSUPPORTED_MEDIA_TYPE(415, "PSYNC_S2004"),
    /** The node or the user has reached a limit, which the description names. See docs/clients.md#limits. */
    LIMIT_EXCEEDED(429, "PSYNC_S2304"),
    /**
     * The connection needs too many buckets or lookup rows. The description names the rule, and {@code status} and
     * {@code client inspect} show it for a minute. An open sync stream ends, and its reconnect gets the error.
     */
    BUCKET_RESOLUTION_FAILED(500, "PSYNC_S2305"),
    /** The node cannot serve the request at present. The SDK retries. */
    GATEWAY_UNAVAILABLE(503, "PSYNC_S2003"),
    /** The stream is scanning the source, so it cannot confirm edits yet. */
    SNAPSHOT_IN_PROGRESS(503, "PSYNC_S2003"),
    /** No checkpoint answered the request within {@code gateway.limits.checkpoint_request_timeout}. */
    CHECKPOINT_REQUEST_TIMEOUT(503, "PSYNC_S2003");

    private final int httpStatus;
    private final String protocolCode;

    GatewayError(int httpStatus, String protocolCode) {
        this.httpStatus = httpStatus;
        this.protocolCode = protocolCode;
    }

    /** Returns the error of {@code failure}; a failure of another module is GATEWAY_UNAVAILABLE. */
    public static GatewayError fromException(ServiceException failure) {
        return Enums.getIfPresent(GatewayError.class, failure.getCode()).or(GATEWAY_UNAVAILABLE);
    }

    public static boolean isFromOtherModule(ServiceException failure) {
        return !ServiceException.hasCode(failure, fromException(failure));
    }

    /** Returns the message of {@code failure}, unless it comes from another module and may name internal addresses. */
    public static String describeForClient(ServiceException failure) {
        return isFromOtherModule(failure)
                ? "The service is temporarily unavailable (%s). Retry the request.".formatted(failure.getCode())
                : failure.getMessage();
    }

    public ServiceException createException(String message) {
        return new ServiceException(this, message);
    }

    public int getHttpStatus() {
        return httpStatus;
    }

    public String getProtocolCode() {
        return protocolCode;
    }
}
