package io.sentinelsync.server.admin;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.sentinelsync.control.ServerError;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rpc.EvictableSockets;
import io.sentinelsync.rpc.TlsFiles;
import io.sentinelsync.rpc.Transports;
import io.sentinelsync.server.admin.AdminRouter.Access;
import io.sentinelsync.server.admin.AdminRouter.Response;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The HTTP server of the admin port. */
public final class AdminServer implements AutoCloseable {
    private static final int MAX_REQUEST_BYTES = 16 << 20;
    private static final int MAX_CONCURRENT_REQUESTS = 64;
    private static final int MAX_CONNECTIONS = 256;
    private static final int IDLE_TIMEOUT_SECONDS = 60;

    private final EventLoopGroup eventLoops = Transports.createEventLoops("admin-io", 1);
    private final ExecutorService workers = new ThreadPoolExecutor(
            0,
            MAX_CONCURRENT_REQUESTS,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            new DefaultThreadFactory("admin", true));
    private final AdminRouter router;
    /** The sockets that have no authorized request in progress. */
    private final EvictableSockets idleSockets = new EvictableSockets();

    private int connectionCount;

    public AdminServer(Address listen, @Nullable TlsFiles tls, AdminRouter router) {
        this.router = router;
        SslContext sslContext = tls == null ? null : tls.createServerContext();
        Transports.bindServer(eventLoops, listen, channel -> {
            channel.closeFuture().addListener(closed -> {
                connectionCount--;
                idleSockets.removeSocket(channel);
            });
            if (++connectionCount > MAX_CONNECTIONS && !idleSockets.closeOldest()) {
                channel.close();
                return;
            }
            markIdle(channel);
            if (sslContext != null) {
                channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
            }
            channel.pipeline()
                    .addLast(
                            new HttpServerCodec(),
                            new HttpServerKeepAliveHandler(),
                            new RequestFilter(),
                            new HttpObjectAggregator(MAX_REQUEST_BYTES),
                            new IdleStateHandler(0, 0, IDLE_TIMEOUT_SECONDS),
                            new RequestHandler());
        });
    }

    @Override
    public void close() {
        workers.shutdownNow();
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    /** Makes {@code channel} the last one to be closed for a new socket. Runs on the event loop. */
    private void markIdle(Channel channel) {
        idleSockets.removeSocket(channel);
        if (channel.isOpen()) {
            idleSockets.putSocket(channel, 0);
        }
    }

    private void writeResponse(ChannelHandlerContext context, Response response) {
        var message = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(response.status()),
                Unpooled.wrappedBuffer(response.body().toByteBuffer()));
        message.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, response.contentType())
                .setInt(HttpHeaderNames.CONTENT_LENGTH, response.body().length())
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, "default-src 'self'; frame-ancestors 'none'");
        context.writeAndFlush(message).addListener(written -> markIdle(context.channel()));
    }

    /** Refuses a request before its body is buffered, and discards that body. */
    private final class RequestFilter extends ChannelInboundHandlerAdapter {
        private boolean isRefused;

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            if (message instanceof HttpRequest request) {
                boolean hasBody = HttpUtil.isTransferEncodingChunked(request)
                        || !request.headers()
                                .get(HttpHeaderNames.CONTENT_LENGTH, "0")
                                .equals("0");
                Access access = router.checkAccess(request);
                boolean isAuthorized = access == Access.GRANTED;
                isRefused = hasBody && !isAuthorized;
                if (isAuthorized) {
                    idleSockets.removeSocket(context.channel());
                }
                if (!context.channel().isWritable()) {
                    // The client sends requests without reading the responses.
                    isRefused = true;
                    context.close();
                } else if (isRefused) {
                    writeResponse(context, Response.fromFailure(access.createRefusal()));
                }
            }
            if (isRefused) {
                ReferenceCountUtil.release(message);
            } else {
                context.fireChannelRead(message);
            }
        }
    }

    private final class RequestHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
        private volatile boolean isHandling;

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
            if (request.decoderResult().isFailure() || isHandling) {
                // The aggregator also delivers a truncated body, and workers would answer pipelined requests out of
                // order.
                context.close();
                return;
            }
            String method = request.method().name();
            String uri = request.uri();
            Access access = router.checkAccess(request);
            if (access != Access.GRANTED) {
                // Public routes do not block, so probes are answered even when all workers are busy.
                sendResponse(context, router.handleRequest(method, uri, access, Bytes.EMPTY));
                return;
            }
            Bytes body = Bytes.wrap(ByteBufUtil.getBytes(request.content()));
            try {
                isHandling = true;
                workers.execute(() -> sendResponse(context, router.handleRequest(method, uri, access, body)));
            } catch (RejectedExecutionException e) {
                sendResponse(
                        context,
                        Response.fromFailure(new ServiceException(
                                ServerError.ADMIN_OVERLOADED,
                                "%d admin requests are in progress.".formatted(MAX_CONCURRENT_REQUESTS))));
            }
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof IdleStateEvent && !isHandling) {
                context.close();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }

        private void sendResponse(ChannelHandlerContext context, Response response) {
            isHandling = false;
            writeResponse(context, response);
        }
    }
}
