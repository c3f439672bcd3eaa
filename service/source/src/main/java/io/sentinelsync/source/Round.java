package io.sentinelsync.source;

/**
 * A finished round: the step that the sentinel writer takes after a bump's checkpoint requests have arrived, and before that bump.
 *
 * @param connection identifies the server and the sockets that the round used. Only the {@link SentinelStore} interprets it
 */
public record Round(RoundResult result, Object connection) {}
