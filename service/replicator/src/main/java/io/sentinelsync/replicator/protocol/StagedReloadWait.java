package io.sentinelsync.replicator.protocol;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.ReplicatorSettings;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.source.CollectionInfo;
import io.sentinelsync.source.GrowthMeter;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a staged scan incomplete while a collection that only the staged rules read may be being reloaded, so that the switch does
 * not publish a part of it. No client has those rows yet, so unlike {@link ReloadWait} it postpones no scan and skips no event.
 *
 * <p>Invariant: the scan is not complete until a whole window has followed the last replacement, in which no replaced collection was
 * being loaded. A wrong decision only delays the switch or publishes a real state of the source, so time may drive it (I2).
 *
 * <p>Like {@link ReloadWait}, it releases a collection that has kept its identity or is the target of a rename.
 */
final class StagedReloadWait {
    private static final long NO_BARRIER = Long.MAX_VALUE;

    private final ReplicatorSettings settings;
    private final BarrierScheduler barriers;
    private final InsertRates rates;
    private final Map<String, GrowthMeter> metersByCollection = new TreeMap<>();

    /** The earlier identities of the collections whose wait began after the last poll. */
    private final Map<String, String> unlistedIdentities = new HashMap<>();

    /** The sizes that the first poll after their replacement estimated for collections, until the next sample. */
    private final Map<String, Long> listedDocumentCounts = new HashMap<>();

    private long sampleBarrierIndex = NO_BARRIER;
    private long sampleRequestNanos;
    private OptionalLong startNanos = OptionalLong.empty();
    private boolean isEnded;

    /** {@code loggedRates} is the result of an earlier leader's {@link #listUsualRates}. */
    StagedReloadWait(ReplicatorSettings settings, Map<String, Long> loggedRates, BarrierScheduler barriers) {
        this.settings = settings;
        this.barriers = barriers;
        rates = new InsertRates(loggedRates);
        loggedRates.keySet().forEach(this::startWait);
    }

    void observeInsert(String collection) {
        rates.observeInsert(collection);
    }

    /** Reports that the scan of {@code collection}, which had {@code identity}, starts again. A drop is one of the causes. */
    void observeRestart(String collection, String identity) {
        listedDocumentCounts.remove(collection);
        if (!metersByCollection.containsKey(collection)) {
            unlistedIdentities.put(collection, identity);
        }
        startWait(collection);
    }

    /** Reports that the stream has lost its position, and so misses events. */
    void observeGap() {
        rates.observeGap();
    }

    /** Returns whether the scan was waiting for {@code collection}. */
    boolean releaseCollection(String collection) {
        boolean wasWaiting = metersByCollection.remove(collection) != null;
        if (metersByCollection.isEmpty()) {
            startNanos = OptionalLong.empty();
        }
        return wasWaiting;
    }

    private void startWait(String collection) {
        if (!isEnded && settings.waitsForReload(collection)) {
            metersByCollection.put(collection, new GrowthMeter());
            sampleBarrierIndex = NO_BARRIER;
        }
    }

    void observePollRequest(long nowNanos) {
        rates.observePollRequest(nowNanos);
    }

    /** Reports a poll that has changed no recorded identity. A later drop follows it, also of a collection that it lists first. Returns whether it has released a collection. */
    boolean observePoll(CollectionPoll poll) {
        Set<String> listedNames =
                poll.collections().stream().map(CollectionInfo::name).collect(Collectors.toSet());
        rates.confirmInserts(Sets.difference(listedNames, getCollections()), getCollections());
        boolean hasReleased = false;
        for (CollectionInfo listed : poll.collections()) {
            String earlierIdentity = unlistedIdentities.get(listed.name());
            if (listed.identity().equals(earlierIdentity)) {
                hasReleased |= releaseCollection(listed.name());
            } else if (earlierIdentity != null) {
                listedDocumentCounts.put(listed.name(), poll.estimateDocumentCount(listed.name()));
                // The next sample must count the inserts that precede this poll.
                sampleBarrierIndex = NO_BARRIER;
            }
        }
        unlistedIdentities.clear();
        return hasReleased;
    }

    /** Takes a sample when its barrier has arrived, so that a lagging cursor does not look like the end of a load. Returns whether it has released a collection. */
    boolean advanceWait(long nowNanos) {
        if (metersByCollection.isEmpty()) {
            return false;
        }
        startNanos = OptionalLong.of(startNanos.orElse(nowNanos));
        if (nowNanos - startNanos.getAsLong() >= settings.maxReloadWait().toNanos()) {
            return endWait();
        }
        if (barriers.isObserved(sampleBarrierIndex)) {
            sampleBarrierIndex = NO_BARRIER;
            boolean hasReleased = metersByCollection.keySet().removeIf(this::isRenameTarget);
            listedDocumentCounts.clear();
            metersByCollection.forEach((collection, meter) ->
                    meter.addSample(rates.getUnconfirmedCount(collection), sampleRequestNanos, nowNanos));
            // An import can drop all its collections first, and then load them one after another.
            if (metersByCollection.keySet().stream().allMatch(this::isUnloaded)) {
                metersByCollection.clear();
                startNanos = OptionalLong.empty();
                return true;
            }
            return hasReleased;
        } else if (sampleBarrierIndex == NO_BARRIER
                && (nowNanos == startNanos.getAsLong()
                        || nowNanos - sampleRequestNanos >= ReloadWait.SAMPLE_INTERVAL_NANOS)) {
            sampleBarrierIndex = barriers.requestBarrier();
            sampleRequestNanos = nowNanos;
        }
        return false;
    }

    private boolean isRenameTarget(String collection) {
        return rates.isCountComplete(collection)
                && CollectionReload.exceedsInserts(
                        listedDocumentCounts.getOrDefault(collection, 0L), rates.getUnconfirmedCount(collection));
    }

    private boolean isUnloaded(String collection) {
        GrowthMeter meter = metersByCollection.get(collection);
        return meter != null && meter.hasFullWindow() && !meter.showsLoad((double) rates.getUsualPerSecond(collection));
    }

    /** Ends the wait, and starts no other under this leader. Returns false if there was none. */
    boolean endWait() {
        if (metersByCollection.isEmpty()) {
            return false;
        }
        metersByCollection.clear();
        isEnded = true;
        return true;
    }

    /** Returns a view of the collections for whose reload the scan waits. */
    Set<String> getCollections() {
        return metersByCollection.keySet();
    }

    /** Returns the inserts per second that each of {@link #getCollections} had before its replacement. */
    Map<String, Long> listUsualRates() {
        return Maps.toMap(getCollections(), rates::getUsualPerSecond);
    }

    /** Returns what status shows during the wait, or null. */
    @Nullable
    Reason findReason() {
        return metersByCollection.isEmpty()
                ? null
                : Reason.of(ReplicatorError.RELOAD_PENDING, """
                The switch waits until the replaced collections=%s are no longer being loaded. Confirmations continue. \
                Remedy, if no load is running: run `stream end-reload-wait`.\
                """.formatted(getCollections()));
    }
}
