package io.sentinelsync.rules.compiler;

/** An error in one SQL query, at a character offset of its text. */
final class QueryException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int offset;

    QueryException(String message) {
        this(0, message);
    }

    QueryException(int offset, String message) {
        super(message);
        this.offset = offset;
    }

    int getOffset() {
        return offset;
    }
}
