package io.sentinelsync.source;

import com.google.common.collect.Iterables;
import io.sentinelsync.core.Bytes;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
     * post-image. A stream that it affects scans those collections again, unless it {@linkplain #findKey names a key}.
     *
     * @param collections those that changed, which are two for a rename; empty if the whole database did
     */
    record Discontinuity(String reason, List<String> collections) implements ChangeEvent {
        /** The reason of a drop has this part of the source's event. It is a format, because spools store the reason and send it between releases. */
        public static final String DROP_MARKER = "\"operationType\": \"drop\"";

        /** The reason of a mark ends with this text and the key's bytes. It is a format too. Earlier releases scan the collection. */
        private static final String KEY_MARKER = " documentKey=";

        private static final Pattern KEY_SUFFIX = Pattern.compile(KEY_MARKER + "((?:[0-9a-f]{2})++)\\z");

        /** Streams keep the keys of their marks in memory. */
        private static final int MAX_KEY_BYTES = 1024;

        /**
         * Returns a <em>mark</em>: a discontinuity of only the document with {@code key}, which a query must be able to name. A stream
         * reads that document again instead of its collection. A key that is too long yields this discontinuity.
         */
        public Discontinuity withKey(DocumentKey key) {
            return key.bytes().length() > MAX_KEY_BYTES
                    ? this
                    : new Discontinuity(
                            reason
                                    + KEY_MARKER
                                    + HexFormat.of().formatHex(key.bytes().toArray()),
                            collections);
        }

        /** Returns the key of a mark, or null. Every other reason ends with a period. */
        public @Nullable DocumentKey findKey() {
            Matcher suffix = KEY_SUFFIX.matcher(reason);
            return collections.size() == 1 && !endsCursor() && suffix.find()
                    ? new DocumentKey(Bytes.wrap(HexFormat.of().parseHex(suffix.group(1))))
                    : null;
        }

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
