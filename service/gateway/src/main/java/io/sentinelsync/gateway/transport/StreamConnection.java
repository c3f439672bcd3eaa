package io.sentinelsync.gateway.transport;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.epoll.EpollChannelOption;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.ClientObservation;
import io.sentinelsync.gateway.auth.AuthenticatedUser;
import io.sentinelsync.gateway.protocol.StreamRequest;
import io.sentinelsync.gateway.protocol.SyncLine;
import io.sentinelsync.gateway.sync.SendBudget;
import io.sentinelsync.gateway.sync.SendShares;
import io.sentinelsync.gateway.sync.Session;
import io.sentinelsync.gateway.sync.SessionOutput;
import io.sentinelsync.rpc.TcpSendState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The part of a sync stream's socket that all transports share: the queue of lines, backpressure, keepalives and token
 * expiry. Subclasses add framing. Methods run on the channel's event loop unless they say otherwise.
 */
abstract class StreamConnection implements SessionOutput {
    private static final int MAX_UNSENT_BYTES = 64 * 1024;
    /** Larger batches are encoded and compressed by a worker, so that the event loop stays free for confirmations. */
    private static final int MAX_INLINE_BULK_BYTES = 8 * 1024;

    private static final int MAX_INLINE_LIVE_BYTES = 128 * 1024;
    private static final long MIN_KEEPALIVE_MILLIS = 19_000;
    private static final long MAX_KEEPALIVE_MILLIS = 22_000;
    /** Until the token has this long left, any line serves as a keepalive. */
    private static final int EXPIRY_NOTICE_SECONDS = 60;

    static final long CLOSE_TIMEOUT_MILLIS = 2_000;
    private static final long MAX_STALL_NANOS = SECONDS.toNanos(2);

    /** Applies in addition to the time that {@link PeerBufferEstimator} allows. */
    private static final long MAX_LARGE_STALL_NANOS = SECONDS.toNanos(15);

    private static final long MAX_START_DELAY_MILLIS = 10_000;

    /** Includes the wait for admission, and is below the SDKs' shortest timeout of 30 s. */
    private static final long MAX_RESPONSE_DELAY_MILLIS = 26_000;

    /** By default the kernel accepts up to 4 MiB that it cannot send yet. This limit does not count data in flight, so it caps no bandwidth. */
    private static final long MAX_UNSENT_KERNEL_BYTES = 32 * 1024;

    /** Lines that are ready for the socket. {@code writer} frames and flushes them, after which their buffer is reused. */
    record EncodedBatch(int byteCount, Supplier<ChannelFuture> writer) {}

    private static final class Batch {
        final List<SyncLine> lines = new ArrayList<>(4);
        final long queuedAtNanos = System.nanoTime();
        int estimatedSize;
        int largeSize;
        boolean isBulk;
        boolean isConfirmation;
        boolean isExpedited;

        /** A download is never urgent, because after an outage every client has both a download and a confirmation. */
        boolean isUrgent() {
            return !isBulk && (isConfirmation || isExpedited);
        }

        boolean needsWorker() {
            return estimatedSize > (isBulk ? MAX_INLINE_BULK_BYTES : MAX_INLINE_LIVE_BYTES);
        }
    }

    final Channel channel;
    final long arrivedAtNanos = System.nanoTime();
    private final TransportContext context;
    private final WriteScheduler writeScheduler;
    private final KeepaliveTimer.Entry keepalive;
    private final SendShares.Share sendShare;
    private final String userId;
    private final long expiresAtMillis;
    private final AtomicInteger unsentBytes = new AtomicInteger();
    private volatile long progressAtNanos = System.nanoTime();
    private volatile String closeCause = "The client or the network closed the connection.";

    @GuardedBy("this")
    private @Nullable Batch queuedBatch;

    private volatile @Nullable Session session;
    private volatile @Nullable DeliveryTracker delivery;
    private volatile String ruleSet = "";
    private @Nullable Future<?> startTimer;

    private @Nullable PeerBufferEstimator peerBuffer;

    private long writtenCheckpointId;
    private final AnnouncementTimer announcements = new AnnouncementTimer();
    private int pendingWriteCount;
    private int pendingLargeBytes;
    private boolean isStarted;
    private boolean isEncoding;
    private boolean isExpired;
    private boolean hasLargeRequest;

    StreamConnection(Channel channel, TransportContext context, AuthenticatedUser user) {
        this.channel = channel;
        this.context = context;
        this.writeScheduler = context.connections().getWriteScheduler(channel.eventLoop());
        this.keepalive = context.connections().getKeepaliveTimer(channel.eventLoop()).new Entry(this::sendKeepalive);
        this.sendShare = context.sendShares().getShare(user.computeUserKey());
        this.userId = user.userId();
        this.expiresAtMillis = user.expiresAtMillis();
    }

    abstract void writeResponseStart();

    /** Runs on a worker if {@code isBulk}; calls never overlap. */
    abstract EncodedBatch encodeLines(List<SyncLine> lines, boolean isBulk, BinaryWriter buffer);

    /** Follows the last line. The channel closes at the latest when its client stops reading. */
    abstract void endResponse();

    abstract ChannelFuture writeFailure(ServiceException failure, boolean isResponseStarted);

    static int countBytes(List<Bytes> parts) {
        int byteCount = 0;
        for (Bytes part : parts) {
            byteCount += part.length();
        }
        return byteCount;
    }

    /** Opens the session, unless the channel has closed. Throws if the node refuses the connection. */
    final void openSession(Caller caller, StreamRequest request) {
        if (!channel.isActive()) {
            return;
        }
        ruleSet = caller.actor().getName();
        hasLargeRequest = request.computeWeight() > 1;
        context.connections().addStream(this);
        Session opened = caller.actor().openSession(caller.user(), request, this);
        session = opened;
        // The last check of all streams can have run between the token's verification and this point.
        endIfKeyRemoved();
        var tracker = new DeliveryTracker(context.deliveryTrackers(), this, userId, ruleSet, request);
        delivery = tracker;
        channel.pipeline().addFirst("delivery", tracker);
        context.deliveryTrackers().addTracker(tracker);
        channel.closeFuture().addListener(ignored -> {
            context.deliveryTrackers().closeTracker(tracker, closeCause);
            context.connections().removeStream(this);
            cancelTimers();
            Futures.logFailure(opened.close()
                    .thenAccept(last -> context.userHistory().recordConnection(userId, last, closeCause)));
        });
    }

    @Override
    public final void startResponse() {
        channel.eventLoop().execute(this::ensureStarted);
    }

    @Override
    public final void scheduleResponseStart() {
        channel.eventLoop().execute(() -> {
            if (!isStarted && channel.isActive()) {
                long waitedMillis = NANOSECONDS.toMillis(System.nanoTime() - arrivedAtNanos);
                long delayMillis = Math.min(MAX_START_DELAY_MILLIS, MAX_RESPONSE_DELAY_MILLIS - waitedMillis);
                startTimer = channel.eventLoop().schedule(this::ensureStarted, delayMillis, MILLISECONDS);
            }
        });
    }

    @Override
    public final void sendLines(List<SyncLine> lines, Priority priority) {
        int size = 0;
        int largeSize = 0;
        for (SyncLine line : lines) {
            int lineSize = line.estimateSize();
            size += lineSize;
            // A sum of small lines has not passed the limit of large rows, and must not get their longer timeout.
            largeSize += SendBudget.isLarge(lineSize) ? lineSize : 0;
        }
        if (unsentBytes.get() == 0) {
            progressAtNanos = System.nanoTime();
        }
        unsentBytes.addAndGet(size);
        sendShare.addBytes(size, largeSize);
        boolean isConfirmation = priority == Priority.CONFIRMATION;
        boolean needsScheduling;
        synchronized (this) {
            needsScheduling = queuedBatch == null || (isConfirmation && !queuedBatch.isConfirmation);
            if (queuedBatch == null) {
                queuedBatch = new Batch();
            }
            queuedBatch.lines.addAll(lines);
            queuedBatch.estimatedSize += size;
            queuedBatch.largeSize += largeSize;
            queuedBatch.isBulk |= priority == Priority.BULK;
            queuedBatch.isConfirmation |= isConfirmation;
        }
        if (needsScheduling) {
            writeScheduler.scheduleWrite(this, isConfirmation);
        }
    }

    @Override
    public final void expediteLines() {
        synchronized (this) {
            if (queuedBatch == null || queuedBatch.isExpedited || queuedBatch.isBulk) {
                return;
            }
            queuedBatch.isExpedited = true;
        }
        writeScheduler.scheduleWrite(this, true);
    }

    @Override
    public final void limitBuffering() {
        channel.eventLoop().execute(() -> {
            // Other transports than epoll ignore the option.
            if (channel.isActive()) {
                channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_KERNEL_BYTES);
            }
        });
    }

    @Override
    public final boolean isWritable() {
        return unsentBytes.get() < MAX_UNSENT_BYTES;
    }

    @Override
    public final void failResponse(ServiceException failure) {
        context.recordFailure(userId, failure);
        closeCause = failure.getCode() + ": " + failure.getMessage();
        channel.eventLoop().execute(() -> {
            cancelTimers();
            Runnable sender = () -> {
                writeFailure(failure, isStarted).addListener(ChannelFutureListener.CLOSE);
                scheduleClose();
            };
            // No budget covers the memory of a failed session's request.
            if (isStarted || hasLargeRequest) {
                sender.run();
            } else {
                context.connections().removeStream(this);
                context.connections().sendRefusal(channel, failure, arrivedAtNanos, sender);
            }
        });
    }

    /** Thread-safe. */
    final void endIfKeyRemoved() {
        Session opened = session;
        if (opened != null) {
            context.tokenVerifier().findRevocation(opened.getUser()).ifPresent(opened::revokeAccess);
        }
    }

    /** Makes the SDK reconnect without its retry delay, which it would apply if the server closed first. Thread-safe. */
    final void requestReconnect(String cause) {
        closeCause = cause;
        sendLines(List.of(new SyncLine.TokenExpiry(1)), Priority.LIVE);
    }

    /** Thread-safe. */
    final String getRuleSet() {
        return ruleSet;
    }

    @Override
    public final String describeDelivery() {
        DeliveryTracker tracker = delivery;
        // The actor's thread can run the session before openSession has returned.
        return tracker == null ? ClientObservation.IN_TRANSIT : tracker.describeState();
    }

    /** Requires an open session. Thread-safe. */
    final Session.Progress getSessionProgress() {
        return requireNonNull(session).getProgress();
    }

    /** Returns whether the session is admitted to a stream from which this node receives nothing. Thread-safe. */
    final boolean hasSilentFeed() {
        Session opened = session;
        if (opened == null) {
            return false;
        }
        Session.Progress progress = opened.getProgress();
        return progress.stream() != null && !progress.isFeedLive();
    }

    /** Thread-safe. */
    final boolean hasUnsentLines() {
        return unsentBytes.get() > 0;
    }

    final boolean isExpired() {
        return isExpired;
    }

    /** Thread-safe. */
    final SendShares.Share getSendShare() {
        return sendShare;
    }

    /**
     * Fails the response if a write is pending and the client has stopped reading. A page of small rows resumes after a disconnect, so
     * it gets little time. A large row would restart, so its client first gets the time to read what a proxy has buffered. Thread-safe.
     *
     * @param includesSmallLines false if only the share of large rows is exhausted
     */
    final void failIfNotReading(boolean includesSmallLines, ServiceException failure) {
        long timeoutNanos = includesSmallLines ? MAX_STALL_NANOS : MAX_LARGE_STALL_NANOS;
        if (unsentBytes.get() == 0 || System.nanoTime() - progressAtNanos <= timeoutNanos) {
            return;
        }
        channel.eventLoop().execute(() -> {
            if (pendingWriteCount == 0 || !channel.isActive()) {
                return;
            }
            // One write can take minutes, and only the kernel sees each step of its progress.
            if (pendingLargeBytes > 0
                    ? isPeerIdle(MAX_LARGE_STALL_NANOS)
                    : includesSmallLines && readLineSendState().idleNanos() > MAX_STALL_NANOS) {
                failResponse(failure);
            }
        });
    }

    /** Returns the socket's state, in which only the stream's lines count as sent data. Requires an active channel. */
    TcpSendState readLineSendState() {
        return TcpSendState.readState(channel);
    }

    /** Returns whether the client has had {@code timeoutNanos} more than it needs to read the acknowledged data. */
    private boolean isPeerIdle(long timeoutNanos) {
        if (peerBuffer == null) {
            peerBuffer = new PeerBufferEstimator();
        }
        TcpSendState state = readLineSendState();
        return state.idleNanos() > timeoutNanos
                && peerBuffer.estimateIdleNanos(state, System.nanoTime()) > timeoutNanos;
    }

    final void writeQueuedLines() {
        Batch batch = isEncoding ? null : takeQueuedBatch();
        if (batch == null) {
            return;
        }
        if (!batch.needsWorker()) {
            writeBatch(batch, () -> encodeLines(batch.lines, false, writeScheduler.takeBuffer()));
            return;
        }
        isEncoding = true;
        var encoded = CompletableFuture.supplyAsync(
                () -> encodeLines(batch.lines, true, new BinaryWriter()), context.encodingExecutor());
        Futures.onCompletion(
                encoded,
                (result, failure) -> {
                    isEncoding = false;
                    writeBatch(batch, encoded::join);
                    writeScheduler.finishEncoding();
                    rescheduleQueuedBatch();
                },
                channel.eventLoop());
    }

    private synchronized void rescheduleQueuedBatch() {
        if (queuedBatch != null) {
            writeScheduler.scheduleWrite(this, queuedBatch.isUrgent());
        }
    }

    /** Returns null if there is no batch, or if it must wait for a worker. */
    private synchronized @Nullable Batch takeQueuedBatch() {
        Batch batch = queuedBatch;
        if (batch == null || (batch.needsWorker() && !writeScheduler.startEncoding(this, batch.isUrgent()))) {
            return null;
        }
        queuedBatch = null;
        return batch;
    }

    private void writeBatch(Batch batch, Supplier<EncodedBatch> encoder) {
        // The listener captures values instead of the batch, so that a slow reader does not keep its lines in memory.
        int estimatedSize = batch.estimatedSize;
        int largeSize = batch.largeSize;
        long completedMillis = announcements.trackLines(batch.lines, System::currentTimeMillis);
        pendingWriteCount++;
        pendingLargeBytes += largeSize;
        try {
            ensureStarted();
            EncodedBatch encoded = encoder.get();
            context.metrics().recordWrite(batch.lines, encoded.byteCount());
            boolean isLast = isExpired && batch.lines.contains(new SyncLine.TokenExpiry(0));
            encoded.writer().get().addListener(write -> {
                releaseBytes(estimatedSize, largeSize);
                if (!write.isSuccess()) {
                    Futures.ignoreResult(channel.close());
                    return;
                }
                if (completedMillis != 0) {
                    requireNonNull(delivery).recordWrittenCheckpoint(completedMillis, this, context.metrics());
                }
                if (isLast) {
                    endResponse();
                }
            });
        } catch (RuntimeException | OutOfMemoryError e) {
            // Direct memory can run out while the heap is healthy. Only this connection has lost lines.
            releaseBytes(estimatedSize, largeSize);
            channel.pipeline().fireExceptionCaught(e);
        }
        long previousCheckpointId = writtenCheckpointId;
        for (SyncLine line : batch.lines) {
            if (line instanceof SyncLine.Complete complete) {
                writtenCheckpointId = complete.checkpointId();
            }
        }
        if (batch.isConfirmation && writtenCheckpointId != previousCheckpointId) {
            context.metrics().recordSocketStage(userId, previousCheckpointId, batch.queuedAtNanos);
        }
    }

    private void releaseBytes(int byteCount, int largeSize) {
        pendingWriteCount--;
        pendingLargeBytes -= largeSize;
        progressAtNanos = System.nanoTime();
        sendShare.addBytes(-byteCount, -largeSize);
        int previous = unsentBytes.getAndAdd(-byteCount);
        if (previous >= MAX_UNSENT_BYTES && previous - byteCount < MAX_UNSENT_BYTES && session != null) {
            session.resumeOutput();
        }
    }

    private void ensureStarted() {
        if (!isStarted && channel.isActive()) {
            isStarted = true;
            cancelTimers();
            writeResponseStart();
            scheduleKeepalive(0);
        }
    }

    /** The interval is random, so that clients which connected together spread out. It is below the SDKs' 30 s refresh margin. */
    private void scheduleKeepalive(long silentMillis) {
        long intervalMillis = ThreadLocalRandom.current().nextLong(MIN_KEEPALIVE_MILLIS, MAX_KEEPALIVE_MILLIS);
        keepalive.schedule(MILLISECONDS.toNanos(
                Math.min(intervalMillis - silentMillis, expiresAtMillis - System.currentTimeMillis())));
    }

    private void sendKeepalive() {
        int remainingSeconds =
                Ints.saturatedCast(Math.max(0, MILLISECONDS.toSeconds(expiresAtMillis - System.currentTimeMillis())));
        long silentMillis = NANOSECONDS.toMillis(System.nanoTime() - progressAtNanos);
        if (remainingSeconds > EXPIRY_NOTICE_SECONDS
                && silentMillis < MIN_KEEPALIVE_MILLIS - NANOSECONDS.toMillis(KeepaliveTimer.TICK_NANOS)) {
            scheduleKeepalive(silentMillis);
            return;
        }
        sendLines(List.of(new SyncLine.TokenExpiry(remainingSeconds)), Priority.LIVE);
        if (remainingSeconds > 0) {
            scheduleKeepalive(0);
        } else {
            keepalive.cancel();
            isExpired = true;
            closeCause = "The token expired.";
            Futures.logFailure(requireNonNull(session).close());
            closeWhenPeerIsIdle();
        }
    }

    /**
     * Lets the client read the lines that were queued while its token was valid. A row cannot be resumed, so one that takes longer than
     * a token lasts would otherwise never arrive.
     */
    private void closeWhenPeerIsIdle() {
        PeriodicTasks.scheduleOnce(
                channel.eventLoop(),
                () -> {
                    if (!channel.isActive()
                            || isPeerIdle(pendingLargeBytes > 0 ? MAX_LARGE_STALL_NANOS : MAX_STALL_NANOS)) {
                        closeIdleChannel();
                    } else {
                        closeWhenPeerIsIdle();
                    }
                },
                CLOSE_TIMEOUT_MILLIS,
                MILLISECONDS);
    }

    void closeIdleChannel() {
        Futures.ignoreResult(channel.close());
    }

    private void cancelTimers() {
        keepalive.cancel();
        if (startTimer != null) {
            startTimer.cancel(false);
            startTimer = null;
        }
    }

    final void scheduleClose() {
        scheduleClose(CLOSE_TIMEOUT_MILLIS);
    }

    final void scheduleClose(long delayMillis) {
        PeriodicTasks.scheduleOnce(
                channel.eventLoop(), () -> Futures.ignoreResult(channel.close()), delayMillis, MILLISECONDS);
    }
}
