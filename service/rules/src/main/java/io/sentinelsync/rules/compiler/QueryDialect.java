package io.sentinelsync.rules.compiler;

/** The kinds of query, which differ in the values that they can read and in a few operators. */
enum QueryDialect {
    /** {@code parameters} of a bucket definition. */
    LEGACY_PARAMETERS,
    /** {@code data} of a bucket definition. */
    LEGACY_DATA,
    /** A sync stream in edition 2, which has the expression semantics of bucket definitions. */
    EDITION_2_STREAM,
    EDITION_3_STREAM;

    boolean isStream() {
        return this == EDITION_2_STREAM || this == EDITION_3_STREAM;
    }
}
