package io.sentinelsync.core;

/**
 * A stable identifier that alerts and tests match. Each module declares its codes in one enum, and
 * docs/reference/error-codes.md is generated from their Javadoc.
 */
public interface ErrorCode {
    String name();
}
