package io.sentinelsync.ingest.protocol;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.ingest.protocol.SharedReadMethods.Poll;
import io.sentinelsync.ingest.protocol.SharedReadMethods.ReadResult;
import io.sentinelsync.ingest.protocol.SpoolMethods.ReadReply;
import io.sentinelsync.ingest.protocol.SpoolMethods.ReadRequest;
import io.sentinelsync.ingest.spool.EventCodec;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Serves the reads of all streams of a node in shared messages. Thread-safe.
 *
 * <p>Each reply equals one that {@link SpoolServer} could give to the same read, so sharing changes only when events arrive. A read is
 * answered at once if a bump carries a stamp for its stream. Otherwise all reads of a channel are answered together, at most once in
 * the fetch interval unless many events are waiting. A read that is not at the live end runs by itself, and delays no other.
 */
final class SharedReadServer {
    /** Exceeds the time for which the last poll of an idle channel waits for its turn. */
    private static final long POLL_TIMEOUT_NANOS = Duration.ofMillis(1500).toNanos();

    /** By then, the sender has failed every read of the channel. */
    private static final long CHANNEL_TIMEOUT_NANOS = 2 * SpoolMethods.TIMEOUT.toNanos();

    /** Further results go to the next poll, so that many streams' large replies never exceed the size of one RPC message. */
    private static final long MAX_MESSAGE_BYTES = 4 << 20;

    private record WaitingRead(ReadRequest request, long startNanos, CompletableFuture<ReadReply> reply) {}

    private record WaitingPoll(long startNanos, CompletableFuture<List<ReadResult>> results) {}

    /** {@code isLarge} tells whether serving {@code reads} takes longer than handing them to another thread. */
    private record Pass(Channel channel, List<WaitingRead> reads, boolean isLarge) {}

    private final SpoolServer server;
    private final IngestEnvironment environment;
    private final long fetchIntervalNanos;
    private final Map<Long, Channel> channels = new ConcurrentSkipListMap<>();

    SharedReadServer(SpoolServer server, IngestEnvironment environment, Duration fetchInterval) {
        this.server = server;
        this.environment = environment;
        fetchIntervalNanos = fetchInterval.toNanos();
    }

    CompletableFuture<List<ReadResult>> pollReads(Poll poll) {
        Channel channel = channels.computeIfAbsent(poll.channelId(), unused -> new Channel());
        CompletableFuture<List<ReadResult>> results = channel.addPoll();
        for (ReadRequest request : poll.newReads()) {
            Futures.onCompletion(
                    server.chainRead(
                            request,
                            start -> server.countLiveEvents(start) < 0
                                    ? server.awaitReply(start)
                                    : channel.addRead(start)),
                    (reply, failure) -> channel.addResult(createResult(request, reply, failure)));
        }
        channel.schedulePass();
        return results;
    }

    /** Answers the reads that are due. The calling thread serves small passes itself, so it must be one that can block. */
    void answerReads() {
        long nowNanos = environment.getNanos();
        channels.values().removeIf(channel -> channel.isAbandoned(nowNanos));
        List<Pass> ownPasses = new ArrayList<>();
        for (Channel channel : channels.values()) {
            Pass pass = channel.beginPass();
            if (pass != null && pass.isLarge()) {
                environment.getExecutor().execute(() -> runPass(pass));
            } else if (pass != null) {
                ownPasses.add(pass);
            }
        }
        ownPasses.forEach(this::runPass);
    }

    private void runPass(Pass pass) {
        for (WaitingRead read : pass.reads()) {
            try {
                if (server.countLiveEvents(read.request()) >= 0) {
                    read.reply().complete(server.serveRead(read.request()));
                } else {
                    forwardReply(server.awaitReply(read.request()), read.reply());
                }
            } catch (RuntimeException | Error e) {
                read.reply().completeExceptionally(e);
            }
        }
        pass.channel().endPass();
        pass.channel().schedulePass();
    }

    private static void forwardReply(CompletableFuture<ReadReply> source, CompletableFuture<ReadReply> target) {
        Futures.onCompletion(source, (reply, failure) -> {
            if (failure == null) {
                target.complete(reply);
            } else {
                target.completeExceptionally(failure);
            }
        });
    }

    private ReadResult createResult(ReadRequest request, @Nullable ReadReply reply, @Nullable Throwable failure) {
        if (failure != null && !(ServiceException.unwrapFailure(failure) instanceof ServiceException)) {
            environment.reportDefect(ServiceException.unwrapFailure(failure));
        }
        return new ReadResult(request.id(), reply, reply != null && server.isDeferrable(request.streamId(), reply));
    }

    /** The reads of one node. One pass at a time serves those that are due, and sends the results in the reply to one poll. */
    private final class Channel {
        @GuardedBy("this")
        private final Deque<WaitingPoll> polls = new ArrayDeque<>();

        /** The first unanswered read of each chain that is at the live end. */
        @GuardedBy("this")
        private List<WaitingRead> reads = new ArrayList<>();

        @GuardedBy("this")
        private final Deque<ReadResult> results = new ArrayDeque<>();

        @GuardedBy("this")
        private long polledAtNanos = environment.getNanos();

        @GuardedBy("this")
        private long batchedAtNanos = environment.getNanos();

        @GuardedBy("this")
        private boolean isPassRunning;

        synchronized CompletableFuture<List<ReadResult>> addPoll() {
            polledAtNanos = environment.getNanos();
            polls.add(new WaitingPoll(polledAtNanos, new CompletableFuture<>()));
            return polls.getLast().results();
        }

        CompletableFuture<ReadReply> addRead(ReadRequest request) {
            var read = new WaitingRead(request, environment.getNanos(), new CompletableFuture<>());
            synchronized (this) {
                reads.add(read);
            }
            schedulePass();
            return read.reply();
        }

        void addResult(ReadResult result) {
            synchronized (this) {
                results.add(result);
            }
            schedulePass();
        }

        synchronized boolean isAbandoned(long nowNanos) {
            return polls.isEmpty() && nowNanos - polledAtNanos > CHANNEL_TIMEOUT_NANOS;
        }

        /** Any thread can call this, because a pass with reads runs on the executor. */
        void schedulePass() {
            Pass pass = beginPass();
            if (pass != null && pass.reads().isEmpty()) {
                runPass(pass);
            } else if (pass != null) {
                environment.getExecutor().execute(() -> runPass(pass));
            }
        }

        /** Returns null if nothing is due, or if no poll could carry the results. */
        synchronized @Nullable Pass beginPass() {
            if (isPassRunning || polls.isEmpty()) {
                return null;
            }
            long nowNanos = environment.getNanos();
            long[] eventCounts = new long[reads.size()];
            long maxEventCount = 0;
            boolean isExpired = false;
            for (int index = 0; index < eventCounts.length; index++) {
                eventCounts[index] = server.countLiveEvents(reads.get(index).request());
                maxEventCount = Math.max(maxEventCount, eventCounts[index]);
                isExpired |= nowNanos - reads.get(index).startNanos() >= SpoolMethods.MAX_WAIT.toNanos();
            }
            boolean isLarge = maxEventCount >= SpoolServer.EARLY_REPLY_EVENT_COUNT;
            boolean isBatchDue = isLarge || (maxEventCount > 0 && nowNanos - batchedAtNanos >= fetchIntervalNanos);
            List<WaitingRead> dueReads = new ArrayList<>();
            List<WaitingRead> otherReads = new ArrayList<>();
            for (int index = 0; index < eventCounts.length; index++) {
                WaitingRead read = reads.get(index);
                boolean isDue = isExpired
                        || eventCounts[index] < 0
                        || (eventCounts[index] > 0 && (isBatchDue || server.hasStampAfter(read.request())));
                (isDue ? dueReads : otherReads).add(read);
            }
            if (dueReads.isEmpty() && !isPollDue()) {
                return null;
            }
            reads = otherReads;
            batchedAtNanos = isBatchDue ? nowNanos : batchedAtNanos;
            isPassRunning = true;
            return new Pass(this, dueReads, maxEventCount >= 2L * SpoolServer.EARLY_REPLY_EVENT_COUNT);
        }

        void endPass() {
            WaitingPoll poll;
            List<ReadResult> sentResults = new ArrayList<>();
            synchronized (this) {
                isPassRunning = false;
                if (!isPollDue()) {
                    return;
                }
                poll = polls.removeFirst();
                long byteCount = 0;
                while (!results.isEmpty() && byteCount < MAX_MESSAGE_BYTES) {
                    ReadResult result = results.removeFirst();
                    sentResults.add(result);
                    byteCount += result.reply() == null
                            ? 0
                            : EventCodec.estimateSize(result.reply().events());
                }
            }
            poll.results().complete(sentResults);
        }

        @GuardedBy("this")
        private boolean isPollDue() {
            return !results.isEmpty()
                    || polls.size() > SharedReadMethods.POLL_COUNT
                    || environment.getNanos() - polls.getFirst().startNanos() >= POLL_TIMEOUT_NANOS;
        }
    }
}
