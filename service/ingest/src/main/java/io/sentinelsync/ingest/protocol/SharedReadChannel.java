package io.sentinelsync.ingest.protocol;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.ingest.protocol.SharedReadMethods.Poll;
import io.sentinelsync.ingest.protocol.SharedReadMethods.ReadResult;
import io.sentinelsync.ingest.protocol.SpoolMethods.ReadRequest;
import io.sentinelsync.rpc.RpcError;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Sends the reads of a node's streams to one spool in shared polls. Every read completes, at the latest at the first poll that ends
 * after the read's timeout. A stream that is slow sends no further reads, so it holds back no other. Thread-safe.
 */
final class SharedReadChannel {
    private record PendingRead(long startNanos, CompletableFuture<ReadResult> result) {}

    private final NodeId spool;
    private final IngestEnvironment environment;

    /** By ID, oldest first. */
    @GuardedBy("this")
    private final Map<Long, PendingRead> pendingReads = new LinkedHashMap<>();

    @GuardedBy("this")
    private List<ReadRequest> unsentReads = new ArrayList<>();

    @GuardedBy("this")
    private long channelId;

    @GuardedBy("this")
    private int pollCount;

    /** The number of replies whose results are being delivered. The reads that their streams add leave in one poll afterwards. */
    @GuardedBy("this")
    private int deliveryCount;

    SharedReadChannel(NodeId spool, IngestEnvironment environment) {
        this.spool = spool;
        this.environment = environment;
        channelId = environment.createReadId();
    }

    /** The caller must call {@link #sendPolls} after its last read. The result never completes exceptionally. */
    synchronized CompletableFuture<ReadResult> addRead(ReadRequest request) {
        var read = new PendingRead(environment.getNanos(), new CompletableFuture<>());
        pendingReads.put(request.id(), read);
        unsentReads.add(request);
        return read.result();
    }

    void sendPolls() {
        for (Poll next = takePoll(); next != null; next = takePoll()) {
            sendPoll(next);
        }
    }

    /** The caller can hold one cursor's lock, so a call that ends at once must not run the other cursors on this thread. */
    private void sendPoll(Poll poll) {
        var isSending = new AtomicBoolean(true);
        var method =
                environment.hasFeatureLevel7() ? SharedReadMethods.POLL_BOUNDED_READS : SharedReadMethods.POLL_READS;
        Futures.onCompletion(environment.callNode(spool, method, poll, SpoolMethods.TIMEOUT), (results, failure) -> {
            Runnable delivery = () -> deliverResults(poll.channelId(), failure == null ? results : List.of(), failure);
            if (isSending.get()) {
                environment.scheduleTask(0, delivery);
            } else {
                delivery.run();
            }
        });
        isSending.set(false);
    }

    private synchronized @Nullable Poll takePoll() {
        int minPollCount =
                environment.hasFeatureLevel7() ? SharedReadMethods.POLL_COUNT : SharedReadMethods.LEVEL_6_POLL_COUNT;
        if (deliveryCount > 0 || (unsentReads.isEmpty() && (pendingReads.isEmpty() || pollCount >= minPollCount))) {
            return null;
        }
        var poll = new Poll(channelId, unsentReads);
        unsentReads = new ArrayList<>();
        pollCount++;
        return poll;
    }

    private void deliverResults(long sentChannelId, List<ReadResult> results, @Nullable Throwable failure) {
        List<Runnable> completions = new ArrayList<>();
        synchronized (this) {
            if (sentChannelId != channelId) {
                return;
            }
            pollCount--;
            deliveryCount++;
            for (ReadResult result : results) {
                PendingRead read = pendingReads.remove(result.readId());
                if (read != null) {
                    completions.add(() -> read.result().complete(result));
                }
            }
            boolean isBroken = failure != null && !ServiceException.hasCode(failure, RpcError.RPC_TIMEOUT);
            if (isBroken) {
                // The spool can still hold polls of a closed connection, and would send new results in those.
                channelId = environment.createReadId();
                pollCount = 0;
                unsentReads.clear();
            }
            failReads(isBroken ? 0 : SpoolMethods.TIMEOUT.toNanos(), completions);
        }
        completions.forEach(Runnable::run);
        synchronized (this) {
            deliveryCount--;
        }
        sendPolls();
    }

    @GuardedBy("this")
    private void failReads(long minAgeNanos, List<Runnable> completions) {
        long nowNanos = environment.getNanos();
        for (Iterator<Map.Entry<Long, PendingRead>> reads =
                        pendingReads.entrySet().iterator();
                reads.hasNext(); ) {
            Map.Entry<Long, PendingRead> entry = reads.next();
            var result = new ReadResult(entry.getKey(), null, false);
            PendingRead read = entry.getValue();
            if (nowNanos - read.startNanos() < minAgeNanos) {
                return;
            }
            reads.remove();
            completions.add(() -> read.result().complete(result));
        }
    }
}
