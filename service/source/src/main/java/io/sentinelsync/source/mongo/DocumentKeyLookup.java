package io.sentinelsync.source.mongo;

import com.google.common.collect.ListMultimap;
import io.sentinelsync.source.DocumentKey;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.bson.BsonTimestamp;

/** The reads of a {@link DuplicateIdDetector}. A document key is the {@code _id} and the shard key, as a map from paths to values. */
interface DocumentKeyLookup {
    /**
     * The current shard key of a collection.
     *
     * @param paths the fields of the document key, with {@code _id}
     * @param startTime when the collection was last sharded, resharded, refined or renamed
     */
    record ShardKey(Set<String> paths, BsonTimestamp startTime) {
        /** Returns whether {@code _id} alone selects the source shard, which enforces its uniqueness. */
        boolean enforcesUniqueId() {
            return paths.stream().allMatch(path -> path.equals("_id") || path.startsWith("_id."));
        }
    }

    /** Returns the shard keys of those of {@code collections} that are sharded now, which is not before {@code minTime}. */
    Map<String, ShardKey> readShardKeys(Set<String> collections, BsonTimestamp minTime);

    /** Returns the key of each document that had one of {@code ids} at {@code time}, or nothing if the source lacks that snapshot. */
    Optional<ListMultimap<DocumentKey, Map<String, DocumentKey>>> readDocumentKeys(
            String collection, Set<DocumentKey> ids, Set<String> paths, BsonTimestamp time);
}
