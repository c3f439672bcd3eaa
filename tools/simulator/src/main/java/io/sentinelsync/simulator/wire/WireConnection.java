package io.sentinelsync.simulator.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.sentinelsync.core.Futures;
import io.sentinelsync.simulator.query.CommandException;
import io.sentinelsync.simulator.query.FieldPath;
import io.sentinelsync.simulator.query.ServerCode;
import java.io.IOException;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.bson.BsonString;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One driver connection. Its commands execute one at a time, in order. */
public final class WireConnection extends SimpleChannelInboundHandler<ByteBuf> {
    /** Lower than MongoDB's 48 MB, so that any command fits one Raft entry. Drivers split bulk writes accordingly. */
    public static final int MAX_MESSAGE_BYTES = 30_000_000;

    private static final Logger LOG = LoggerFactory.getLogger(WireConnection.class);
    private static final BsonString SERVICE_APPLICATION_NAME = new BsonString("sentinel-sync");
    private static final FieldPath APPLICATION_NAME_PATH = FieldPath.parse("client.application.name");

    private final BiFunction<Client, Command, CompletableFuture<Reply>> handler;
    private final Channel channel;
    private final Deque<WireRequest> requests = new ArrayDeque<>();
    private Client client;

    private WireConnection(Channel channel, BiFunction<Client, Command, CompletableFuture<Reply>> handler) {
        this.channel = channel;
        this.handler = handler;
        client = new Client(false, channel.eventLoop());
    }

    /** Serves {@code channel} with {@code handler}, which must neither block nor fail. */
    public static void attachTo(Channel channel, BiFunction<Client, Command, CompletableFuture<Reply>> handler) {
        channel.pipeline()
                .addLast(
                        new LengthFieldBasedFrameDecoder(
                                ByteOrder.LITTLE_ENDIAN, MAX_MESSAGE_BYTES, 0, Integer.BYTES, -Integer.BYTES, 0, true),
                        new WireConnection(channel, handler));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
        requests.add(WireRequest.readFrom(frame));
        if (requests.size() == 1) {
            executeRequest();
        } else {
            channel.config().setAutoRead(false);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            LOG.warn("Closing the connection from {}: {}", channel.remoteAddress(), cause.toString());
        }
        Futures.ignoreResult(context.close());
    }

    private void executeRequest() {
        WireRequest request = requests.getFirst();
        Command command;
        try {
            command = request.decodeCommand();
        } catch (RuntimeException e) {
            deliverReply(
                    request,
                    Reply.createFailure(
                            e instanceof CommandException known
                                    ? known
                                    : ServerCode.FAILED_TO_PARSE.createError("Malformed message: %s", e)));
            return;
        }
        if (command.body().containsKey(APPLICATION_NAME_PATH.getRoot())) {
            client = new Client(
                    APPLICATION_NAME_PATH.findElements(command.body()).contains(SERVICE_APPLICATION_NAME),
                    channel.eventLoop());
        }
        Futures.onCompletion(
                handler.apply(client, command).thenAccept(reply -> deliverReply(request, reply)), (done, failure) -> {
                    if (failure != null) {
                        channel.pipeline().fireExceptionCaught(failure);
                    }
                });
    }

    /** Encodes on the calling thread, so that a large batch does not delay the other connections of the event loop. */
    private void deliverReply(WireRequest request, Reply reply) {
        switch (reply.delivery()) {
            case SEND ->
                Futures.ignoreResult(channel.writeAndFlush(
                        request.expectsReply() ? request.encodeReply(channel.alloc(), reply) : Unpooled.EMPTY_BUFFER,
                        channel.newPromise().addListener(written -> finishRequest())));
            case CLOSE_CONNECTION -> Futures.ignoreResult(channel.close());
            case FREEZE_CONNECTION -> {}
        }
    }

    private void finishRequest() {
        requests.removeFirst();
        if (requests.isEmpty()) {
            channel.config().setAutoRead(true);
        } else {
            channel.eventLoop().execute(this::executeRequest);
        }
    }
}
