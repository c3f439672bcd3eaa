package io.sentinelsync.rules;

import java.util.List;

/** An element of a checkpoint's {@code streams}: a sync stream or a bucket definition. */
public record ResolvedStream(String name, boolean isDefault, List<StreamError> errors) {}
