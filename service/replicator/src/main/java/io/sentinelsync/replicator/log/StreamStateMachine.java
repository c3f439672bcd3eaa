package io.sentinelsync.replicator.log;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterables;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.raft.LogStateMachine;
import io.sentinelsync.replicator.index.IndexChange;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.RocksIndex;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.feed.StorageProgress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Applies a stream's committed entries to the document index, on every member, and hands them to the feeds. */
public final class StreamStateMachine implements LogStateMachine, AutoCloseable {
    /** The result of an append whose entry followed the last accepted one. Any other result is a rejection. */
    public static final Bytes ACCEPTED = Bytes.wrap(new byte[] {1});

    /** These bound the replay after a restart. More frequent flushes would create small files to compact. */
    private static final long MAX_UNFLUSHED_BYTES = 256 << 20;

    private static final long MAX_UNFLUSHED_NANOS = SECONDS.toNanos(30);

    /** The member around the state machine. No method may block. */
    public interface Owner {
        void publishEntry(FeedEntry entry);

        void resetHead(StreamHead head);

        List<LogRetention.LogReader> listLogReaders();

        /** Returns the number of shards of the log's stream. */
        default int getShardCount() {
            return 1;
        }

        /** Returns whether the log has the buckets of {@code partition}. The log of a stream shard has only some. */
        default boolean ownsPartition(int partition) {
            return true;
        }

        boolean canLead();

        default boolean isReducingBacklog() {
            return false;
        }

        boolean hasDiskSpace();

        default boolean mayUseDiskReserve() {
            return false;
        }

        void recordDiskWrite(long byteCount);

        long getLogShareBytes();

        /** Returns how many entries the heap can keep for storage nodes that are behind. */
        default long getMaxRetainedEntryCount() {
            return Long.MAX_VALUE;
        }

        /** Returns the index of the oldest entry that has not been purged, or 0 if it is unknown. */
        default long getFirstLogIndex() {
            return 0;
        }

        void onLeadershipChanged(boolean isLeader);
    }

    private final RocksIndex index;
    private final long maxLogBytes;
    private final Executor flushExecutor;
    private final Owner owner;
    private final FeedHead feedHead;
    private final CheckpointHistory checkpoints;
    private volatile AppliedState state;
    private volatile LogRetention retention;
    private long flushedIndex;
    private CompletableFuture<Long> lastFlush;
    private long lastFlushNanos = System.nanoTime();
    private long unflushedBytes;

    /** The last index that was purged before this member started, or -1 until the first {@link #flush}. */
    private long purgedIndexAtStart = -1;

    /**
     * The durable index when the latest flush began. Later entries do not count against {@link Owner#getMaxRetainedEntryCount},
     * because at a high rate a current storage node exceeds that count between two of its own flushes.
     */
    private volatile long previousFlushedIndex;

    /** Takes ownership of {@code index}. */
    public StreamStateMachine(RocksIndex index, long maxLogBytes, Executor flushExecutor, Owner owner) {
        this.index = index;
        this.maxLogBytes = maxLogBytes;
        this.flushExecutor = flushExecutor;
        this.owner = owner;
        checkpoints = new CheckpointHistory(index);
        feedHead = new FeedHead(owner, checkpoints);
        loadState();
    }

    /** Returns the head of the last accepted entry, which the index may not include yet. */
    public StreamHead getFeedHead() {
        return feedHead.getHead();
    }

    /** Returns a state that the index includes. */
    public AppliedState getState() {
        return state;
    }

    public CheckpointHistory getCheckpoints() {
        return checkpoints;
    }

    public LogRetention getRetention() {
        return retention;
    }

    @Override
    public long getDurableIndex() {
        return flushedIndex;
    }

    @Override
    public Bytes apply(long logIndex, Bytes encoded) {
        // Feeds do not read the index, so a confirmation does not wait for its write.
        FeedHead.AcceptedEntry accepted = feedHead.publishApplied(logIndex, encoded, state.head());
        if (accepted == null) {
            return Bytes.EMPTY;
        }
        AppliedState next = accepted.state();
        List<IndexChange> stateChanges = retention.recordEntry(logIndex, encoded.length())
                ? List.of(next.toIndexChange(), retention.toIndexChange())
                : List.of(next.toIndexChange());
        index.writeChanges(Iterables.concat(accepted.entry().indexChanges(), stateChanges));
        if (owner.getShardCount() > 1 && !next.head().hasIncompleteSnapshot()) {
            // A leader also looks up the keys of the other shards' writes. Without a filter, a new one could not keep
            // up.
            index.anticipateMisses(accepted.entry().indexChanges(), owner.getShardCount() - 1);
        }
        checkpoints.markApplied(next.head().checkpointId());
        unflushedBytes += encoded.length();
        state = next;
        return ACCEPTED;
    }

    @Override
    public void onEntryCommitted(long logIndex, Bytes encoded) {
        feedHead.publishCommitted(logIndex, encoded);
    }

    @Override
    public long flush() {
        if (lastFlush.isDone()) {
            flushedIndex = lastFlush.join();
            long appliedIndex = state.head().position().index();
            boolean isDue = unflushedBytes >= Math.min(MAX_UNFLUSHED_BYTES, maxLogBytes / 8)
                    || System.nanoTime() - lastFlushNanos >= MAX_UNFLUSHED_NANOS;
            if (isDue && appliedIndex > flushedIndex) {
                unflushedBytes = 0;
                lastFlushNanos = System.nanoTime();
                long previousIndex = flushedIndex;
                previousFlushedIndex = previousIndex;
                lastFlush = CompletableFuture.supplyAsync(
                        () -> index.flush() ? appliedIndex : previousIndex, flushExecutor);
            }
        }
        return Math.min(flushedIndex, selectPurgeIndex(listReadersForPurge()));
    }

    /**
     * Returns whether a storage node that cannot be dropped retains more entries than the heap allows, in a log that starts at
     * {@code firstIndex}. The leader must then stop appending. Thread-safe.
     */
    public boolean exceedsRetainedEntryLimit(long firstIndex) {
        long minReaderIndex = computeMinReaderIndex();
        return firstIndex < minReaderIndex
                && retention.selectPurgeIndex(owner.listLogReaders(), getLogShareBytes(), minReaderIndex)
                        < minReaderIndex;
    }

    /** A Raft snapshot copies the index's files without reading their blocks, so it would spread a damaged one. */
    @Override
    public void verifyState() {
        index.verifyChecksums();
    }

    @Override
    public long writeRaftSnapshot(Path directory) {
        index.createCheckpoint(directory);
        return state.head().position().index();
    }

    @Override
    public void installRaftSnapshot(Path directory) throws IOException {
        replaceState(directory);
    }

    @Override
    public void reset() throws IOException {
        replaceState(null);
    }

    @Override
    public boolean isRebuildable() {
        return true;
    }

    @Override
    public boolean hasDiskSpace() {
        return owner.hasDiskSpace();
    }

    @Override
    public boolean mayUseDiskReserve() {
        return owner.mayUseDiskReserve();
    }

    @Override
    public void recordDiskWrite(long byteCount) {
        owner.recordDiskWrite(byteCount);
    }

    /** Omits failed storage nodes, which may never flush again. */
    @Override
    public long getLowestReaderIndex() {
        List<LogRetention.LogReader> readers = owner.listLogReaders().stream()
                .filter(reader -> !reader.isFailed())
                .toList();
        return readers.isEmpty() ? Long.MAX_VALUE : selectPurgeIndex(readers);
    }

    @Override
    public long getLogShareBytes() {
        return owner.getLogShareBytes();
    }

    @Override
    public boolean canLead() {
        return owner.canLead();
    }

    @Override
    public boolean isBulkLoading() {
        return getFeedHead().hasIncompleteSnapshot();
    }

    @Override
    public boolean isReducingBacklog() {
        return owner.isReducingBacklog();
    }

    @Override
    public void onLeaderReady() {
        owner.onLeadershipChanged(true);
    }

    @Override
    public void onLeadershipLost() {
        owner.onLeadershipChanged(false);
    }

    /** Requires that the log is closed. Unflushed entries are replayed at the next start. */
    @Override
    public void close() {
        index.close();
    }

    /**
     * Progress is not stored, so a storage node that has not reported since the start can need any entry of the log. The entries
     * that were purged before then do not count against its limits.
     */
    private List<LogRetention.LogReader> listReadersForPurge() {
        if (purgedIndexAtStart < 0) {
            purgedIndexAtStart = Math.max(0, owner.getFirstLogIndex() - 1);
        }
        var assumedProgress = new StorageProgress(purgedIndexAtStart, 0, StorageProgress.NONE.completePartitions());
        return owner.listLogReaders().stream()
                .map(reader -> reader.progress().equals(StorageProgress.NONE)
                        ? new LogRetention.LogReader(assumedProgress, reader.isAlive(), reader.isFailed())
                        : reader)
                .toList();
    }

    private long selectPurgeIndex(List<LogRetention.LogReader> readers) {
        return retention.selectPurgeIndex(readers, getLogShareBytes(), computeMinReaderIndex());
    }

    private long computeMinReaderIndex() {
        return previousFlushedIndex - owner.getMaxRetainedEntryCount();
    }

    private void replaceState(@Nullable Path directory) throws IOException {
        index.replaceDatabase(directory);
        loadState();
        owner.resetHead(state.head());
    }

    private void loadState() {
        state = AppliedState.readFrom(index);
        feedHead.setHead(state.head());
        retention = new LogRetention(maxLogBytes, index.readValue(IndexKeys.LOG_OFFSETS), owner::ownsPartition);
        flushedIndex = state.head().position().index();
        lastFlush = CompletableFuture.completedFuture(flushedIndex);
        // No storage node has reported yet after a start.
        previousFlushedIndex = 0;
        unflushedBytes = 0;
    }
}
