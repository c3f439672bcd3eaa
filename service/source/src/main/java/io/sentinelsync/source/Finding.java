package io.sentinelsync.source;

import com.google.common.collect.Iterables;
import java.util.Arrays;

/**
 * The result of one check of the source.
 *
 * @param check a stable name, such as {@code post-images}
 * @param remedy empty if {@code severity} is OK
 */
public record Finding(String check, Severity severity, String message, String remedy) {
    /** Reports that {@code check} has ended with {@code failure}, which is a defect unless it is a {@link SourceException}. */
    public static Finding fromFailure(String check, RuntimeException failure) {
        if (failure instanceof SourceException known) {
            return known.toFinding(check);
        }
        return new Finding(
                check,
                Severity.ERROR,
                "The check failed unexpectedly with %s at %s."
                        .formatted(failure, Iterables.getFirst(Arrays.asList(failure.getStackTrace()), "no frame")),
                "correct any other error, and report this one as a defect if it remains.");
    }

    /** ERROR means that replication cannot run; WARNING, that it is at risk or the check was inconclusive. */
    public enum Severity {
        OK,
        WARNING,
        ERROR
    }
}
