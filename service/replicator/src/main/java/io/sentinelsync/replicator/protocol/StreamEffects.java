package io.sentinelsync.replicator.protocol;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.ingest.spool.ResumePoint;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.sentinel.RoundReport;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.CatalogExpectation;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.stream.ObservedRequest;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The I/O that {@link StreamProtocol} requests. No method blocks or calls back before it returns. Results go to the
 * protocol's {@code on...} methods, with the ID that was passed here.
 */
public interface StreamEffects {
    /** Opens a cursor at {@code start}, or at about the present, and fetches from it until {@link #closeCursor}. */
    void openCursor(long cursorId, @Nullable ResumePoint start);

    /** Reports that the cursor cannot continue from {@code position}. Returns the failure to report, or null if no cursor can. */
    @Nullable
    ServiceException rejectCursor(@Nullable SentinelId position, ServiceException cause);

    void closeCursor();

    void requestBarrier(long nonce);

    void reportDamage(long epoch, String reason);

    /** Lists the stream's collections, and splits those that are not in {@code knownNames} into ranges. */
    void pollCollections(long pollId, Set<String> knownNames);

    /**
     * Looks up each collection's key of {@code keys}, lists the collections of the served and the staged rules, and splits those that
     * satisfy {@code needsRanges}, on any thread.
     */
    void pollStagedCollections(long pollId, Map<String, DocumentKey> keys, Predicate<String> needsRanges);

    /** Runs {@code probe} on another thread. Only one is in progress at a time, so it has no ID. */
    void probeKeys(KeyProbe probe);

    /** Looks up each collection's key of {@code keys}, and then lists the stream's collections. */
    void checkCatalog(long checkId, Map<String, DocumentKey> keys);

    RevisionLayout getRevisionLayout();

    /** Returns the collections that the stream's served rules select. */
    CollectionFilter getCollectionFilter();

    /** Sends the stream's expectation to the sentinel writer. Needs feature level 6. */
    void registerExpectation(CatalogExpectation expectation);

    /** Returns what the writer has reported of the round of the bump with {@code bumpNonce}, or {@link RoundReport#MISSING}. */
    RoundReport findRoundReport(long bumpNonce);

    /** Requests a bump that carries {@code nonce} and follows a round for the registered expectation. */
    void requestRound(long nonce);

    /** Requests a further bump that carries a client's {@code request}. */
    void repeatRequest(ObservedRequest request);

    void readChunk(long scanId, ChunkRequest request);

    /** Runs {@code comparison} on another thread, and fetches the rows that it needs from the chunk's worker. */
    void compareChunk(long scanId, ChunkComparison comparison);

    /** Tells the worker that nobody will fetch the rows of {@code digest}. */
    void releaseChunk(ChunkDigest digest);

    /** Sends the next requests to other workers, because a read of {@code worker} was stale or from another database. */
    void avoidWorker(NodeId worker);

    /** Returns whether feature level 6 is enabled, so that no node runs an earlier release. */
    default boolean hasFeatureLevel6() {
        return true;
    }

    default boolean hasFeatureLevel7() {
        return true;
    }

    /** Reports, for measurements only, that the next entry will answer {@code request}. */
    void recordAnswer(ObservedRequest request);

    /** Appends entries in call order. After a failure or a rejection, the caller discards the protocol instance. */
    void appendEntry(Bytes entry, boolean answersRequests);

    /** Schedules a call of {@link StreamProtocol#onTimer} at {@code deadlineNanos}, besides the periodic ones. */
    void scheduleTimer(long deadlineNanos);

    /** Discards this protocol instance, and starts one from the applied state, with the rules that it names. */
    void restartLeader();

    void recordEvent(Reason event);

    /** Returns whether the log can have lost committed entries to old disks. */
    boolean isRecoveryUnverified();

    /** Reports that a checkpoint at or after this leader's first barrier has committed. */
    void confirmRecovery();
}
