package io.sentinelsync.ingest.protocol;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.sentinelsync.core.ShardId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of one spool.
 *
 * @param isReader whether it should have a cursor on the source; otherwise it copies from a reader
 * @param isHealthy whether that cursor delivers events
 * @param problem why the cursor or the disk last failed, unless it has worked since
 * @param lastCounter the counter of the latest sentinel event that it holds
 * @param bytesPerSecond how fast it grows before purging, over about the last ten seconds
 * @param evictedCounter the highest counter that it has deleted for lack of space, or 0
 * @param lagMillis for how long a bump has been known that its reader has yet to deliver
 * @param soleCounterCount the bumps that a stream needs, that are not the latest, and that no peer which answers holds
 * @param heldCounters null from a node of release 0.2.0
 */
public record SpoolStatus(
        boolean isReader,
        boolean isHealthy,
        @Nullable String problem,
        long lastCounter,
        long diskBytes,
        long maxBytes,
        long bytesPerSecond,
        long evictedCounter,
        long lagMillis,
        long soleCounterCount,
        @Nullable List<SpoolMethods.CounterRange> heldCounters,
        List<Backlog> backlogs) {
    /**
     * What the spool keeps for one stream.
     *
     * @param counter the stream's committed position as last reported, or 0 if unknown
     * @param holdsPosition whether the spool has every event from {@code counter} to its end, or the stream needs none
     * @param remainingSeconds how much longer the stream can stand still at the present write rate; null if nothing is
     *     written
     */
    public record Backlog(
            @JsonProperty("streamId") ShardId shardId,
            long counter,
            boolean holdsPosition,
            long bytes,
            @Nullable Long remainingSeconds) {}
}
