package io.sentinelsync.gateway.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.CodecException;
import io.netty.handler.ssl.SslContext;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.Futures;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.rpc.TlsFiles;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds the pipeline of each accepted socket. */
public final class SocketInitializer {
    private static final Logger LOG = LoggerFactory.getLogger(SocketInitializer.class);

    private final TransportContext context;
    private final @Nullable SslContext sslContext;
    private final Executor handshakeExecutor;
    private final Map<EventLoop, RequestQueues> requestQueues = new ConcurrentHashMap<>();

    /** {@code handshakeExecutor} runs the public-key operations of TLS handshakes. */
    public SocketInitializer(TransportContext context, @Nullable TlsFiles tls, Executor handshakeExecutor) {
        this.context = context;
        this.sslContext = tls == null ? null : tls.createServerContext();
        this.handshakeExecutor = handshakeExecutor;
    }

    public void initializeChannel(Channel channel) {
        if (!context.connections().addSocket(channel)) {
            context.metrics()
                    .recordFailure(
                            GatewayError.LIMIT_EXCEEDED.createException(
                                    "Closed a new socket at the socket limit. Remedy: raise the file descriptor limit or maxConnections, or add gateways."));
            Futures.ignoreResult(channel.close());
            return;
        }
        if (sslContext != null) {
            channel.pipeline().addLast(sslContext.newHandler(channel.alloc(), handshakeExecutor));
        }
        HttpRequestHandler.addHttpHandlers(
                channel,
                context,
                new UploadLimiter(channel, context),
                () -> requestQueues.computeIfAbsent(channel.eventLoop(), RequestQueues::new));
        channel.pipeline().addLast(new CloseOnException());
    }

    private static final class CloseOnException extends ChannelInboundHandlerAdapter {
        @Override
        public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
            // Resets and malformed input are routine on a public port.
            if (!(cause instanceof IOException || cause instanceof CodecException)) {
                LOG.error("{}: Closing a client's connection.", CoreError.INTERNAL_ERROR, cause);
            }
            Futures.ignoreResult(handlerContext.close());
        }
    }
}
