package io.sentinelsync.bench.check;

import io.sentinelsync.bench.check.Observation.CheckpointCompleted;
import io.sentinelsync.bench.check.Observation.SessionStarted;
import io.sentinelsync.bench.fleet.Documents;
import io.sentinelsync.bench.fleet.Keys;
import io.sentinelsync.bench.fleet.StreamContent;
import io.sentinelsync.bench.workload.Metric;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Measures how fast and how efficiently one tablet receives changes. */
final class DeliveryMeter {
    private static final long OFFLINE = Long.MAX_VALUE;

    private final int tablet;
    private final SourceModel source;
    private final RequestChecker requests;
    private final CheckListener findings;
    private long sessionStartMicros = OFFLINE;
    private boolean isCatchingUp;
    private boolean hasQueuedWrites;
    private long catchUpCommitIndex;
    private long catchUpCheckpointMicros;

    DeliveryMeter(int tablet, SourceModel source, RequestChecker requests, CheckListener findings) {
        this.tablet = tablet;
        this.source = source;
        this.requests = requests;
        this.findings = findings;
    }

    void startSession(SessionStarted session) {
        sessionStartMicros = session.timeMicros();
        hasQueuedWrites = session.hasQueuedWrites();
        isCatchingUp = true;
        catchUpCommitIndex = source.getLastCommitIndex();
        catchUpCheckpointMicros = 0;
    }

    void endSession() {
        sessionStartMicros = OFFLINE;
        isCatchingUp = false;
    }

    boolean isOnline() {
        return sessionStartMicros != OFFLINE;
    }

    /** Records the session's catch-up once {@code state} covers it and the queued writes are confirmed. */
    void measureCatchUp(SliceState state, long checkpointMicros) {
        if (!isCatchingUp || checkpointMicros < sessionStartMicros) {
            return;
        }
        if (catchUpCheckpointMicros == 0 && state.coversCommit(source, tablet, catchUpCommitIndex)) {
            catchUpCheckpointMicros = checkpointMicros;
        }
        long confirmedMicros = hasQueuedWrites ? requests.getQueuedWritesConfirmedMicros() : sessionStartMicros;
        if (catchUpCheckpointMicros != 0 && confirmedMicros >= sessionStartMicros) {
            long endMicros = Math.max(catchUpCheckpointMicros, confirmedMicros);
            recordCatchUp(state.view().getIndex(), (endMicros - sessionStartMicros) / 1e6);
        }
    }

    private void recordCatchUp(int stream, double seconds) {
        isCatchingUp = false;
        findings.recordSample(Sample.createValue(Metric.CATCH_UP_S, tablet, stream, -1, sessionStartMicros, seconds));
    }

    void measureCheckpoint(
            CheckpointCompleted checkpoint,
            List<BucketMatcher> buckets,
            @Nullable SliceState previous,
            SliceState state) {
        long changedBytes = 0;
        boolean hasRepeatedBucket = false;
        boolean hasRetainedBucket = false;
        for (BucketMatcher bucket : buckets) {
            OwnerHistory history = bucket.getHistory();
            if (previous == null || !previous.positions().containsKey(history.getOwnerKey())) {
                changedBytes += sumFinalRowSizes(bucket, history.getStartPosition());
                continue;
            }
            int previousPosition = previous.positions().get(history.getOwnerKey());
            changedBytes += sumFinalRowSizes(bucket, previousPosition);
            for (int position = Math.max(0, previousPosition); position < bucket.getPosition(); position++) {
                if (bucket.hasOperation(history.getDocumentKey(position))) {
                    recordDelivery(state.view(), history, position, (double) checkpoint.timeMicros());
                }
            }
            hasRepeatedBucket |=
                    bucket.getDelta().isReset() && !bucket.getDelta().versions().isEmpty();
            hasRetainedBucket |= !bucket.getDelta().isReset() && previousPosition > history.getStartPosition();
        }
        int stream = checkpoint.stream();
        if (hasRepeatedBucket && !hasRetainedBucket) {
            findings.recordSample(
                    Sample.createValue(Metric.FULL_DOWNLOADS, tablet, stream, -1, checkpoint.timeMicros(), 1));
        }
        if (changedBytes > 0) {
            findings.recordSample(Sample.createRatio(
                    Metric.DOWNLOAD_AMPLIFICATION,
                    tablet,
                    stream,
                    checkpoint.timeMicros(),
                    (double) checkpoint.receivedBytes(),
                    (double) changedBytes));
        }
        if (previous != null
                && !previous.positions().keySet().equals(state.positions().keySet())) {
            measureUnsubscriptions(previous, state, checkpoint.timeMicros());
        }
    }

    private static long sumFinalRowSizes(BucketMatcher bucket, int firstPosition) {
        OwnerHistory history = bucket.getHistory();
        long byteCount = 0;
        for (int position = firstPosition; position < bucket.getPosition(); position++) {
            byteCount += bucket.getFinalRowSize(history.getDocumentKey(position), history.getVersion(position));
        }
        return byteCount;
    }

    /** Records one removal per collection of each bucket that a membership change took away. */
    private void measureUnsubscriptions(SliceState previous, SliceState state, long endMicros) {
        for (long ownerKey : previous.positions().keySet()) {
            OptionalLong commitIndex =
                    source.getMembership(tablet).findUnsubscription(ownerKey, previous.commitIndex());
            if (!state.positions().containsKey(ownerKey) && commitIndex.isPresent()) {
                long startMicros = source.getMembershipTimeMicros(commitIndex.getAsLong());
                for (int collection : previous.view().getCollections(Keys.getScope(ownerKey))) {
                    recordLatency(Metric.REMOVAL_MS, state.view(), collection, startMicros, (double) endMicros);
                }
            }
        }
    }

    private void recordDelivery(StreamContent view, OwnerHistory history, int position, double endMicros) {
        if (!requests.isOwnWrite(history.getWriteTag(position))) {
            recordLatency(
                    history.getVersion(position) == Documents.ABSENT_VERSION
                            ? Metric.REMOVAL_MS
                            : Metric.PROPAGATION_MS,
                    view,
                    Keys.getCollection(history.getDocumentKey(position)),
                    source.getChangeTimeMicros(history, position),
                    endMicros);
        }
    }

    private void recordLatency(Metric metric, StreamContent view, int collection, long startMicros, double endMicros) {
        if (startMicros >= sessionStartMicros) {
            double latencyMillis = Math.max(0, endMicros - startMicros) / 1e3;
            findings.recordSample(
                    Sample.createValue(metric, tablet, view.getIndex(), collection, startMicros, latencyMillis));
        }
    }

    void recordUnfinishedCatchUp(int stream) {
        if (isCatchingUp) {
            recordCatchUp(stream, Double.POSITIVE_INFINITY);
        }
    }

    /** Records an infinite latency for each change after the tablet's final {@code state}. */
    void recordUndeliveredChanges(SliceState state) {
        for (Long2IntMap.Entry entry : state.positions().long2IntEntrySet()) {
            OwnerHistory history = source.getHistory(entry.getLongKey());
            for (int position = entry.getIntValue(); position < history.getEndPosition(); position++) {
                if (history.isVisible(position, state.view())) {
                    recordDelivery(state.view(), history, position, Double.POSITIVE_INFINITY);
                }
            }
        }
    }
}
