package io.sentinelsync.source;

import com.google.common.collect.Iterables;
import io.sentinelsync.core.Bytes;
import java.util.List;
import org.bson.BsonArray;
import org.bson.BsonBinary;
import org.jspecify.annotations.Nullable;

/** An event of a {@link ChangeCursor}. Documents are BSON post-images as of the write, and null after a delete. */
public sealed interface ChangeEvent {
    /**
     * A write to a selected collection.
     *
     * @param isInsert true only if the key did not exist; false proves nothing
     */
    record DocumentChange(
            String collection, DocumentKey key, @Nullable Bytes document, boolean isInsert) implements ChangeEvent {
        public DocumentChange(String collection, DocumentKey key, @Nullable Bytes document) {
            this(collection, key, document, false);
        }

        /**
         * Reports that {@code key} was deleted under a name that {@code collection} may have had. The event deletes an array with the
         * key's bytes, which cannot be an {@code _id}, so earlier releases store it and apply it without effect.
         */
        public static DocumentChange createPossibleDelete(String collection, DocumentKey key) {
            var array = new BsonArray(List.of(new BsonBinary(key.bytes().toArray())));
            return new DocumentChange(collection, DocumentKey.fromBsonValue(array), null);
        }

        /** Returns the key that was passed to {@link #createPossibleDelete}, or null for any other event. */
        public @Nullable DocumentKey findPossiblyDeletedKey() {
            return document == null
                            && key.bytes().array()[key.bytes().offset()] == KeyTags.ARRAY
                            && Iterables.getFirst(key.toBsonValue().asArray(), null) instanceof BsonBinary binary
                    ? new DocumentKey(Bytes.wrap(binary.getData()))
                    : null;
        }
    }

    /** A write to the sentinel. Only these events expose a token, because they pass every stream's filter. */
    record SentinelChange(ResumeToken token, @Nullable Bytes document) implements ChangeEvent {}

    /**
     * Documents changed in a way that events do not describe: a drop, a rename, an invalidation or a missing
     * post-image. A stream that it affects scans those collections again.
     *
     * @param collections those that changed, which are two for a rename; empty if the whole database did
     */
    record Discontinuity(String reason, List<String> collections) implements ChangeEvent {
        /** The reason of a drop has this part of the source's event. It is a format, because spools store the reason and send it between releases. */
        public static final String DROP_MARKER = "\"operationType\": \"drop\"";

        public boolean isDrop() {
            return collections.size() == 1 && reason.contains(DROP_MARKER);
        }

        /** Returns whether the event concerns the whole database or the sentinel, so that no position survives it. */
        public boolean endsCursor() {
            return collections.isEmpty() || collections.contains(SentinelStore.COLLECTION);
        }

        public boolean affects(CollectionFilter filter) {
            return endsCursor() || collections.stream().anyMatch(filter::matchesCollection);
        }
    }

    /**
     * The next events come from a cursor of the source that may have opened only just now. The source may therefore have
     * been restored from a backup since any earlier read. Only a cursor on spools has this event.
     */
    record Reopened() implements ChangeEvent {}
}
