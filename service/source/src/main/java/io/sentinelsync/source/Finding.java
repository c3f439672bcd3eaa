package io.sentinelsync.source;

/**
 * The result of one check of the source.
 *
 * @param check a stable name, such as {@code post-images}
 * @param remedy empty if {@code severity} is OK
 */
public record Finding(String check, Severity severity, String message, String remedy) {
    /** ERROR means that replication cannot run; WARNING, that it is at risk or the check was inconclusive. */
    public enum Severity {
        OK,
        WARNING,
        ERROR
    }
}
