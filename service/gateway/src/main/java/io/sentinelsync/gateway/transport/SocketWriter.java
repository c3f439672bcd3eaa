package io.sentinelsync.gateway.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.FastThreadLocal;
import io.sentinelsync.core.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes a response to its channel, in order. On a native socket without TLS, a small write goes straight to the kernel
 * unless earlier bytes are still queued. That avoids the pipeline and the outbound queue, whose objects are in no CPU cache
 * when a client receives a checkpoint every few seconds. Confined to the channel's event loop.
 */
final class SocketWriter {
    private static final int MAX_DIRECT_BYTES = 16 << 10;

    private static final FastThreadLocal<ByteBuffer> BUFFER = new FastThreadLocal<>() {
        @Override
        protected ByteBuffer initialValue() {
            return ByteBuffer.allocateDirect(MAX_DIRECT_BYTES);
        }
    };

    private final Channel channel;

    /** Null if every write needs the pipeline. */
    private final @Nullable Socket socket;

    /** The last write through the pipeline, until it is known to have succeeded. */
    private @Nullable ChannelFuture queuedWrite;

    SocketWriter(Channel channel) {
        this.channel = channel;
        this.socket = channel instanceof UnixChannel unixChannel
                        && unixChannel.fd() instanceof Socket nativeSocket
                        && channel.pipeline().get(SslHandler.class) == null
                ? nativeSocket
                : null;
    }

    /** Writes and flushes {@code message} through the pipeline. */
    ChannelFuture writeMessage(Object message) {
        // The flush can run an earlier write's listener. If that listener writes, it must find this write queued.
        ChannelPromise promise = channel.newPromise();
        queuedWrite = promise;
        return channel.writeAndFlush(message, promise);
    }

    /** Writes and flushes {@code parts}, which have {@code byteCount} bytes. Keeps no reference to them. */
    ChannelFuture writeBytes(List<Bytes> parts, int byteCount) {
        if (queuedWrite != null && queuedWrite.isSuccess()) {
            queuedWrite = null;
        }
        int sentCount = 0;
        // Only this thread closes the socket, so its descriptor cannot be reused between the check and the call.
        if (socket != null && queuedWrite == null && byteCount <= MAX_DIRECT_BYTES && socket.isOpen()) {
            ByteBuffer buffer = BUFFER.get().clear();
            for (Bytes part : parts) {
                buffer.put(part.array(), part.offset(), part.length());
            }
            try {
                sentCount = socket.send(buffer, 0, byteCount);
            } catch (IOException e) {
                return channel.newFailedFuture(e);
            }
            if (sentCount == byteCount) {
                return channel.newSucceededFuture();
            }
        }
        ByteBuf buffer = channel.alloc().ioBuffer(byteCount);
        for (Bytes part : parts) {
            buffer.writeBytes(part.array(), part.offset(), part.length());
        }
        return writeMessage(buffer.skipBytes(sentCount));
    }
}
