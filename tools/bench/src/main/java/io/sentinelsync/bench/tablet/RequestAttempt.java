package io.sentinelsync.bench.tablet;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.Json;
import java.io.IOException;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** One {@code GET /write-checkpoint2.json} on a keep-alive connection. Confined to the tablet's event loop. */
final class RequestAttempt extends SimpleChannelInboundHandler<FullHttpResponse> {
    private static final int MAX_RESPONSE_BYTES = 64 * 1024;
    private static final int MAX_IDLE_CHANNELS = 32;

    private final Tablet tablet;
    private final Route route;
    private final CompletableFuture<Long> answer = new CompletableFuture<>();
    private boolean isChannelReusable;

    private RequestAttempt(Tablet tablet, Route route) {
        this.tablet = tablet;
        this.route = route;
    }

    /**
     * Returns the answer, or an IOException whose message is the cause of the failure.
     *
     * @param closesAfterSending whether to close the connection instead of waiting for the answer
     */
    static CompletableFuture<Long> sendRequest(Tablet tablet, Route route, boolean closesAfterSending) {
        var attempt = new RequestAttempt(tablet, route);
        Deque<Channel> idleChannels = route.getIdleChannels(tablet.getEventLoop());
        idleChannels.removeIf(channel -> !channel.isActive());
        ChannelFuture connecting = idleChannels.isEmpty()
                ? route.openChannel(tablet.getEventLoop(), 0)
                : idleChannels.pop().newSucceededFuture();
        Future<?> timeout = tablet.getEventLoop()
                .schedule(
                        () -> attempt.fail("timeout"),
                        tablet.getClient().requestTimeoutMillis(),
                        TimeUnit.MILLISECONDS);
        CompletableFuture<Long> result = attempt.answer.whenComplete((value, failure) -> {
            timeout.cancel(false);
            if (attempt.isChannelReusable && idleChannels.size() < MAX_IDLE_CHANNELS) {
                connecting.channel().pipeline().remove(attempt);
                idleChannels.push(connecting.channel());
            } else if (connecting.channel().isRegistered()) {
                Futures.ignoreResult(connecting.channel().close());
            }
        });
        connecting.addListener(connection -> {
            if (connection.isSuccess()) {
                attempt.startExchange(connecting.channel(), closesAfterSending);
            } else {
                attempt.fail(connection.cause().getClass().getSimpleName());
            }
        });
        return result;
    }

    private void startExchange(Channel channel, boolean closesAfterSending) {
        if (channel.pipeline().get(HttpObjectAggregator.class) == null) {
            channel.pipeline()
                    .addLast(new HttpObjectAggregator(MAX_RESPONSE_BYTES))
                    .addLast("idle", new IdleFailureHandler());
        }
        channel.pipeline().addBefore("idle", null, this);
        FullHttpRequest request = tablet.createRequest(
                route, HttpMethod.GET, "/write-checkpoint2.json?client_id=" + tablet.getClientId(), new byte[0]);
        tablet.sendOverLink(route, channel, request, 0, () -> {
            if (closesAfterSending) {
                fail("closed by the workload");
            }
        });
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) throws IOException {
        isChannelReusable = response.decoderResult().isSuccess() && HttpUtil.isKeepAlive(response);
        if (response.status().code() == 200) {
            answer.complete(Long.parseLong(Json.MAPPER
                    .readTree(response.content().toString(UTF_8))
                    .at("/data/write_checkpoint")
                    .asText()));
        } else {
            fail("HTTP " + response.status().code());
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        fail("connection closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        isChannelReusable = false;
        fail(cause.getClass().getSimpleName());
    }

    private void fail(String cause) {
        answer.completeExceptionally(new IOException(cause));
    }

    /** Closes a connection that fails between requests. */
    private static final class IdleFailureHandler extends ChannelInboundHandlerAdapter {
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            Futures.ignoreResult(context.close());
        }
    }
}
