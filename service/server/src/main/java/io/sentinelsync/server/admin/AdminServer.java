package io.sentinelsync.server.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.sentinelsync.control.ServerError;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rpc.EvictableSockets;
import io.sentinelsync.rpc.HttpEndpoint;
import io.sentinelsync.rpc.TlsFiles;
import io.sentinelsync.rpc.Transports;
import io.sentinelsync.server.admin.AdminRouter.Access;
import io.sentinelsync.server.admin.AdminRouter.Response;
import java.util.concurrent.CompletableFuture;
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
                Futures.ignoreResult(channel.close());
                return;
            }
            markIdle(channel);
            if (sslContext != null) {
                channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
            }
            HttpEndpoint.attachTo(
                    channel,
                    MAX_REQUEST_BYTES,
                    request -> handleRequest(request).thenApply(AdminServer::encodeResponse),
                    new IdleStateHandler(0, 0, IDLE_TIMEOUT_SECONDS),
                    new RequestFilter());
        });
    }

    @Override
    public void close() {
        workers.shutdownNow();
        Futures.ignoreResult(eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS));
    }

    /** Makes {@code channel} the last one to be closed for a new socket. Runs on the event loop. */
    private void markIdle(Channel channel) {
        idleSockets.removeSocket(channel);
        if (channel.isOpen()) {
            idleSockets.putSocket(channel, 0);
        }
    }

    private CompletableFuture<Response> handleRequest(FullHttpRequest request) {
        Access access = router.checkAccess(request);
        if (access != Access.GRANTED) {
            // Public routes do not block, so probes are answered even when all workers are busy.
            return completedFuture(router.handleRequest(request, access, Bytes.EMPTY));
        }
        Bytes body = Bytes.wrap(ByteBufUtil.getBytes(request.content()));
        try {
            // Unlike supplyAsync, execute passes an Error to the handler that stops the node.
            var response = new CompletableFuture<Response>();
            workers.execute(() -> response.complete(router.handleRequest(request, access, body)));
            return response;
        } catch (RejectedExecutionException e) {
            return completedFuture(Response.fromFailure(new ServiceException(
                    ServerError.ADMIN_OVERLOADED,
                    "%d admin requests are in progress.".formatted(MAX_CONCURRENT_REQUESTS))));
        }
    }

    private static FullHttpResponse encodeResponse(Response response) {
        FullHttpResponse message =
                HttpEndpoint.createResponse(HttpResponseStatus.valueOf(response.status()), response.body());
        message.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, response.contentType())
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, "default-src 'self'; frame-ancestors 'none'");
        return message;
    }

    /** Refuses a request before its body is buffered, and discards that body. Marks the socket idle after a response. */
    private final class RequestFilter extends ChannelDuplexHandler {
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
                    Futures.ignoreResult(context.close());
                } else if (isRefused) {
                    Futures.ignoreResult(context.channel()
                            .writeAndFlush(encodeResponse(Response.fromFailure(access.createRefusal()))));
                }
            }
            if (isRefused) {
                ReferenceCountUtil.release(message);
            } else {
                context.fireChannelRead(message);
            }
        }

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            boolean isFinal = !(message instanceof HttpResponse response
                    && response.status().equals(HttpResponseStatus.CONTINUE));
            context.write(message, promise).addListener(written -> {
                if (isFinal) {
                    markIdle(context.channel());
                }
            });
        }
    }
}
