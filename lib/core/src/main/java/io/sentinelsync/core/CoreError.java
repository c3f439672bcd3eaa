package io.sentinelsync.core;

/** Error codes that any module can raise. */
public enum CoreError implements ErrorCode {
    INVALID_ARGUMENT,
    MALFORMED_DATA,
    UNKNOWN_FORMAT_VERSION,
    INTERNAL_ERROR
}
