package io.sentinelsync.gateway.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.core.Texts;
import io.sentinelsync.gateway.ClientObservation;
import io.sentinelsync.gateway.protocol.StreamRequest;
import io.sentinelsync.gateway.sync.Session;
import io.sentinelsync.rpc.TcpSendState;
import org.jspecify.annotations.Nullable;

/**
 * Observes how much of one sync stream has reached the peer of its socket. The protocol has no acknowledgement, so this
 * class samples the kernel's. A write only stores one field; the sampling runs on the caller's thread. Thread-safe.
 */
final class DeliveryTracker extends ChannelInboundHandlerAdapter {
    private static final int MAX_CLOSE_CAUSE_LENGTH = 300;

    /** A peer acknowledges a keepalive about every 20 s. */
    private static final long MAX_SILENCE_NANOS = SECONDS.toNanos(30);

    /** A peer that has received up to one small segment can delay its acknowledgement by 200 ms. */
    private static final long ACKNOWLEDGEMENT_DELAY_NANOS = MILLISECONDS.toNanos(250);

    private static final int SEGMENT_BYTES = 1500;

    private final DeliveryTrackers owner;
    private final String userId;
    private final String clientId;
    private final String appMetadata;
    private final String ruleSet;
    private final boolean isResumed;
    private final long connectedAtMillis = System.currentTimeMillis();

    /** The time of the last checkpoint that the kernel has accepted completely, or 0. */
    private volatile long writtenAtMillis;

    /** Confined to the event loop. */
    private boolean hasWrittenCheckpoint;

    /** Null after the close, so that the connection's memory is free before the last observation. */
    @GuardedBy("this")
    private @Nullable StreamConnection connection;

    @GuardedBy("this")
    private final DeliveryProgress progress = new DeliveryProgress();

    @GuardedBy("this")
    private final PeerBufferEstimator peerBuffer = new PeerBufferEstimator();

    @GuardedBy("this")
    private @Nullable StreamId stream;

    @GuardedBy("this")
    private long contactAtMillis = connectedAtMillis;

    @GuardedBy("this")
    private boolean isPeerSilent;

    @GuardedBy("this")
    private String closeCause = "";

    DeliveryTracker(
            DeliveryTrackers owner, StreamConnection connection, String userId, String ruleSet, StreamRequest request) {
        this.owner = owner;
        this.connection = connection;
        this.userId = userId;
        this.ruleSet = ruleSet;
        clientId = request.clientId();
        appMetadata = request.appMetadata();
        isResumed = !request.positions().isEmpty();
    }

    /** Must be called on the channel's event loop. */
    void recordWrittenCheckpoint(long announcedAtMillis, StreamConnection writer, TransportMetrics metrics) {
        if (!hasWrittenCheckpoint) {
            hasWrittenCheckpoint = true;
            metrics.recordFirstSync(isResumed, System.currentTimeMillis() - connectedAtMillis);
        }
        writtenAtMillis = owner.limitToStream(announcedAtMillis, writer);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        sampleFirstCheckpoint();
        context.fireChannelRead(message);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        sampleFirstCheckpoint();
        context.fireChannelReadComplete();
    }

    synchronized void recordClose(String cause) {
        connection = null;
        closeCause = Texts.truncateText(cause, MAX_CLOSE_CAUSE_LENGTH);
        if (!isPeerSilent) {
            contactAtMillis = System.currentTimeMillis();
        }
    }

    /** Returns the connection's state, or {@code current} if it is closed. */
    synchronized String describeState() {
        return connection == null ? ClientObservation.CURRENT : sampleConnection(connection);
    }

    synchronized ClientObservation observeClient() {
        String state = connection == null ? ClientObservation.OFFLINE : sampleConnection(connection);
        return new ClientObservation(
                userId,
                clientId,
                appMetadata,
                ruleSet,
                stream,
                connectedAtMillis,
                contactAtMillis,
                progress.getSyncedAtMillis(),
                state,
                closeCause);
    }

    /** A client can sync and disconnect between two observations. Its close arrives as a read, while the socket is still open. */
    private synchronized void sampleFirstCheckpoint() {
        if (connection != null && writtenAtMillis != 0 && progress.getSyncedAtMillis() == 0) {
            sampleConnection(connection);
        }
    }

    /** Reads the session, the queue and the socket in the order in which lines pass them, so that no line is missed. */
    @GuardedBy("this")
    private String sampleConnection(StreamConnection open) {
        long nowMillis = System.currentTimeMillis();
        Session.Progress session = open.getSessionProgress();
        boolean hasUnsentLines = open.hasUnsentLines();
        boolean isCurrent = session.state().equals(ClientObservation.CURRENT);
        long writtenMillis = isCurrent && session.isFeedLive() && !hasUnsentLines
                ? owner.limitToStream(nowMillis, open)
                : writtenAtMillis;
        TcpSendState socket = TcpSendState.findState(open.channel);
        if (socket == null) {
            return session.state();
        }
        if (session.stream() != null) {
            stream = session.stream();
        }
        progress.addSample(writtenMillis, socket);
        contactAtMillis = Math.max(contactAtMillis, nowMillis - NANOSECONDS.toMillis(socket.silenceNanos()));
        isPeerSilent = socket.silenceNanos() > MAX_SILENCE_NANOS;
        boolean mayBeBuffered = peerBuffer.estimateDrainNanos(socket, System.nanoTime()) > 0;
        if (!isCurrent) {
            return session.state();
        }
        boolean isAcknowledgementOverdue = socket.unacknowledgedBytes() > 0
                && (socket.unacknowledgedBytes() > SEGMENT_BYTES || socket.idleNanos() > ACKNOWLEDGEMENT_DELAY_NANOS);
        if (hasUnsentLines || isAcknowledgementOverdue) {
            return ClientObservation.IN_TRANSIT;
        }
        if (!session.isFeedLive()) {
            return ClientObservation.WAITING_FOR_STREAM;
        }
        return mayBeBuffered ? ClientObservation.POSSIBLY_IN_TRANSIT : ClientObservation.CURRENT;
    }
}
