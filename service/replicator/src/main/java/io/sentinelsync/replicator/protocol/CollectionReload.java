package io.sentinelsync.replicator.protocol;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexOverlay;
import io.sentinelsync.replicator.log.ReloadState.Phase;
import io.sentinelsync.replicator.log.ReloadState.PostponedScan;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.GrowthMeter;
import org.jspecify.annotations.Nullable;

/**
 * Decides from insert events whether one collection that {@link ReloadWait} has postponed is being loaded. The index keeps the
 * collection's records from before the drop meanwhile, so an insert of an indexed key <i>restores</i> a document that clients have.
 */
final class CollectionReload {
    enum Verdict {
        UNDECIDED,
        LOADING,
        /** A whole window has passed, and no load has begun. */
        UNLOADED,
        /** A load has begun, and a whole window has passed without one. */
        PAUSED,
        ENDED
    }

    /** Bounds the time for which one sample reads the index. */
    private static final int MAX_COUNTED_KEYS_PER_SAMPLE = 10_000;

    /** A load with new keys has replaced the earlier documents at the latest when it has this many times their number. */
    private static final int MAX_SIZE_FACTOR = 2;

    /** How many documents too many the source's statistics can show for a collection that has had only a few inserts. */
    private static final int MAX_ESTIMATE_ERROR = 1000;

    /** A dump lacks the latest documents, and a stream that loses its position misses some inserts. */
    private static final double MIN_RESTORED_FRACTION = 0.9;

    private static final long NO_SAMPLE = -1;

    private final String collection;
    private final IndexOverlay index;
    private final InsertRates rates;
    private final GrowthMeter inserts = new GrowthMeter();
    private final GrowthMeter restores = new GrowthMeter();
    private final Bytes endKey;
    private Phase phase;
    private String identity;
    private long loadedCount;
    private long restoredCount;
    private long restoredCountAtRequest;

    /** The part of {@link #restoredCount} that precedes any drop which no poll has shown yet. */
    private long confirmedRestoredCount;

    private long sampledRestoredCount = NO_SAMPLE;
    private long firstSampleNanos;
    private boolean hasBeenLoading;

    /** When a sample last had further restored keys. */
    private long lastRestoreNanos;

    /** The source's estimate of the collection's size when a poll of this leader found it REPLACED. */
    private long listedDocumentCount = Long.MAX_VALUE;

    /** The index has {@link #indexedCount} keys of the collection before this one. */
    private Bytes uncountedKey;

    private long indexedCount;

    CollectionReload(PostponedScan scan, IndexOverlay index, InsertRates rates) {
        this.index = index;
        this.rates = rates;
        collection = scan.collection();
        phase = scan.phase();
        identity = scan.identity();
        loadedCount = scan.loadedCount();
        restoredCount = scan.restoredCount();
        uncountedKey = IndexKeys.encodeDocumentKey(collection, DocumentKey.BEFORE_ALL);
        endKey = IndexKeys.encodeDocumentKey(collection, DocumentKey.AFTER_ALL);
    }

    PostponedScan toPostponedScan() {
        return new PostponedScan(collection, phase, identity, loadedCount, restoredCount);
    }

    Phase getPhase() {
        return phase;
    }

    /** Returns whether the inserts have had the rate of a load, which a few restored keys do not show. */
    boolean hasBeenLoading() {
        return hasBeenLoading;
    }

    /** Returns the restored keys per second as of the last sample, or 0 before a whole window has passed. */
    double getRestoreRate() {
        return restores.hasFullWindow() ? Math.max(0, restores.getGainPerSecond()) : 0;
    }

    String getIdentity() {
        return identity;
    }

    void observeChange(EvaluatedDocument document) {
        boolean hasRecord = document.indexRecord() != null;
        if (document.isInsert()) {
            loadedCount += hasRecord ? 1 : 0;
            restoredCount += index.readValue(document.indexKey()) == null ? 0 : 1;
        } else if (!hasRecord && restoredCount > 0 && index.readValue(document.indexKey()) != null) {
            // An application can delete and insert one key forever.
            restoredCount--;
        }
    }

    void observePollRequest() {
        restoredCountAtRequest = restoredCount;
    }

    /** Reports what a poll has listed, which is null for an absent collection. Returns whether that shows a further drop or rename. */
    boolean observeListing(@Nullable String listedIdentity, long documentCount) {
        boolean isFirst = phase == Phase.UNLISTED;
        boolean isRepeated = !isFirst && phase != Phase.DROPPED && !identity.equals(listedIdentity);
        if (listedIdentity == null) {
            phase = Phase.DROPPED;
        } else if (isFirst) {
            phase = Phase.REPLACED;
            listedDocumentCount = documentCount;
        } else if (phase == Phase.DROPPED || isRepeated) {
            phase = Phase.RECREATED;
        }
        identity = listedIdentity == null ? identity : listedIdentity;
        if (isRepeated) {
            loadedCount = 0;
            restoredCount = Math.max(0, restoredCount - confirmedRestoredCount);
            clearSamples();
        }
        confirmedRestoredCount = isRepeated ? 0 : restoredCountAtRequest;
        return isFirst || isRepeated;
    }

    void clearSamples() {
        sampledRestoredCount = NO_SAMPLE;
        inserts.clearSamples();
        restores.clearSamples();
    }

    /** Call it when a barrier arrives that the stream requested at {@code requestNanos}, after the last poll that showed a drop. */
    Verdict addSample(long requestNanos, long nowNanos) {
        long insertCount = rates.getUnconfirmedCount(collection);
        double usualPerSecond = (double) rates.getUsualPerSecond(collection);
        // The load of a small collection can end before the first sample, and have too few inserts for a rate.
        boolean hasProgress = restoredCount > Math.max(0, sampledRestoredCount)
                || (sampledRestoredCount == NO_SAMPLE && GrowthMeter.isLoad(insertCount, 0, usualPerSecond));
        if (sampledRestoredCount != restoredCount) {
            firstSampleNanos = sampledRestoredCount == NO_SAMPLE ? nowNanos : firstSampleNanos;
            sampledRestoredCount = restoredCount;
            lastRestoreNanos = nowNanos;
        }
        inserts.addSample(insertCount, requestNanos, nowNanos);
        restores.addSample(restoredCount, requestNanos, nowNanos);
        if (phase == Phase.REPLACED) {
            boolean hasOtherDocuments = exceedsInserts(listedDocumentCount, insertCount);
            if (hasOtherDocuments && rates.isCountComplete(collection)) {
                return Verdict.ENDED;
            }
            // A stream that has missed events cannot tell a rename or a moved source from a load, until a key is
            // restored.
            phase = hasOtherDocuments && restoredCount == 0 ? Phase.REPLACED : Phase.RECREATED;
        }
        // The usual rate can be that of an earlier load, so restored keys count whatever that rate is.
        boolean isLoading = phase != Phase.REPLACED
                && (inserts.showsLoad(usualPerSecond) || restores.showsLoad(InsertRates.MIN_PER_SECOND));
        hasBeenLoading |= isLoading;
        if (inserts.hasFullWindow() && isRefilled(nowNanos)) {
            return Verdict.ENDED;
        }
        if (inserts.hasFullWindow() && !isLoading) {
            return hasBeenLoading ? Verdict.PAUSED : Verdict.UNLOADED;
        }
        return isLoading || hasProgress ? Verdict.LOADING : Verdict.UNDECIDED;
    }

    /** A rename brings documents without insert events. {@code documentCount} is an estimate, which can be inexact for a growing collection. */
    static boolean exceedsInserts(long documentCount, long insertCount) {
        return documentCount > (insertCount == 0 ? 0 : 2 * insertCount + MAX_ESTIMATE_ERROR);
    }

    /** Returns whether further inserts restore nothing. This ends the wait for an application that was idle before the drop. */
    private boolean isRefilled(long nowNanos) {
        // A retried load restores keys twice, so the count alone does not show that all have returned.
        if (restores.showsLoad(0)) {
            return false;
        }
        // Rules can select few documents, so the pause between two restored keys must be long for this load.
        boolean isPauseLong = nowNanos - lastRestoreNanos >= lastRestoreNanos - firstSampleNanos;
        long maxIndexedCount = Math.max(
                loadedCount / MAX_SIZE_FACTOR,
                isPauseLong ? (long) (restoredCount / MIN_RESTORED_FRACTION) : restoredCount);
        return hasAtMostKeys(maxIndexedCount);
    }

    /** Returns whether the index is known to have at most {@code maxCount} keys of the collection. It reads each key once. */
    boolean hasAtMostKeys(long maxCount) {
        if (indexedCount <= maxCount && !uncountedKey.equals(endKey)) {
            IndexOverlay.Page page = index.openRange(uncountedKey, endKey)
                    .readKeys((int) Math.min(MAX_COUNTED_KEYS_PER_SAMPLE, maxCount - indexedCount + 1));
            indexedCount += page.entries().size();
            uncountedKey = page.end();
        }
        return indexedCount <= maxCount && uncountedKey.equals(endKey);
    }
}
