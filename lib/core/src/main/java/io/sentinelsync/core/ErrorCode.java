package io.sentinelsync.core;

/** A stable identifier that alerts and tests match. Each module declares its codes in one enum. */
public interface ErrorCode {
    String name();
}
