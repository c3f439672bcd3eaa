package io.sentinelsync.source;

import io.sentinelsync.core.ErrorCode;
import io.sentinelsync.source.SourceException.Kind;

/** Error codes of the source adapter. */
public enum SourceError implements ErrorCode {
    /** The source is failing over or unreachable. The service retries. */
    SOURCE_UNAVAILABLE(Kind.TRANSIENT),
    /** The source did not answer in time, or a cursor reopens for the reason in the message. The service retries. */
    SOURCE_TIMEOUT(Kind.TRANSIENT),
    /** A reply of the source is unreadable or repeats an event. The service retries. */
    SOURCE_REPLY_INVALID(Kind.TRANSIENT),
    /** A shard of the source does not answer. The service retries. */
    SOURCE_SHARD_UNAVAILABLE(Kind.TRANSIENT),
    /** A transaction holds the lock that enabling post-images needs. See docs/source.md#post-images. */
    POST_IMAGES_PENDING(Kind.TRANSIENT),
    /** The source's change log no longer has the stream's position, so the stream re-snapshots. */
    RESUME_TOKEN_EXPIRED(Kind.POSITION_LOST),
    /** The source does not recognize the stream's position, so the stream re-snapshots. */
    RESUME_TOKEN_REJECTED(Kind.POSITION_LOST),
    /** The source cannot continue the change stream from the stream's position, so the stream re-snapshots. */
    CHANGE_STREAM_INTERRUPTED(Kind.POSITION_LOST),
    /** The URI, one of its options or files, or the database name is invalid. The node does not start. */
    SOURCE_SETTINGS_INVALID(Kind.MISCONFIGURED),
    /** The source rejects the user's password, or the user lacks a privilege. See docs/source.md#setup. */
    SOURCE_ACCESS_DENIED(Kind.MISCONFIGURED),
    /** The source is sharded in a way that is not supported. See docs/source.md#requirements. */
    SOURCE_SHARDED(Kind.MISCONFIGURED),
    /** The source does not report its shard count. See docs/source.md#setup. */
    SOURCE_SHARD_COUNT_UNKNOWN(Kind.MISCONFIGURED),
    /** The source's version or topology is not supported. See docs/source.md#requirements. */
    SOURCE_UNSUPPORTED(Kind.MISCONFIGURED),
    /** The source has no change streams. See docs/source.md#requirements. */
    CHANGE_STREAMS_DISABLED(Kind.MISCONFIGURED),
    /** A collection lacks post-images, and the user may not enable them. See docs/source.md#post-images. */
    POST_IMAGES_DISABLED(Kind.MISCONFIGURED),
    /** Several shards of the source have a document with the ID in the message. The scan continues once only one is left. */
    DUPLICATE_DOCUMENT_ID(Kind.MISCONFIGURED),
    /** The rules name a collection that cannot be replicated. See docs/source.md#collections-and-documents. */
    COLLECTION_UNSUPPORTED(Kind.MISCONFIGURED);

    private final Kind kind;

    SourceError(Kind kind) {
        this.kind = kind;
    }

    public Kind getKind() {
        return kind;
    }
}
