package io.sentinelsync.raft;

import com.google.common.primitives.Longs;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.MemoryBudget;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The Ratis configuration. journal/cluster/raft-transport.md has the measurements behind the sizes. */
final class RatisSettings {
    /** Ratis allocates a direct buffer of this size per group, so larger entries are split: see {@link Fragments}. */
    static final SizeInBytes MAX_RECORD_SIZE = SizeInBytes.valueOf(Fragments.MAX_FRAGMENT_BYTES + 4096L);

    private static final int MIN_ELECTION_TIMEOUT_MILLIS = 250;
    private static final int MAX_ELECTION_TIMEOUT_MILLIS = 700;

    private static final int CACHED_CLOSED_SEGMENT_COUNT = 2;

    /** Ratis keeps a record on the heap for every entry of the log, also in the segments that it has evicted. */
    private static final int HEAP_BYTES_PER_ENTRY = 200;

    private static final TimeDuration NEVER = TimeDuration.valueOf(3650, TimeUnit.DAYS);

    private RatisSettings() {}

    /**
     * Ratis keeps a log's open segment and its cached closed ones on the heap, and their size is fixed while the log is
     * open. With these sizes, 8 logs take up to a tenth of the heap, and 50 a quarter.
     */
    static long computeSegmentBytes(long heapBytes, int openLogCount) {
        return Longs.constrainToRange(
                MemoryBudget.RAFT_SEGMENTS.computeBytes(heapBytes) / Math.max(8, openLogCount), 512 << 10, 8 << 20);
    }

    /** Returns how many entries each log may keep for absent members, from the heap that the logs' segments leave. */
    static long computeRetainedEntryCount(long heapBytes, int openLogCount) {
        int logCount = Math.max(1, openLogCount);
        long unusedSegmentBytes = Math.max(
                0,
                MemoryBudget.RAFT_SEGMENTS.computeBytes(heapBytes)
                        - logCount * computeSegmentBytes(heapBytes, logCount));
        long recordBytes = MemoryBudget.RAFT_RECORDS.computeBytes(heapBytes)
                + (1 + CACHED_CLOSED_SEGMENT_COUNT) * unusedSegmentBytes;
        return recordBytes / logCount / HEAP_BYTES_PER_ENTRY;
    }

    /** {@code campaignsFirst} shortens the first election timeout, for a sole voter or a new group's first founder. */
    static RaftProperties createProperties(Path storageDirectory, long segmentBytes, boolean campaignsFirst) {
        var properties = new RaftProperties();
        RaftServerConfigKeys.setStorageDir(properties, List.of(storageDirectory.toFile()));
        // The default closes the server after a long pause and leaves the process running without it.
        RaftServerConfigKeys.setCloseThreshold(properties, NEVER);
        // The server also takes this as the pause of the process after which its leader steps down.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, NEVER);
        RaftServerConfigKeys.setStagingCatchupGap(properties, 256);
        RaftServerConfigKeys.setStagingTimeout(properties, scaleTimeout(5000));

        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, scaleTimeout(MIN_ELECTION_TIMEOUT_MILLIS));
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, scaleTimeout(MAX_ELECTION_TIMEOUT_MILLIS));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, scaleTimeout(campaignsFirst ? 100 : 400));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, scaleTimeout(campaignsFirst ? 120 : 700));

        RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
        // InboundHandler already serializes appends; composing them adds two thread hand-offs.
        RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);
        RaftServerConfigKeys.Log.Appender.setBufferByteLimit(properties, MAX_RECORD_SIZE);
        RaftServerConfigKeys.Log.setWriteBufferSize(properties, SizeInBytes.valueOf(MAX_RECORD_SIZE.getSize() + 8));
        RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(segmentBytes));
        RaftServerConfigKeys.Log.setPreallocatedSize(properties, SizeInBytes.valueOf("256KB"));
        RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, CACHED_CLOSED_SEGMENT_COUNT);
        RaftServerConfigKeys.Log.setPurgeGap(properties, 1);

        // Above ReplicatedLog's own limits, so that Ratis neither blocks a caller nor refuses one entry of a sequence.
        int elementLimit = 4 * ReplicatedLog.MAX_PENDING_ENTRIES;
        SizeInBytes byteLimit = SizeInBytes.valueOf(4L * ReplicatedLog.MAX_PENDING_BYTES);
        RaftServerConfigKeys.Log.setQueueElementLimit(properties, elementLimit);
        RaftServerConfigKeys.Log.setQueueByteLimit(properties, byteLimit);
        RaftServerConfigKeys.Write.setElementLimit(properties, elementLimit);
        RaftServerConfigKeys.Write.setByteLimit(properties, byteLimit);
        // No call ID is ever retried.
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, TimeDuration.valueOf(100, TimeUnit.MILLISECONDS));
        return properties;
    }

    /**
     * Sets how long a leader that Ratis has deposed waits before it campaigns. Must be called after the server has read {@code
     * properties} and before its division does, because they use this key for different purposes.
     */
    static void setCampaignDelay(RaftProperties properties) {
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, scaleTimeout(600));
    }

    private static TimeDuration scaleTimeout(int defaultMillis) {
        return TimeDuration.valueOf(FailureTimeouts.scaleCount(defaultMillis), TimeUnit.MILLISECONDS);
    }
}
