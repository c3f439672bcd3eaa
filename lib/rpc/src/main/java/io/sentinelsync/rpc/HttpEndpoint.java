package io.sentinelsync.rpc;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.timeout.IdleStateEvent;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Serves one HTTP connection that carries whole requests and responses, one request at a time. */
public final class HttpEndpoint extends SimpleChannelInboundHandler<FullHttpRequest> {
    private final Function<FullHttpRequest, CompletableFuture<FullHttpResponse>> handler;
    private volatile boolean isHandling;

    private HttpEndpoint(Function<FullHttpRequest, CompletableFuture<FullHttpResponse>> handler) {
        this.handler = handler;
    }

    /**
     * Passes the requests of {@code channel} to {@code handler} on the event loop. A request is valid until the handler
     * returns. A failed result becomes status 400 for INVALID_ARGUMENT and otherwise 503, with the failure's message.
     *
     * @param filters receive each request before its body is buffered. An idle event from them closes the connection
     *     unless a request is in progress
     */
    public static void attachTo(
            Channel channel,
            int maxRequestBytes,
            Function<FullHttpRequest, CompletableFuture<FullHttpResponse>> handler,
            ChannelHandler... filters) {
        channel.pipeline()
                .addLast(new HttpServerCodec(), new HttpServerKeepAliveHandler())
                .addLast(filters)
                .addLast(new HttpObjectAggregator(maxRequestBytes), new HttpEndpoint(handler));
    }

    public static FullHttpResponse createResponse(HttpResponseStatus status, Bytes body) {
        var response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body.toByteBuffer()));
        HttpUtil.setContentLength(response, body.length());
        return response;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
        if (request.decoderResult().isFailure() || isHandling) {
            // The aggregator also delivers a truncated body, and pipelined requests would be answered out of order.
            Futures.ignoreResult(context.close());
            return;
        }
        isHandling = true;
        Futures.onCompletion(handler.apply(request), (response, failure) -> {
            isHandling = false;
            Futures.ignoreResult(context.writeAndFlush(failure == null ? response : createErrorResponse(failure)));
        });
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent && !isHandling) {
            Futures.ignoreResult(context.close());
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        Futures.ignoreResult(context.close());
    }

    private static FullHttpResponse createErrorResponse(Throwable failure) {
        return createResponse(
                ServiceException.hasCode(failure, CoreError.INVALID_ARGUMENT)
                        ? HttpResponseStatus.BAD_REQUEST
                        : HttpResponseStatus.SERVICE_UNAVAILABLE,
                Bytes.fromUtf8(ServiceException.from(failure).getMessage()));
    }
}
