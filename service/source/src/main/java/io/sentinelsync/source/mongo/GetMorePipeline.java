package io.sentinelsync.source.mongo;

import static io.sentinelsync.source.mongo.QueryFutures.awaitResult;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.IntConsumer;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Receives successive replies of one cursor through several sockets at once, because one TCP connection can limit the cursor's rate.
 *
 * <p>Invariant: a getMore is sent only after the reply to the previous one has begun to arrive. The server has then finished that command, so it
 * executes the same commands in the same order as without a pipeline. The caller gets the replies in that order, and none after a failure.
 *
 * <p>Thread-safe, but only one call of {@link #readReply} may run at a time.
 */
final class GetMorePipeline {
    /** A smaller reply arrives in about a millisecond, which would not repay the change of threads. */
    static final int MIN_OVERLAPPED_REPLY_BYTES = 64 << 10;

    /** Runs a getMore, and passes the size of its reply to {@code replyListener} before it receives the reply. */
    interface GetMoreRunner {
        /** {@code isReadAhead} means that an earlier call can still be running. */
        RawBsonDocument runGetMore(BsonDocument getMore, boolean isReadAhead, IntConsumer replyListener);
    }

    /** {@code getMore} is the command that was sent, and {@code elapsedNanos} excludes the time for which the reply was unread. */
    record Reply(BsonDocument getMore, RawBsonDocument document, long elapsedNanos) {}

    private static final class Request {
        final BsonDocument getMore;
        final boolean isReadAhead;
        final CompletableFuture<Reply> reply = new CompletableFuture<>();

        /** 0 until the reply has begun to arrive. */
        volatile int replyBytes;

        long replyStartNanos;

        Request(BsonDocument getMore, boolean isReadAhead) {
            this.getMore = getMore;
            this.isReadAhead = isReadAhead;
        }
    }

    private final GetMoreRunner runner;
    private final TransferLimit transferLimit;
    private final Executor executor;

    /** The commands whose replies the caller has not taken, oldest first. */
    @GuardedBy("this")
    private final Deque<Request> requests = new ArrayDeque<>();

    @GuardedBy("this")
    private @Nullable BsonDocument latestGetMore;

    @GuardedBy("this")
    private long maxUnreadBytes;

    @GuardedBy("this")
    private boolean isReadAheadAllowed;

    @GuardedBy("this")
    private boolean isStopped;

    GetMorePipeline(GetMoreRunner runner, TransferLimit transferLimit, Executor executor) {
        this.runner = runner;
        this.transferLimit = transferLimit;
        this.executor = executor;
    }

    synchronized void setReadAhead(boolean isAllowed) {
        isReadAheadAllowed = isAllowed;
    }

    synchronized boolean hasUnreadReplies() {
        return !requests.isEmpty();
    }

    /**
     * Returns the oldest unread reply. If there is none, it runs {@code getMore} on the calling thread. Further commands repeat
     * {@code getMore} while the unread replies have less than {@code newMaxUnreadBytes}. After a failure, every call fails.
     */
    Reply readReply(BsonDocument getMore, long newMaxUnreadBytes) {
        Request request;
        boolean isUnsent;
        synchronized (this) {
            latestGetMore = getMore;
            maxUnreadBytes = newMaxUnreadBytes;
            isUnsent = requests.isEmpty();
            if (isUnsent) {
                requests.add(new Request(getMore, false));
            }
            request = requests.getFirst();
            sendNextIfDue();
        }
        if (isUnsent) {
            runRequest(request);
        }
        Reply reply = awaitResult(request.reply);
        synchronized (this) {
            requests.removeFirst();
            sendNextIfDue();
        }
        return reply;
    }

    /** Sends no further command, and waits for the running ones. The read timeout bounds each. */
    void stopCommands() {
        List<Request> running;
        synchronized (this) {
            isStopped = true;
            running = List.copyOf(requests);
        }
        running.forEach(
                request -> request.reply.handle((reply, failure) -> true).join());
    }

    private void runRequest(Request request) {
        long startNanos = System.nanoTime();
        try {
            RawBsonDocument document =
                    runner.runGetMore(request.getMore, request.isReadAhead, size -> recordReplyStart(request, size));
            long endNanos = System.nanoTime();
            if (request.replyBytes >= MIN_OVERLAPPED_REPLY_BYTES) {
                transferLimit.recordTransfer(endNanos - request.replyStartNanos);
            }
            request.reply.complete(new Reply(request.getMore, document, endNanos - startNanos));
        } catch (RuntimeException | Error e) {
            failRequest(request, e);
        }
    }

    private synchronized void recordReplyStart(Request request, int replyBytes) {
        request.replyStartNanos = System.nanoTime();
        request.replyBytes = replyBytes;
        sendNextIfDue();
    }

    private void failRequest(Request request, Throwable failure) {
        synchronized (this) {
            isStopped = true;
        }
        if (request.isReadAhead) {
            transferLimit.recordReadAheadFailure();
        }
        request.reply.completeExceptionally(failure);
    }

    @GuardedBy("this")
    private void sendNextIfDue() {
        if (!isReadAheadAllowed
                || isStopped
                || requests.isEmpty()
                || requests.getLast().replyBytes < MIN_OVERLAPPED_REPLY_BYTES
                || requests.size() >= transferLimit.getMaxReplyCount()
                || requests.stream().mapToLong(request -> request.replyBytes).sum() >= maxUnreadBytes) {
            return;
        }
        var request = new Request(requireNonNull(latestGetMore), true);
        requests.add(request);
        try {
            executor.execute(() -> runRequest(request));
        } catch (RejectedExecutionException e) {
            failRequest(request, DriverErrors.createClosedError(e));
        }
    }
}
