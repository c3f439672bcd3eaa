package io.sentinelsync.core;

/** Error codes that any module can raise. */
public enum CoreError implements ErrorCode {
    /** A parameter is invalid. The message names it. */
    INVALID_ARGUMENT,
    /** A request or a file cannot be decoded. */
    MALFORMED_DATA,
    /** A later release wrote a file, a message or the sentinel in a format that this release cannot read. */
    UNKNOWN_FORMAT_VERSION,
    /** A defect. The node's log has the stack trace. */
    INTERNAL_ERROR
}
