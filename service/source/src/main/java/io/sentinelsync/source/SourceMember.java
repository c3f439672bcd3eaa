package io.sentinelsync.source;

/**
 * A member of the source's replica set that answers this node.
 *
 * @param address {@code host:port}
 * @param lagMillis how long ago another member had a write that this one's change streams cannot deliver yet
 * @param isLagging whether cursors avoid the member for that reason
 */
public record SourceMember(String address, long lagMillis, boolean isLagging) {}
