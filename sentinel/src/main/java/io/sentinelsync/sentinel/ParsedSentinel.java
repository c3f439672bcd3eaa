package io.sentinelsync.sentinel;

/** The result of {@link SentinelDocument#parse}. */
public sealed interface ParsedSentinel permits SentinelDocument, ParsedSentinel.Malformed {
    /** Returns the document's epoch, or 0 if it has no usable one. */
    long epoch();

    /** A deleted sentinel, or one that the service cannot have written. */
    record Malformed(long epoch, String reason) implements ParsedSentinel {}
}
