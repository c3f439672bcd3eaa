package io.sentinelsync.sentinel;

import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ServiceException;

/** The result of {@link SentinelDocument#parse}. */
public sealed interface ParsedSentinel permits SentinelDocument, ParsedSentinel.Malformed, ParsedSentinel.LaterVersion {
    /** Returns the document's epoch, or 0 if it has no usable one. */
    long epoch();

    /** A deleted sentinel, or one that the service cannot have written. */
    record Malformed(long epoch, String reason) implements ParsedSentinel {}

    /** A sentinel that a later release wrote. It is not damaged, so this release neither uses nor overwrites it. */
    record LaterVersion(long version) implements ParsedSentinel {
        @Override
        public long epoch() {
            return 0;
        }

        public ServiceException createError() {
            return new ServiceException(
                    CoreError.UNKNOWN_FORMAT_VERSION, """
                    The source's sentinel has version=%d; this release reads version %d. This node neither uses nor \
                    overwrites it, so clients stay at their last checkpoint. Remedy: run the release that wrote it, \
                    or stop that release and run `sentinel-sync cluster take-over`.\
                    """.formatted(version, SentinelDocument.FORMAT_VERSION));
        }
    }
}
