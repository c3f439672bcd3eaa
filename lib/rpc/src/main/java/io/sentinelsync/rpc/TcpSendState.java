package io.sentinelsync.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The kernel's view of the sending side of a TCP connection.
 *
 * @param idleNanos the time since the kernel last sent data, including retransmissions
 * @param acknowledgedBytes the bytes that the peer has acknowledged since the connection opened
 * @param isPeerResponding whether an acknowledgement has arrived since the kernel last sent data
 */
public record TcpSendState(long idleNanos, long acknowledgedBytes, boolean isPeerResponding) {
    /** Offsets in Linux's struct tcp_info. Netty's EpollTcpInfo lacks tcpi_bytes_acked. */
    private static final int LAST_DATA_SENT_OFFSET = 44;

    private static final int LAST_ACK_RECEIVED_OFFSET = 56;
    private static final int BYTES_ACKED_OFFSET = 120;

    /** Linux's TCP_INFO at the level IPPROTO_TCP. */
    private static final ChannelOption<ByteBuffer> TCP_INFO =
            new RawUnixChannelOption("TCP_INFO", 6, 11, BYTES_ACKED_OFFSET + Long.BYTES);

    /** Reads the state of the open {@code channel}. A transport that cannot tell reports the maximum {@code idleNanos}. */
    public static TcpSendState readState(Channel channel) {
        if (!(channel instanceof EpollSocketChannel)) {
            return new TcpSendState(Long.MAX_VALUE, 0, false);
        }
        ByteBuffer info = channel.config().getOption(TCP_INFO).clear().order(ByteOrder.nativeOrder());
        long idleMillis = Integer.toUnsignedLong(info.getInt(LAST_DATA_SENT_OFFSET));
        return new TcpSendState(
                MILLISECONDS.toNanos(idleMillis),
                info.getLong(BYTES_ACKED_OFFSET),
                Integer.toUnsignedLong(info.getInt(LAST_ACK_RECEIVED_OFFSET)) <= idleMillis);
    }
}
