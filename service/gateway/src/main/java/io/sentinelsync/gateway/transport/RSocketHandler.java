package io.sentinelsync.gateway.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.protocol.RSocketFrame;
import io.sentinelsync.gateway.protocol.RequestParser;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Handles the client's frames on a WebSocket: one SETUP, then one stream request with its credits. */
final class RSocketHandler extends SimpleChannelInboundHandler<WebSocketFrame> implements UploadLimiter.Receiver {
    private static final long REFUSAL_CLOSE_DELAY_MILLIS = 100;
    private static final int MAX_DEFERRED_MESSAGES = 8;

    /** The expansion with which a large compressed request counts against its user's limits until its size is known. */
    private static final int ASSUMED_COMPRESSION_RATIO = 16;

    private record Message(Bytes content, boolean isCompressed) {}

    private final Channel channel;
    private final @Nullable String ruleSet;
    private final TransportContext context;
    private final UploadLimiter uploadLimiter;
    private final RequestQueue connectQueue;
    private final Runnable requestWaitCanceller;
    private final boolean isCompressionEnabled;
    private final MessageInflater inflater = new MessageInflater();
    private final long arrivedAtNanos = System.nanoTime();
    /** Null before SETUP. */
    private @Nullable CompletableFuture<Caller> authentication;

    private boolean hasBsonMetadata;
    private boolean hasBsonData;
    private boolean hasInflatedLargeMessage;
    private boolean isFailed;
    /** The messages that arrived while the token was being verified or a worker was inflating; null at other times. */
    private @Nullable List<Message> deferredMessages;

    private @Nullable Future<?> lastReply;
    private @Nullable Caller caller;
    private @Nullable RSocketStreamConnection stream;

    private RSocketHandler(
            Channel channel,
            @Nullable String ruleSet,
            TransportContext context,
            UploadLimiter uploadLimiter,
            RequestQueue connectQueue,
            boolean isCompressionEnabled) {
        this.connectQueue = connectQueue;
        this.isCompressionEnabled = isCompressionEnabled;
        this.channel = channel;
        this.ruleSet = ruleSet;
        this.context = context;
        this.uploadLimiter = uploadLimiter;
        this.requestWaitCanceller =
                context.connections().awaitRequest(channel, HttpRequestHandler.REQUEST_TIMEOUT_SECONDS);
    }

    /** Completes the WebSocket handshake. */
    static void upgradeChannel(
            Channel channel,
            FullHttpRequest request,
            @Nullable String ruleSet,
            TransportContext context,
            UploadLimiter uploadLimiter,
            RequestQueue connectQueue) {
        int maxBytes = context.limits().maxRequestBytes();
        String extension = PerMessageDeflate.negotiateExtension(request);
        var headers = new DefaultHttpHeaders();
        if (extension != null) {
            headers.set(HttpHeaderNames.SEC_WEBSOCKET_EXTENSIONS, extension);
        }
        try {
            Futures.ignoreResult(new WebSocketServerHandshaker13(request.uri(), null, extension != null, maxBytes)
                    .handshake(channel, request, headers, channel.newPromise()));
        } catch (WebSocketHandshakeException e) {
            throw GatewayError.INVALID_REQUEST.createException(
                    "Expected POST or a WebSocket upgrade: " + e.getMessage());
        }
        var handler = new RSocketHandler(channel, ruleSet, context, uploadLimiter, connectQueue, extension != null);
        uploadLimiter.setReceiver(handler);
        channel.pipeline().replace(HttpRequestHandler.class, "rsocket", handler);
        channel.pipeline().addBefore("rsocket", "aggregator", new WebSocketFrameAggregator(maxBytes));
    }

    static WebSocketFrame createMessage(Channel channel, RSocketFrame frame) {
        return new BinaryWebSocketFrame(frame.encode(channel.alloc()));
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext handlerContext) {
        requestWaitCanceller.run();
    }

    @Override
    public CompletableFuture<Caller> authenticateUpload() {
        // The only message before the token is SETUP, which consists of metadata.
        return authentication != null ? authentication : CompletableFuture.failedFuture(createMetadataSizeError());
    }

    @Override
    public void refuseUpload(ServiceException failure) {
        recordFailure(failure);
        Futures.ignoreResult(channel.writeAndFlush(createMessage(channel, RSocketFrame.createError(0, failure))));
        // The aggregator keeps its fragments until the socket closes. The delay lets the client read the error first.
        PeriodicTasks.scheduleOnce(
                channel.eventLoop(),
                () -> Futures.ignoreResult(channel.close()),
                REFUSAL_CLOSE_DELAY_MILLIS,
                MILLISECONDS);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext handlerContext, WebSocketFrame message) {
        // Only a binary message frees its bytes: a control frame can arrive between the fragments of one.
        if (message instanceof BinaryWebSocketFrame) {
            if (deferredMessages == null) {
                uploadLimiter.releaseBytes();
            }
            Bytes content = Bytes.wrap(ByteBufUtil.getBytes(message.content()));
            runOrFail(0, () -> handleMessage(new Message(content, PerMessageDeflate.isCompressed(message))));
        } else if (message instanceof PingWebSocketFrame) {
            sendReply(new PongWebSocketFrame(message.content().retain()));
        } else if (!(message instanceof PongWebSocketFrame)) {
            sendAndClose(new CloseWebSocketFrame(WebSocketCloseStatus.NORMAL_CLOSURE));
        }
    }

    private void handleMessage(Message message) {
        if (deferredMessages != null) {
            if (deferredMessages.size() < MAX_DEFERRED_MESSAGES) {
                deferredMessages.add(message);
            } else {
                Futures.ignoreResult(channel.close());
            }
            return;
        }
        if (isFailed) {
            // The rest of one read can have hundreds of messages, each of which would be inflated in vain.
            return;
        }
        int maxBytes = Math.min(
                inflater.admitMessage(message.content().length()),
                context.limits().maxRequestBytes());
        Bytes content =
                message.isCompressed() ? inflater.inflateMessage(message.content(), maxBytes) : message.content();
        if (content != null) {
            handleFrame(content);
        } else if (caller != null && stream == null && !hasInflatedLargeMessage) {
            hasInflatedLargeMessage = true;
            deferMessagesUntil(inflateLargeMessage(caller, message.content()), this::handleFrame);
        } else {
            throw createExpansionError(maxBytes);
        }
    }

    /** Only the stream request may be large. A worker inflates it, after the token and the user's rate limit are checked. */
    private CompletableFuture<Bytes> inflateLargeMessage(Caller authenticated, Bytes compressed) {
        int maxBytes = context.limits().maxRequestBytes();
        long assumedBytes = UploadLimiter.MAX_ANONYMOUS_BYTES + (long) ASSUMED_COMPRESSION_RATIO * compressed.length();
        return context.parseRequest(authenticated, (int) Math.min(maxBytes, assumedBytes), () -> {
            Bytes content = inflater.inflateMessage(compressed, maxBytes);
            if (content == null) {
                throw createExpansionError(maxBytes);
            }
            return content;
        });
    }

    private static ServiceException createExpansionError(int maxBytes) {
        return GatewayError.REQUEST_TOO_LARGE.createException(
                "A compressed WebSocket message expands to more than %d bytes.".formatted(maxBytes));
    }

    /** Handles further messages after {@code resultHandler} has received the result of {@code step}. */
    private <T> void deferMessagesUntil(CompletableFuture<T> step, Consumer<T> resultHandler) {
        List<Message> messages = new ArrayList<>();
        deferredMessages = messages;
        Futures.onCompletion(
                step,
                (result, failure) -> {
                    if (failure != null) {
                        failConnection(0, ServiceException.from(failure));
                        return;
                    }
                    deferredMessages = null;
                    if (!messages.isEmpty()) {
                        uploadLimiter.releaseBytes();
                    }
                    runOrFail(0, () -> {
                        resultHandler.accept(result);
                        messages.forEach(this::handleMessage);
                    });
                },
                channel.eventLoop());
    }

    private void handleFrame(Bytes content) {
        inflater.finishMessage();
        RSocketFrame frame = RSocketFrame.parse(content);
        runOrFail(frame.streamId(), () -> dispatchFrame(frame));
    }

    private void dispatchFrame(RSocketFrame frame) {
        if (frame.type() == RSocketFrame.SETUP && caller == null) {
            handleSetup(frame.parseSetup());
        } else if (frame.type() == RSocketFrame.REQUEST_STREAM && caller != null && stream == null) {
            openStream(caller, frame.streamId(), frame.parseDemand());
        } else if (frame.type() == RSocketFrame.REQUEST_N && stream != null) {
            stream.addCredit(frame.parseDemand().credit());
        } else if (frame.type() == RSocketFrame.KEEPALIVE && caller != null) {
            if (frame.hasFlag(RSocketFrame.FLAG_FOLLOWS)) {
                sendReply(createMessage(channel, new RSocketFrame(0, RSocketFrame.KEEPALIVE, 0, frame.body())));
            }
        } else if (frame.type() == RSocketFrame.CANCEL || frame.type() == RSocketFrame.ERROR) {
            sendAndClose(new CloseWebSocketFrame(WebSocketCloseStatus.NORMAL_CLOSURE));
        } else {
            throw GatewayError.INVALID_REQUEST.createException(
                    "Unexpected RSocket frame type=%d. Send SETUP and then one REQUEST_STREAM."
                            .formatted(frame.type()));
        }
    }

    private void handleSetup(RSocketFrame.Setup setup) {
        hasBsonMetadata = isBson(setup.metadataType());
        hasBsonData = isBson(setup.dataType());
        String token = parseMetadata(setup.payload().metadata()).path("token").textValue();
        authentication = connectQueue
                .awaitStart(setup.payload().metadata().length())
                .thenCompose(ignored -> context.authenticateCaller(ruleSet, token, false));
        deferMessagesUntil(authentication, authenticated -> caller = authenticated);
    }

    private void openStream(Caller authenticated, int streamId, RSocketFrame.Demand demand) {
        String route = parseMetadata(demand.payload().metadata()).path("path").asText();
        if (!route.equals(RequestPath.SYNC_STREAM)) {
            throw GatewayError.ROUTE_NOT_FOUND.createException(
                    "Expected the metadata path %s.".formatted(RequestPath.SYNC_STREAM));
        }
        requestWaitCanceller.run();
        var opened =
                new RSocketStreamConnection(channel, context, authenticated.user(), streamId, isCompressionEnabled);
        stream = opened;
        opened.addCredit(demand.credit());
        Bytes data = demand.payload().data();
        Futures.logFailure(context.parseStreamRequest(
                        authenticated, data.length(), () -> parsePayload(data, hasBsonData))
                .thenAcceptAsync(request -> opened.openSession(authenticated, request), channel.eventLoop())
                .exceptionallyAsync(
                        failure -> {
                            failConnection(streamId, ServiceException.from(failure));
                            return null;
                        },
                        channel.eventLoop()));
    }

    private JsonNode parseMetadata(Bytes metadata) {
        if (metadata.length() > HttpRequestHandler.MAX_HEADER_BYTES) {
            throw createMetadataSizeError();
        }
        return parsePayload(metadata, hasBsonMetadata);
    }

    private static ServiceException createMetadataSizeError() {
        return GatewayError.REQUEST_TOO_LARGE.createException(
                "The RSocket metadata exceeds %d bytes.".formatted(HttpRequestHandler.MAX_HEADER_BYTES));
    }

    private static boolean isBson(String mediaType) {
        return switch (mediaType) {
            case "application/bson" -> true;
            case "application/json" -> false;
            default ->
                throw GatewayError.UNSUPPORTED_MEDIA_TYPE.createException(
                        "Expected the MIME type application/json or application/bson, found %s.".formatted(mediaType));
        };
    }

    private static JsonNode parsePayload(Bytes payload, boolean isBson) {
        return isBson ? RequestParser.parseBson(payload.toArray()) : RequestParser.parseJson(payload.toArray());
    }

    private void runOrFail(int streamId, Runnable step) {
        try {
            step.run();
        } catch (ServiceException e) {
            failConnection(
                    streamId,
                    ServiceException.hasCode(e, CoreError.MALFORMED_DATA)
                            ? GatewayError.INVALID_REQUEST.createException(
                                    "The RSocket frame is truncated: " + e.getMessage())
                            : e);
        }
    }

    private void failConnection(int streamId, ServiceException failure) {
        isFailed = true;
        recordFailure(failure);
        context.connections()
                .sendRefusal(
                        channel,
                        failure,
                        arrivedAtNanos,
                        () -> sendAndClose(createMessage(channel, RSocketFrame.createError(streamId, failure))));
    }

    private void recordFailure(ServiceException failure) {
        context.recordFailure(caller == null ? null : caller.user().userId(), failure);
    }

    /** Keeps one reply in flight, so that a client which does not read cannot fill the socket's queue. */
    private void sendReply(WebSocketFrame reply) {
        if ((lastReply == null || lastReply.isDone()) && (stream == null || stream.admitReply())) {
            lastReply = channel.writeAndFlush(reply);
        } else {
            reply.release();
        }
    }

    private void sendAndClose(WebSocketFrame message) {
        Futures.ignoreResult(channel.writeAndFlush(message));
        Futures.ignoreResult(channel.close());
    }
}
