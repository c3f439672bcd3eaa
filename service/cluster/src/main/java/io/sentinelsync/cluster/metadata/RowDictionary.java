package io.sentinelsync.cluster.metadata;

import io.sentinelsync.core.StreamId;
import java.util.Base64;
import java.util.List;

/**
 * The Zstandard dictionary for the rows of one table of one stream. It never changes, and is deleted only after its stream.
 *
 * @param id the value by which rows name the dictionary; derived from the content
 * @param content in Base64. It has fragments of the rows from which it was trained
 */
public record RowDictionary(StreamId streamId, int id, String table, String content) {
    public static final MetadataTable<RowDictionary> TABLE =
            new MetadataTable<>("row-dictionaries", RowDictionary.class);

    /**
     * States that a row names a dictionary which the metadata lacks, so the stream must be rebuilt under a new ID. That happens
     * only if the metadata's voters are restored to an earlier state than the stream's log or storage.
     */
    public record Loss(StreamId streamId) {
        public static final MetadataTable<Loss> TABLE = new MetadataTable<>("lost-row-dictionaries", Loss.class);
    }

    public static MetadataKey<RowDictionary> createKey(StreamId streamId, int id) {
        return TABLE.getKey(streamId + "-" + Integer.toHexString(id));
    }

    public static List<RowDictionary> listDictionaries(MetadataView metadata, StreamId streamId) {
        return metadata.list(TABLE).stream()
                .filter(dictionary -> dictionary.streamId.equals(streamId))
                .toList();
    }

    /** Adds to {@code changes} the removal of each dictionary and each {@link Loss} whose stream has been deleted. */
    public static void removeUnusedDictionaries(MetadataView metadata, MetadataChanges changes) {
        for (RowDictionary dictionary : metadata.list(TABLE)) {
            if (metadata.get(StreamRecord.TABLE.getKey(dictionary.streamId)).isEmpty()) {
                changes.remove(createKey(dictionary.streamId, dictionary.id));
            }
        }
        for (Loss loss : metadata.list(Loss.TABLE)) {
            if (metadata.get(StreamRecord.TABLE.getKey(loss.streamId)).isEmpty()) {
                changes.remove(Loss.TABLE.getKey(loss.streamId));
            }
        }
    }

    public byte[] decodeContent() {
        return Base64.getDecoder().decode(content);
    }
}
