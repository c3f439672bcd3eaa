package io.sentinelsync.gateway;

import com.google.common.base.Enums;
import io.sentinelsync.core.ErrorCode;
import io.sentinelsync.core.ServiceException;

/** The errors that clients receive, each with its HTTP status and its code in the client protocol. */
public enum GatewayError implements ErrorCode {
    INVALID_REQUEST(400, "PSYNC_S2001"),
    TOKEN_INVALID(401, "PSYNC_S2101"),
    TOKEN_SIGNATURE_INVALID(401, "PSYNC_S2102"),
    TOKEN_EXPIRED(401, "PSYNC_S2103"),
    TOKEN_LIFETIME_TOO_LONG(401, "PSYNC_S2104"),
    TOKEN_AUDIENCE_MISMATCH(401, "PSYNC_S2105"),
    TOKEN_ISSUER_MISMATCH(401, "PSYNC_S2101"),
    TOKEN_MISSING(401, "PSYNC_S2106"),
    JWKS_UNAVAILABLE(401, "PSYNC_S2204"),
    ROUTE_NOT_FOUND(404, "PSYNC_S2002"),
    RULE_SET_NOT_FOUND(404, "PSYNC_S2302"),
    REQUEST_TOO_LARGE(413, "PSYNC_S2001"),
    UNSUPPORTED_MEDIA_TYPE(415, "PSYNC_S2004"),
    LIMIT_EXCEEDED(429, "PSYNC_S2304"),
    BUCKET_RESOLUTION_FAILED(500, "PSYNC_S2305"),
    GATEWAY_UNAVAILABLE(503, "PSYNC_S2003"),
    SNAPSHOT_IN_PROGRESS(503, "PSYNC_S2003"),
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

    /** Returns the message of {@code failure}, unless it comes from another module and may name internal addresses. */
    public static String describeForClient(ServiceException failure) {
        return ServiceException.hasCode(failure, fromException(failure))
                ? failure.getMessage()
                : "The service is temporarily unavailable (%s). Retry the request.".formatted(failure.getCode());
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
