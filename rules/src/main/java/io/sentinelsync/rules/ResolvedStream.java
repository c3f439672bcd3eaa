package io.sentinelsync.rules;

/** An element of a checkpoint's {@code streams}. Its {@code errors} array is always empty. */
public record ResolvedStream(String name, boolean isDefault) {}
