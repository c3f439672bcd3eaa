package io.sentinelsync.cluster.feed;

import io.sentinelsync.core.ErrorCode;

/** Reasons why a member cannot serve a feed. */
public enum FeedError implements ErrorCode {
    /** The member no longer has the entries that follow the position. */
    FEED_PURGED,
    /** The position's hash is not in the member's log. */
    FEED_DIVERGED,
    /** The node is not a member, or has no such subscription. */
    FEED_UNAVAILABLE
}
