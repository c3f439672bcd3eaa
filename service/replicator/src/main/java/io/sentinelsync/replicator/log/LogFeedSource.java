package io.sentinelsync.replicator.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.raft.Member;
import io.sentinelsync.raft.RaftError;
import io.sentinelsync.raft.ReplicatedLog;
import io.sentinelsync.stream.CheckpointRecord;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import io.sentinelsync.stream.feed.FeedError;
import io.sentinelsync.stream.feed.FeedSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads a member's accepted entries back from its Raft log. */
public final class LogFeedSource implements FeedSource {
    private final StreamStateMachine stateMachine;
    private final Supplier<Optional<ReplicatedLog>> openLog;

    /** {@code openLog} is empty until the log has been opened. */
    public LogFeedSource(StreamStateMachine stateMachine, Supplier<Optional<ReplicatedLog>> openLog) {
        this.stateMachine = stateMachine;
        this.openLog = openLog;
    }

    @Override
    public StreamHead getHead() {
        return stateMachine.getFeedHead();
    }

    @Override
    public Optional<NodeId> getLeader() {
        return openLog.get().flatMap(ReplicatedLog::getLeader).map(Member::id);
    }

    /**
     * Repeats the state machine's acceptance rule, which skips rejected entries. If a checkpoint was published before the
     * first returned entry, its {@code checkpointIndex} is that entry's index: an upper bound, which is all that a reader
     * of storage needs.
     */
    @Override
    public List<FeedEntry> readEntries(LogPosition after, int maxBytes) {
        LogPosition last = getHead().position();
        if (after.index() > last.index() || after.equals(last)) {
            return List.of();
        }
        ReplicatedLog log = openLog.get().orElseThrow(LogFeedSource::createUnavailableError);
        // The purged indexes may have held only Raft's own entries; the hash chain then has no gap.
        long firstIndex = Math.max(after.index() + 1, log.getFirstIndex());
        var head = new StreamHead(after, 0, 0, 0, StreamState.SNAPSHOTTING);
        List<FeedEntry> entries = new ArrayList<>();
        long size = 0;
        for (long index = firstIndex; index <= last.index() && (entries.isEmpty() || size < maxBytes); index++) {
            Bytes encoded = readEntry(log, index, after);
            if (encoded == null) {
                continue;
            }
            LogEntry entry = LogEntry.decode(encoded);
            AppliedState state = AppliedState.acceptEntry(head, index, entry, encoded);
            if (state != null) {
                head = state.head();
                FeedEntry feedEntry = entry.toFeedEntry(head);
                entries.add(feedEntry);
                size += feedEntry.estimateSize();
            } else if (entries.isEmpty() && (firstIndex > after.index() + 1 || hasDiverged(log, after))) {
                break;
            }
        }
        if (!entries.isEmpty()) {
            return entries;
        }
        throw firstIndex > after.index() + 1
                ? createPurgedError(log, after)
                : new ServiceException(
                        FeedError.FEED_DIVERGED,
                        "The log has no entry with index=%d and hash=%x.".formatted(after.index(), after.hash()));
    }

    @Override
    public List<CheckpointRecord> readCheckpoints(long maxId, int maxCount) {
        return stateMachine.getCheckpoints().readRecords(maxId, maxCount);
    }

    @Override
    public CompletableFuture<StreamHead> readLatestHead() {
        ReplicatedLog log = openLog.get().orElse(null);
        if (log == null) {
            return CompletableFuture.failedFuture(createUnavailableError());
        }
        // The confirmation appends to the log, which a read that is refused afterwards must not cause.
        CompletableFuture<StreamHead> precheck = log.isLeader() ? readVerifiedHead(log) : completedFuture(getHead());
        return precheck.thenCompose(unused -> log.confirmLeadership()).thenCompose(unused -> readVerifiedHead(log));
    }

    private CompletableFuture<StreamHead> readVerifiedHead(ReplicatedLog log) {
        boolean isUnverified = log.isRecoveryUnverified();
        StreamHead head = getHead();
        // No entry follows the one that retires a stream, so such a head cannot hide a lost suffix.
        if (isUnverified && head.state() != StreamState.RETIRED) {
            return CompletableFuture.failedFuture(
                    new ServiceException(FeedError.STREAM_RECOVERING, """
                    The stream restarted from disks that may be old, at checkpointId=%d. It accepts clients once it has \
                    read the changes that the source has received since then, or, if it cannot publish, once all its \
                    members have compared their logs. Remedy: wait while `status` shows a falling lag; otherwise \
                    start all members, and make sure that the source is reachable.\
                    """.formatted(head.checkpointId())));
        }
        return completedFuture(head);
    }

    private static boolean hasDiverged(ReplicatedLog log, LogPosition position) {
        if (position.index() < Math.max(1, log.getFirstIndex())) {
            return false;
        }
        Bytes encoded = readEntry(log, position.index(), position);
        return encoded == null || encoded.computeHash() != position.hash();
    }

    private static @Nullable Bytes readEntry(ReplicatedLog log, long index, LogPosition after) {
        try {
            return log.readEntry(index);
        } catch (ServiceException e) {
            throw ServiceException.hasCode(e, RaftError.LOG_PURGED) ? createPurgedError(log, after) : e;
        }
    }

    private static ServiceException createPurgedError(ReplicatedLog log, LogPosition after) {
        return new ServiceException(
                FeedError.FEED_PURGED,
                "The entries after index=%d are purged: firstIndex=%d.".formatted(after.index(), log.getFirstIndex()));
    }

    private static ServiceException createUnavailableError() {
        return new ServiceException(FeedError.FEED_UNAVAILABLE, "The stream's log is not open on this node.");
    }
}
