package io.sentinelsync.rules;

import org.jspecify.annotations.Nullable;

/**
 * An explicit subscription to a sync stream. An unknown {@code stream} is ignored.
 *
 * @param parametersJson a JSON object, <code>{}</code> if the subscription has none
 */
public record Subscription(
        String stream, String parametersJson, @Nullable Integer overridePriority) {}
