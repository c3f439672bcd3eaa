package io.sentinelsync.rules;

import io.sentinelsync.core.Bytes;
import java.util.List;
import java.util.Set;
import org.bson.BsonDocument;

/**
 * A compiled rules file. Immutable and thread-safe.
 *
 * <p>Bucket names are a pure function of the rules text and of a stream's renamed prefixes, and are unique within one compiled file only. They contain no
 * version, so a caller that serves several versions must qualify them.
 */
public interface SyncRules {
    int MAX_BUCKETS_PER_CONNECTION = 10_000;

    /** The maximum length of a rules file, in characters. */
    int MAX_FILE_LENGTH = 2 << 20;

    /** A database name that every qualifier matches, for validation without a source. */
    String ANY_DATABASE = "";

    /** Returns the part of a bucket's name that precedes its parameters. */
    static String getBucketPrefix(String bucket) {
        return bucket.substring(0, bucket.indexOf('['));
    }

    List<Diagnostic> getWarnings();

    /** Returns a hash of the compiled rules. Comments, layout and the case of keywords do not affect it. */
    String getFingerprint();

    /** Returns the collections that the rules name exactly, for data or for lookups. */
    Set<String> getCollectionNames();

    /** Returns the prefixes of wildcard collections. The empty prefix matches every collection. */
    Set<String> getCollectionPrefixes();

    /** Returns the client tables and lookup collections that the rules name exactly. */
    Set<OutputTable> getOutputTables();

    /** Returns whether the rules name {@code table}, exactly or by a wildcard. */
    boolean namesTable(OutputTable table);

    /** Returns whether a query of the rules can put rows of the client table {@code table} into {@code bucket}. */
    boolean mayContainTable(String bucket, String table);

    /** Returns whether a query of the rules fills {@code bucket}. A stream also stores rows of staged and of retired buckets. */
    boolean fillsBucket(String bucket);

    boolean readsCollection(String collection);

    /** Returns a query filter that matches at least every document that yields a row; empty to match all. */
    BsonDocument getScanFilter(String collection);

    /**
     * Returns the rows of a document in a deterministic order, with no duplicate (bucket, table, id). Lookup rows are
     * in buckets for which {@code Buckets.isLookup} holds; like data rows, they need the document's key as subkey.
     * The result does not reference the array of {@code bson}.
     *
     * @throws DocumentRejectedException if the document is malformed, too large, too deep or fails an expression
     */
    List<BucketRow> evaluateDocument(String collection, Bytes bson);

    /**
     * Returns false only if {@link #evaluateDocument} would return no row and reject nothing. It evaluates only the
     * queries' conditions on the document.
     */
    boolean mayYieldRows(String collection, Bytes bson);

    /**
     * Returns the buckets of a connection. If the result is not complete, load its lookup buckets and call again.
     *
     * @throws io.sentinelsync.core.ServiceException with {@link RulesError#TOO_MANY_BUCKETS} or {@link
     *     RulesError#INVALID_PARAMETERS}
     */
    BucketResolution resolveBuckets(RequestContext request, LookupSource lookups);
}
