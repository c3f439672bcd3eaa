/**
 * Serves clients over the PowerSync client protocol and stores nothing per client.
 *
 * <p>{@code sync} holds the protocol decisions, without I/O or clock. {@code transport} connects them to sockets,
 * {@code protocol} encodes and parses messages, and {@code auth} verifies tokens.
 */
package io.sentinelsync.gateway;
