package io.sentinelsync.replicator.log;

import static io.sentinelsync.replicator.log.LogRetentionTest.createReader;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.log.LogRetention.LogReader;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import io.sentinelsync.stream.feed.StorageProgress;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Entry {@code index} is applied at second {@code index}. */
class StorageLagTrackerTest {
    private final StorageLagTracker tracker = new StorageLagTracker(StreamHead.INITIAL, partition -> true, 0);
    private final StorageStallDetector stalls = new StorageStallDetector(Duration.ofSeconds(3), 0);
    private long lastIndex;

    @Test
    void ignoresSlowAndDeadCopiesWhileAnotherKeepsUp() {
        recordEntries(20, StreamState.STREAMING, 0);
        assertThat(measureLag(createReader(1, 0, 256), createDeadReader(2), createReader(20, 0, 256)))
                .isEqualTo(StorageLag.NONE);
    }

    @Test
    void pausesScansAndThenChangesWhenEveryLiveCopyOfOnePartitionLags() {
        recordEntries(20, StreamState.STREAMING, 0);
        StorageLag shortLag = measureLag(createReader(17, 0, 1), createReader(20, 1, 256), createDeadReader(20));
        assertThat(shortLag.lagNanos()).isEqualTo(SECONDS.toNanos(2));
        assertThat(shortLag.pausesScans()).isTrue();
        assertThat(shortLag.pausesChanges()).isFalse();
        assertThat(measureLag(createReader(15, 0, 1), createReader(20, 1, 256)).pausesChanges())
                .isTrue();
    }

    @Test
    void requiresOnlyTheShardsPartitions() {
        var shardTracker = new StorageLagTracker(StreamHead.INITIAL, partition -> partition < 64, 0);

        assertThat(shardTracker.measureLag(List.of(createReader(0, 0, 64)), 0)).isEqualTo(StorageLag.NONE);
        assertThat(shardTracker.measureLag(List.of(createReader(0, 1, 256)), 0)).isNotEqualTo(StorageLag.NONE);
    }

    @Test
    void pausesChangesForLargeBacklogOfAnyAge() {
        recordEntries(1, StreamState.STREAMING, 600);
        StorageLag lag = measureLag(createReader(0, 0, 256));
        assertThat(lag.lagNanos()).isZero();
        assertThat(lag.pausesChanges()).isTrue();
    }

    @Test
    void reportsStallWithoutPausingWhenNoCopyIsAlive() {
        recordEntries(20, StreamState.STREAMING, 0);
        StorageLag lag = measureLag(createDeadReader(1));
        assertThat(lag.pausesScans()).isFalse();
        assertThat(stalls.findStall(lag, false, SECONDS.toNanos(2))).isNull();
        assertThat(stalls.findStall(lag, false, SECONDS.toNanos(3)).message()).contains("partitionCount=256");
    }

    @Test
    void keepsSnapshotStateUntilStorageHasAppliedItsEnd() {
        recordEntries(2, StreamState.RESNAPSHOTTING, 0);
        recordEntries(2, StreamState.STREAMING, 0);
        assertThat(measureLag(createReader(2, 0, 256)).awaitedState()).isEqualTo(StreamState.RESNAPSHOTTING);
        assertThat(measureLag(createReader(3, 0, 256)).awaitedState()).isNull();
        assertThat(measureLag(createReader(3, 1, 256)).awaitedState()).isEqualTo(StreamState.STALLED);
    }

    @Test
    void reportsThrottlingAsOneStall() {
        recordEntries(20, StreamState.STREAMING, 0);
        StorageLag lag = measureLag(createReader(10, 0, 256));
        assertThat(stalls.findStall(lag, true, 0)).isNull();
        assertThat(stalls.findStall(lag, false, 0)).isEqualTo(lag.describeLag());
        assertThat(stalls.findStall(StorageLag.NONE, false, SECONDS.toNanos(2))).isEqualTo(lag.describeLag());
        assertThat(stalls.findStall(StorageLag.NONE, false, SECONDS.toNanos(3))).isNull();
    }

    @Test
    void assumesNoLagWhileNodeDoesNotReportItsAppliedIndex() {
        recordEntries(20, StreamState.STREAMING, 0);
        var earlierRelease = new LogReader(new StorageProgress(0, 0, null), true, false);
        assertThat(measureLag(createReader(1, 0, 256), earlierRelease)).isEqualTo(StorageLag.NONE);
    }

    private StorageLag measureLag(LogReader... readers) {
        return tracker.measureLag(List.of(readers), SECONDS.toNanos(lastIndex));
    }

    /** Each entry has {@code rowCount} distinct rows of 1 MiB. */
    private void recordEntries(int entryCount, StreamState state, int rowCount) {
        Bytes data = Bytes.wrap(new byte[1 << 20]);
        List<Operation> operations = IntStream.range(0, rowCount)
                .mapToObj(row -> new Operation("bucket", row, Operation.Kind.PUT, row, Bytes.EMPTY, data))
                .toList();
        for (int count = 0; count < entryCount; count++) {
            lastIndex++;
            var head = new StreamHead(new LogPosition(lastIndex, lastIndex), 0, 0, 0, state);
            tracker.recordEntry(new FeedEntry(head, operations, List.of()), SECONDS.toNanos(lastIndex));
        }
    }

    private static LogReader createDeadReader(long index) {
        return new LogReader(createReader(index, 0, 256).progress(), false, false);
    }
}
