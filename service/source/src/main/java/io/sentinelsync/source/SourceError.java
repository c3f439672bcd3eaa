package io.sentinelsync.source;

import io.sentinelsync.core.ErrorCode;
import io.sentinelsync.source.SourceException.Kind;

/** Error codes of the source adapter. */
public enum SourceError implements ErrorCode {
    SOURCE_UNAVAILABLE(Kind.TRANSIENT),
    SOURCE_TIMEOUT(Kind.TRANSIENT),
    SOURCE_REPLY_INVALID(Kind.TRANSIENT),
    SOURCE_SHARD_UNAVAILABLE(Kind.TRANSIENT),
    POST_IMAGES_PENDING(Kind.TRANSIENT),
    RESUME_TOKEN_EXPIRED(Kind.POSITION_LOST),
    RESUME_TOKEN_REJECTED(Kind.POSITION_LOST),
    CHANGE_STREAM_INTERRUPTED(Kind.POSITION_LOST),
    SOURCE_SETTINGS_INVALID(Kind.MISCONFIGURED),
    SOURCE_ACCESS_DENIED(Kind.MISCONFIGURED),
    SOURCE_SHARDED(Kind.MISCONFIGURED),
    SOURCE_SHARD_COUNT_UNKNOWN(Kind.MISCONFIGURED),
    SOURCE_UNSUPPORTED(Kind.MISCONFIGURED),
    CHANGE_STREAMS_DISABLED(Kind.MISCONFIGURED),
    POST_IMAGES_DISABLED(Kind.MISCONFIGURED),
    COLLECTION_UNSUPPORTED(Kind.MISCONFIGURED);

    private final Kind kind;

    SourceError(Kind kind) {
        this.kind = kind;
    }

    public Kind getKind() {
        return kind;
    }
}
