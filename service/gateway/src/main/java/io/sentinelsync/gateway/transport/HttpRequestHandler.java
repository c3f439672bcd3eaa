package io.sentinelsync.gateway.transport;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpMessage;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.protocol.RequestParser;
import io.sentinelsync.gateway.protocol.StreamRequest;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Routes the HTTP requests of one socket, one at a time. */
final class HttpRequestHandler extends SimpleChannelInboundHandler<FullHttpRequest> implements UploadLimiter.Receiver {
    static final int MAX_HEADER_BYTES = 40 * 1024;

    /** Above the 60 s for which load balancers commonly keep an idle connection. */
    static final long REQUEST_TIMEOUT_SECONDS = 65;

    private final Channel channel;
    private final TransportContext context;
    private final UploadLimiter uploadLimiter;

    /** Supplies the queues of the channel's event loop, which {@link LoopAffinity} can change. */
    private final Supplier<RequestQueues> queues;
    /** Ends the wait for a request. Null while a request is being served. */
    private @Nullable Runnable requestWaitCanceller;
    /** The headers of the request whose body is being received. */
    private @Nullable HttpRequest incompleteRequest;
    /** The verification of that request's token, if the {@link UploadLimiter} has asked for it. */
    private @Nullable CompletableFuture<Caller> uploadCaller;
    /** The authenticated user of the request that is being served. */
    private @Nullable String userId;

    private long requestBytes;
    private long arrivedAtNanos;

    private HttpRequestHandler(
            Channel channel, TransportContext context, UploadLimiter uploadLimiter, Supplier<RequestQueues> queues) {
        this.queues = queues;
        this.channel = channel;
        this.context = context;
        this.uploadLimiter = uploadLimiter;
    }

    static void addHttpHandlers(
            Channel channel, TransportContext context, UploadLimiter uploadLimiter, Supplier<RequestQueues> queues) {
        var handler = new HttpRequestHandler(channel, context, uploadLimiter, queues);
        channel.pipeline()
                .addLast(
                        uploadLimiter,
                        new HttpServerCodec(new HttpDecoderConfig().setMaxHeaderSize(MAX_HEADER_BYTES)),
                        handler.new BodyAggregator(),
                        handler);
        uploadLimiter.setReceiver(handler);
        handler.awaitRequest();
    }

    static void removeHttpHandlers(ChannelPipeline pipeline) {
        pipeline.remove(HttpRequestHandler.class);
        pipeline.remove(BodyAggregator.class);
        pipeline.remove(HttpServerCodec.class);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext handlerContext) {
        cancelRequestWait();
    }

    @Override
    public CompletableFuture<Caller> authenticateUpload() {
        if (incompleteRequest == null) {
            return CompletableFuture.failedFuture(
                    GatewayError.INVALID_REQUEST.createException("The client sent data outside a request."));
        }
        try {
            uploadCaller = authenticateCaller(incompleteRequest, false);
        } catch (ServiceException e) {
            uploadCaller = CompletableFuture.failedFuture(e);
        }
        return uploadCaller;
    }

    @Override
    public void refuseUpload(ServiceException failure) {
        context.metrics().recordFailure(failure);
        if (requestWaitCanceller == null) {
            Futures.ignoreResult(channel.close());
            return;
        }
        uploadLimiter.discardInput();
        FullHttpResponse response = HttpResponses.createError(failure);
        HttpUtil.setKeepAlive(response, false);
        Futures.ignoreResult(channel.writeAndFlush(response));
        // Removal frees the buffered body. The wait for this request continues, and closes the socket if the client
        // does not.
        channel.pipeline().remove(BodyAggregator.class);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext handlerContext, FullHttpRequest request) {
        if (requestWaitCanceller == null) {
            // No SDK pipelines requests. HTTP lets a server close instead, after which the client retries.
            Futures.ignoreResult(channel.close());
            return;
        }
        cancelRequestWait();
        arrivedAtNanos = System.nanoTime();
        requestBytes = uploadLimiter.getBufferedBytes();
        uploadLimiter.releaseBytes();
        try {
            routeRequest(request);
        } catch (ServiceException e) {
            sendError(request, e);
        } finally {
            incompleteRequest = null;
            uploadCaller = null;
        }
    }

    private void routeRequest(FullHttpRequest request) {
        if (request.decoderResult().isFailure()) {
            HttpUtil.setKeepAlive(request, false);
            throw GatewayError.INVALID_REQUEST.createException("The HTTP request is malformed: "
                    + request.decoderResult().cause().getMessage());
        }
        RequestPath path = RequestPath.parse(request);
        if (path.method().equals(HttpMethod.OPTIONS.name())) {
            sendResponse(request, HttpResponses.createPreflight());
            return;
        }
        byte[] body = ByteBufUtil.getBytes(request.content());
        String route = path.method() + " " + path.route();
        switch (route) {
            case "POST " + RequestPath.SYNC_STREAM ->
                runIfAuthenticated(
                        request,
                        false,
                        caller -> openStream(request, caller, body),
                        failure -> context.recordRefusedStream(
                                request.headers().get(HttpHeaderNames.AUTHORIZATION), body, failure));
            case "GET " + RequestPath.SYNC_STREAM ->
                RSocketHandler.upgradeChannel(
                        channel,
                        request,
                        path.ruleSet(),
                        context,
                        uploadLimiter,
                        queues.get().connects());
            case "GET " + RequestPath.WRITE_CHECKPOINT ->
                runIfAuthenticated(
                        request, true, caller -> answerCheckpointRequest(request, caller, "write_checkpoint"));
            case "POST " + RequestPath.CHECKPOINT_REQUEST ->
                runIfAuthenticated(
                        request,
                        true,
                        caller -> continueOnLoop(
                                request,
                                context.parseRequest(
                                        caller,
                                        body.length,
                                        () -> RequestParser.parseCheckpointRequestId(parseBody(request, body))),
                                requestId -> answerCheckpointRequest(request, caller, "checkpoint_request_id")));
            case "GET /probes/startup", "GET /probes/liveness" -> sendJson(request, Map.of("started", true));
            case "GET /probes/readiness" -> answerReadinessProbe(request);
            default -> throw GatewayError.ROUTE_NOT_FOUND.createException("There is no route %s.".formatted(route));
        }
    }

    /** A failed probe is not counted as a failed request, because no client sent it. */
    private void answerReadinessProbe(HttpRequest request) {
        try {
            context.connections().checkAvailable();
            sendJson(request, Map.of("ready", true));
        } catch (ServiceException e) {
            sendResponse(request, HttpResponses.createError(e));
        }
    }

    private void openStream(HttpRequest request, Caller caller, byte[] body) {
        continueOnLoop(
                request,
                context.parseStreamRequest(caller, body.length, () -> parseBody(request, body)),
                parsed -> context.connections()
                        .getLoopAffinity()
                        .moveChannel(channel, caller.actor().getName(), () -> openSession(request, caller, parsed)));
    }

    private void openSession(HttpRequest request, Caller caller, StreamRequest parsed) {
        try {
            new HttpStreamConnection(channel, context, caller.user(), request).openSession(caller, parsed);
        } catch (RuntimeException e) {
            sendError(request, ServiceException.from(e));
        }
    }

    private static JsonNode parseBody(HttpRequest request, byte[] body) {
        CharSequence mediaType = HttpUtil.getMimeType(request);
        if (body.length > 0
                && mediaType != null
                && !HttpHeaderValues.APPLICATION_JSON.contentEqualsIgnoreCase(
                        mediaType.toString().strip())) {
            throw GatewayError.UNSUPPORTED_MEDIA_TYPE.createException(
                    "Expected Content-Type application/json, found %s.".formatted(mediaType));
        }
        return RequestParser.parseJson(body);
    }

    private void runIfAuthenticated(HttpRequest request, boolean isCheckpointRequest, Consumer<Caller> action) {
        runIfAuthenticated(request, isCheckpointRequest, action, failure -> {});
    }

    private void runIfAuthenticated(
            HttpRequest request,
            boolean isCheckpointRequest,
            Consumer<Caller> action,
            Consumer<ServiceException> refusalListener) {
        RequestQueue queue = isCheckpointRequest
                ? queues.get().checkpointRequests()
                : queues.get().connects();
        CompletableFuture<Caller> authentication = uploadCaller != null
                ? uploadCaller
                : queue.awaitStart(requestBytes)
                        .thenCompose(ignored -> authenticateCaller(request, isCheckpointRequest));
        CompletableFuture<Caller> reported = authentication.whenComplete((caller, failure) -> {
            if (failure != null) {
                refusalListener.accept(ServiceException.from(failure));
            }
        });
        continueOnLoop(request, reported, caller -> {
            userId = caller.user().userId();
            action.accept(caller);
        });
    }

    private CompletableFuture<Caller> authenticateCaller(HttpRequest request, boolean isUrgent) {
        return context.authenticateCaller(
                RequestPath.parse(request).ruleSet(), request.headers().get(HttpHeaderNames.AUTHORIZATION), isUrgent);
    }

    private void answerCheckpointRequest(HttpRequest request, Caller caller, String field) {
        context.connections().checkClusterReachable();
        CompletableFuture<Long> answer =
                caller.actor().requestCheckpoint(caller.user().computeUserKey());
        // During an outage, every retry of a client would otherwise stay pending and be resent until its own timeout.
        ChannelFutureListener abandonment =
                closed -> answer.completeExceptionally(GatewayError.CHECKPOINT_REQUEST_TIMEOUT.createException(
                        "The client closed its connection before the answer."));
        channel.closeFuture().addListener(abandonment);
        context.connections().awaitAnswer(channel, answer);
        Futures.onCompletion(
                answer,
                (checkpointId, failure) -> channel.closeFuture().removeListener(abandonment),
                channel.eventLoop());
        continueOnLoop(request, answer, checkpointId -> {
            context.metrics().recordConfirmation(arrivedAtNanos);
            sendJson(request, Map.of("data", Map.of(field, checkpointId.toString())));
        });
    }

    private <T> void continueOnLoop(HttpRequest request, CompletableFuture<T> future, Consumer<T> action) {
        Futures.logFailure(future.thenAcceptAsync(action, channel.eventLoop())
                .exceptionallyAsync(
                        failure -> {
                            sendError(request, ServiceException.from(failure));
                            return null;
                        },
                        channel.eventLoop()));
    }

    private void sendJson(HttpMessage request, Object body) {
        sendResponse(request, HttpResponses.createJson(HttpResponseStatus.OK, body));
    }

    private void sendError(HttpMessage request, ServiceException failure) {
        context.recordFailure(userId, failure);
        context.connections()
                .sendRefusal(
                        channel,
                        failure,
                        arrivedAtNanos,
                        () -> sendResponse(request, HttpResponses.createError(failure)));
    }

    private void sendResponse(HttpMessage request, FullHttpResponse response) {
        boolean keepAlive = HttpUtil.isKeepAlive(request)
                && channel.isWritable()
                && context.connections().allowsIdleSockets();
        HttpUtil.setKeepAlive(response, keepAlive);
        awaitRequest();
        channel.writeAndFlush(response)
                .addListener(keepAlive ? ChannelFutureListener.CLOSE_ON_FAILURE : ChannelFutureListener.CLOSE);
    }

    private void awaitRequest() {
        userId = null;
        cancelRequestWait();
        requestWaitCanceller = context.connections().awaitRequest(channel, REQUEST_TIMEOUT_SECONDS);
    }

    private void cancelRequestWait() {
        if (requestWaitCanceller != null) {
            requestWaitCanceller.run();
            requestWaitCanceller = null;
        }
    }

    private final class BodyAggregator extends HttpObjectAggregator {
        BodyAggregator() {
            super(context.limits().maxRequestBytes());
        }

        @Override
        protected FullHttpMessage beginAggregation(HttpMessage start, ByteBuf content) throws Exception {
            incompleteRequest = (HttpRequest) start;
            uploadCaller = null;
            return super.beginAggregation(start, content);
        }

        @Override
        protected void handleOversizedMessage(ChannelHandlerContext handlerContext, HttpMessage request) {
            ServiceException failure = GatewayError.REQUEST_TOO_LARGE.createException(
                    "The request body exceeds maxRequestBytes=%d.".formatted(maxContentLength()));
            context.recordTokenRefusal(request.headers().get(HttpHeaderNames.AUTHORIZATION), failure, false);
            refuseUpload(failure);
        }
    }
}
