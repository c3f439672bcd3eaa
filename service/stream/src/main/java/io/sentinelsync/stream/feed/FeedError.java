package io.sentinelsync.stream.feed;

import io.sentinelsync.core.ErrorCode;

/** Reasons why a member cannot serve a feed. */
public enum FeedError implements ErrorCode {
    /** The member no longer has the entries that follow the position. */
    FEED_PURGED,
    /** The position's hash is not in the member's log. */
    FEED_DIVERGED,
    /** The leader has a quorum, but its log may have lost a suffix that clients have seen (I9). */
    STREAM_RECOVERING,
    /** The node is not a member, or has no such subscription. */
    FEED_UNAVAILABLE
}
