package io.sentinelsync.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * The kernel's view of the sending side of a TCP connection.
 *
 * @param idleNanos the time since the kernel last sent data, including retransmissions
 * @param acknowledgedBytes the bytes that the peer has acknowledged since the connection opened
 * @param unacknowledgedBytes the bytes that the kernel has accepted, and the peer has not acknowledged
 * @param silenceNanos the time since the last acknowledgement
 */
public record TcpSendState(long idleNanos, long acknowledgedBytes, long unacknowledgedBytes, long silenceNanos) {
    /** Offsets in Linux's struct tcp_info. Netty's EpollTcpInfo lacks the byte counts. */
    private static final int STATE_OFFSET = 0;

    private static final int UNACKED_SEGMENTS_OFFSET = 24;
    private static final int LAST_DATA_SENT_OFFSET = 44;
    private static final int LAST_ACK_RECEIVED_OFFSET = 56;
    private static final int BYTES_ACKED_OFFSET = 120;
    private static final int NOT_SENT_BYTES_OFFSET = 144;
    private static final int BYTES_SENT_OFFSET = 200;
    private static final int BYTES_RETRANSMITTED_OFFSET = 208;

    /** The state after a reset or a timeout, which discards the unacknowledged segments. */
    private static final int TCP_CLOSE = 7;

    /** Linux's TCP_INFO at the level IPPROTO_TCP. */
    private static final ChannelOption<ByteBuffer> TCP_INFO =
            new RawUnixChannelOption("TCP_INFO", 6, 11, BYTES_RETRANSMITTED_OFFSET + Long.BYTES);

    /** Returns whether an acknowledgement has arrived since the kernel last sent data. */
    public boolean isPeerResponding() {
        return silenceNanos <= idleNanos;
    }

    /** Reads the state of the open {@code channel}. A transport that cannot tell reports the maximum {@code idleNanos}, and zeros. */
    public static TcpSendState readState(Channel channel) {
        if (!(channel instanceof EpollSocketChannel)) {
            return new TcpSendState(Long.MAX_VALUE, 0, 0, 0);
        }
        ByteBuffer info = channel.config().getOption(TCP_INFO).clear().order(ByteOrder.nativeOrder());
        long acknowledgedBytes = info.getLong(BYTES_ACKED_OFFSET);
        int segmentCount = info.getInt(UNACKED_SEGMENTS_OFFSET);
        // The sent bytes include those that the device dropped, and are 0 before Linux 4.19.
        long inFlightBytes = segmentCount == 0 && info.get(STATE_OFFSET) != TCP_CLOSE
                ? 0
                : Math.max(
                        segmentCount,
                        info.getLong(BYTES_SENT_OFFSET) - info.getLong(BYTES_RETRANSMITTED_OFFSET) - acknowledgedBytes);
        return new TcpSendState(
                readNanos(info, LAST_DATA_SENT_OFFSET),
                acknowledgedBytes,
                inFlightBytes + info.getInt(NOT_SENT_BYTES_OFFSET),
                readNanos(info, LAST_ACK_RECEIVED_OFFSET));
    }

    /** Like {@link #readState}, for any thread. Returns null if {@code channel} is closed. */
    public static @Nullable TcpSendState findState(Channel channel) {
        try {
            TcpSendState state = readState(channel);
            // After a close, the descriptor can belong to another socket.
            return channel.isOpen() ? state : null;
        } catch (ChannelException e) {
            return null;
        }
    }

    private static long readNanos(ByteBuffer info, int millisOffset) {
        return MILLISECONDS.toNanos(Integer.toUnsignedLong(info.getInt(millisOffset)));
    }
}
