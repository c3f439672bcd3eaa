package io.sentinelsync.source;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * One database of the source. Implementations are thread-safe. Calls block for a bounded time, never retry, and fail
 * with {@link SourceException}.
 */
public interface Source extends SentinelStore, AutoCloseable {
    /**
     * Opens a cursor on the selected collections, which need not exist, and on the sentinel. It changes none of
     * the selected collections. An update without a post-image arrives as a {@link ChangeEvent.Discontinuity}.
     *
     * @param resumeAfter the token of a sentinel event, or null to start at the present. A source can accept a token
     *     and still skip or repeat events
     */
    ChangeCursor openCursor(ShardId shardId, CollectionFilter filter, @Nullable ResumeToken resumeAfter);

    /**
     * Like {@link #openCursor}, for several streams. The state of one collection must not stop the others, so it does not
     * check them. It prefers a secondary, and fails as TRANSIENT when it should be reopened on another member.
     *
     * @param readerIndex readers with consecutive indexes prefer different servers
     */
    ChangeCursor openSharedCursor(
            ShardId readerId, int readerIndex, CollectionFilter filter, @Nullable ResumeToken resumeAfter);

    /** Checks the source and the selected collections as {@link #openCursor} does, and returns those that exist. */
    List<String> checkCollections(CollectionFilter filter);

    /** Returns the selected collections that exist, without views and time series. No collection makes it fail. */
    List<String> listCollectionNames(CollectionFilter filter);

    /**
     * Reads the sentinel and then, on the same server, the selected collections that exist. Fails as MISCONFIGURED if
     * one of them cannot be replicated. On MongoDB it also enables post-images where it gets the lock at once.
     */
    CollectionListing listCollections(CollectionFilter filter);

    /**
     * Reads the sentinel, then looks up each collection's key of {@code keys}, and then lists the collections and counts the shards.
     * Each step starts after the previous one has returned, on the same server. It fails as {@link #listCollections} does.
     */
    CatalogCheck checkCatalog(CollectionFilter filter, Map<String, DocumentKey> keys);

    /** Returns the document count from the collection's statistics; 0 if it does not exist. */
    long estimateDocumentCount(String collection);

    /** Counts up to {@code maxCount} documents by reading them. Unlike the statistics, that is exact after a crash of MongoDB. */
    long countDocuments(String collection, long maxCount);

    /** Returns those of {@code keys} that {@code collection} lacks, in their order. It transfers no document. */
    List<DocumentKey> findMissingKeys(String collection, List<DocumentKey> keys);

    /** Returns 1 to {@code maxRangeCount} ascending, adjacent ranges of similar size that cover every possible key. */
    List<KeyRange> splitKeyRanges(String collection, int maxRangeCount);

    /** Returns up to {@link KeySample#MAX_KEY_COUNT} keys, fewer of a small collection. They need not exist. */
    KeySample sampleKeys(String collection);

    /**
     * Returns the highest key of {@code range} that has the type of its start, or empty if the source does not find one quickly.
     * It is only a hint at which to split {@code range}: higher keys can exist.
     */
    Optional<DocumentKey> findLastKey(String collection, KeyRange range);

    /** Returns whether an index lets {@link #readChunk} examine only the matches of {@code filter}. The result can be a minute old. */
    boolean isFilterIndexed(String collection, BsonDocument filter);

    /**
     * Reads the sentinel and then, on the same server, the first documents of {@code range}: at most
     * {@code maxDocumentCount} and about 16 MiB.
     *
     * @param filter a query, possibly empty. The result can include documents that do not match it
     */
    Chunk readChunk(StreamId streamId, String collection, KeyRange range, BsonDocument filter, int maxDocumentCount);

    /**
     * Reads the sentinel and then, on the same server, every document in batches, through one cursor without a filter or an
     * order. It shares no query with {@link #readChunk}, so it can check that scan. Only each of its calls to the source
     * takes a bounded time.
     *
     * @param acceptsSentinel gets the sentinel as BSON, or null if it is absent
     * @return false, with no document read, if the sentinel was refused
     */
    boolean visitDocuments(
            StreamId streamId,
            String collection,
            Predicate<@Nullable Bytes> acceptsSentinel,
            Consumer<List<Chunk.ScannedDocument>> visitor);

    /** Checks the requirements on the source without changing any document. Failures are returned as findings. */
    List<Finding> checkSource(CollectionFilter filter);

    /** Returns the members of a replica set as of their last heartbeats, or nothing for another source. It does not block. */
    List<SourceMember> listMembers();

    /** Returns the error that names the source shards for which all checkpoints wait, if any. It does not block. */
    Optional<SourceException> findShardOutage();

    @Override
    void close();
}
