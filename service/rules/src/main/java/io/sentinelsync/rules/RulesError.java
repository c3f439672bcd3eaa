package io.sentinelsync.rules;

import io.sentinelsync.core.ErrorCode;

/** Error codes of the rules module. */
public enum RulesError implements ErrorCode {
    /** The rules file does not compile. */
    INVALID_RULES,
    /** A source document cannot become a row. */
    DOCUMENT_REJECTED,
    /** A connection exceeds the limit on buckets or lookups. The client gets {@code BUCKET_RESOLUTION_FAILED}. */
    TOO_MANY_BUCKETS,
    /** The claims or parameters of a request are malformed, or an expression fails on them. */
    INVALID_PARAMETERS
}
