package io.sentinelsync.control.verify;

import io.sentinelsync.core.ErrorCode;

/** Failures and events of a verification. */
public enum VerificationError implements ErrorCode {
    /** The node already runs a verification. */
    VERIFICATION_RUNNING,
    /** The stream or the source did not reach a state in which they can be compared. */
    VERIFICATION_NOT_POSSIBLE,
    /** Event: {@code verify} found a difference between the copies, or between them and the source. */
    VERIFICATION_FOUND_DIFFERENCES,
    /** Event: a pass of the scrubber has skipped ranges, because a stream was stalled or scanning, or a collection was unreadable. */
    SCRUB_INCOMPLETE
}
