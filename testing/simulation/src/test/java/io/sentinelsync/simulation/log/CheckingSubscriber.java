package io.sentinelsync.simulation.log;

import com.google.common.util.concurrent.MoreExecutors;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.replicator.log.LogEntry;
import io.sentinelsync.simulation.log.CommitHistory.Violation;
import io.sentinelsync.storage.BucketReader;
import io.sentinelsync.storage.ReadPoint;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.feed.BucketFeed;
import io.sentinelsync.stream.feed.BucketListener;
import io.sentinelsync.stream.feed.Feeds;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Reads a stream as a gateway does, and compares each push, latest head and bucket summary with the {@link CommitHistory}.
 * Confined to its executor, except for the getters.
 */
final class CheckingSubscriber implements BucketListener, AutoCloseable {
    private final CommitHistory history;
    private final Feeds feeds;
    private final BucketReader storage;
    private final Random random;
    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("subscriber-%d"));
    private final BucketFeed feed;
    private final Set<String> requestedBuckets = new HashSet<>();
    private final Set<String> acknowledgedBuckets = new HashSet<>();
    private CompletableFuture<?> storageRead = CompletableFuture.allOf();
    private volatile StreamHead head = StreamHead.INITIAL;
    private volatile long lastEntryIndex;

    CheckingSubscriber(CommitHistory history, Feeds feeds, BucketReader storage, Random random) {
        this.history = history;
        this.feeds = feeds;
        this.storage = storage;
        this.random = random;
        feed = feeds.subscribeBuckets(StreamNode.STREAM_ID, executor, this);
        PeriodicTasks.scheduleTask(executor, this::handleTick, 0, 50, TimeUnit.MILLISECONDS);
    }

    /** Returns the index of the last head that came with its operations, which a gap does not. */
    long getLastEntryIndex() {
        return lastEntryIndex;
    }

    @Override
    public void onGap(StreamHead newHead) {
        if (history.findEntries(head.position(), newHead.position()).isEmpty()) {
            history.recordViolation(Violation.WRONG_PUSH, "The gap to %s does not follow %s".formatted(newHead, head));
        }
        head = newHead;
    }

    @Override
    public void onSubscribed(List<String> buckets, StreamHead at) {
        acknowledgedBuckets.addAll(buckets);
    }

    @Override
    public void onEntry(FeedEntry entry) {
        Optional<List<LogEntry>> expected =
                history.findEntries(head.position(), entry.head().position());
        if (expected.isEmpty() || !matchesEntries(entry, expected.get())) {
            history.recordViolation(
                    Violation.WRONG_PUSH, "The push from %s to %s differs from the log".formatted(head, entry.head()));
        }
        head = entry.head();
        lastEntryIndex = head.position().index();
        if (lastEntryIndex > 0) {
            history.recordCommit(head.position());
        }
    }

    @Override
    public void close() {
        if (!executor.isShutdown()) {
            feed.close();
            MoreExecutors.shutdownAndAwaitTermination(executor, StreamCluster.TIMEOUT);
        }
    }

    private boolean matchesEntries(FeedEntry push, List<LogEntry> entries) {
        return selectAcknowledged(push.operations().stream())
                        .equals(selectAcknowledged(entries.stream().flatMap(entry -> entry.operations().stream())))
                && push.requests()
                        .equals(entries.stream()
                                .flatMap(entry -> entry.requests().stream())
                                .toList());
    }

    private List<Operation> selectAcknowledged(Stream<Operation> operations) {
        return operations
                .filter(operation -> acknowledgedBuckets.contains(operation.bucket()))
                .toList();
    }

    private void handleTick() {
        String bucket = CommitHistory.BUCKETS.get(random.nextInt(CommitHistory.BUCKETS.size()));
        if (requestedBuckets.add(bucket)) {
            feed.addBuckets(List.of(bucket));
        } else if (random.nextInt(4) == 0) {
            requestedBuckets.remove(bucket);
            acknowledgedBuckets.remove(bucket);
            feed.removeBuckets(List.of(bucket));
        }
        // Both reads may fail while there are faults. Only a wrong result is a violation.
        var unused = checkLatestHead();
        if (storageRead.isDone() && head.checkpointId() > 0) {
            storageRead = checkSummary(bucket, head);
        }
    }

    private CompletableFuture<?> checkLatestHead() {
        long minIndex = history.getLastCommit().index();
        return feeds.readLatestHead(StreamNode.STREAM_ID).thenAccept(latest -> {
            if (latest.position().index() < minIndex) {
                history.recordViolation(
                        Violation.STALE_HEAD, "%s precedes committedIndex=%d".formatted(latest, minIndex));
            }
        });
    }

    private CompletableFuture<?> checkSummary(String bucket, StreamHead at) {
        int expectedChecksum = history.listOperations(bucket, at).stream()
                .mapToInt(Operation::checksum)
                .sum();
        return storage.readSummaries(ReadPoint.atCheckpoint(StreamNode.STREAM_ID, at), List.of(bucket))
                .thenAccept(summaries -> {
                    if (summaries.get(0).checksum() != expectedChecksum) {
                        history.recordViolation(
                                Violation.WRONG_REPLICA,
                                "bucket=%s has %s at %s, but expectedChecksum=%d"
                                        .formatted(bucket, summaries.get(0), at, expectedChecksum));
                    }
                });
    }
}
