package io.sentinelsync.source;

import io.sentinelsync.core.Bytes;
import org.jspecify.annotations.Nullable;

/** An event of a {@link ChangeCursor}. Documents are BSON post-images as of the write, and null after a delete. */
public sealed interface ChangeEvent {
    /** A write to a selected collection. */
    record DocumentChange(
            String collection, DocumentKey key, @Nullable Bytes document) implements ChangeEvent {}

    /** A write to the sentinel. Only these events expose a token, because they pass every stream's filter. */
    record SentinelChange(ResumeToken token, @Nullable Bytes document) implements ChangeEvent {}

    /**
     * Documents changed in a way that events do not describe: a drop, a rename, an invalidation or a missing
     * post-image. It is the cursor's last event. The consumer re-snapshots with a cursor opened without a token.
     */
    record Discontinuity(String reason) implements ChangeEvent {}
}
