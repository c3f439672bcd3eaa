package io.sentinelsync.rules;

/** An error or warning about a rules file. {@code line} starts at 1. */
public record Diagnostic(String fileName, int line, String message) {
    @Override
    public String toString() {
        return fileName + ":" + line + ": " + message;
    }
}
