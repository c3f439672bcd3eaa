package io.sentinelsync.gateway.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.ReferenceCountUtil;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Futures;
import io.sentinelsync.rpc.Transports;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LoopAffinityTest {
    private final EventLoopGroup acceptingGroup = Transports.createEventLoops("accepting", 1);
    private final EventLoopGroup actorGroup = Transports.createEventLoops("actor", 1);
    private final EventLoop actorLoop = actorGroup.next();
    private final AtomicInteger streamCount = new AtomicInteger();
    private final LoopAffinity affinity = new LoopAffinity(streamCount::get);

    // Each completes with whether its event occurred on the actor's loop.
    private final CompletableFuture<Boolean> continuation = new CompletableFuture<>();
    private final CompletableFuture<Boolean> read = new CompletableFuture<>();
    private final CompletableFuture<Boolean> handlerRemoval = new CompletableFuture<>();

    private Socket socket;
    private Channel channel;

    @BeforeEach
    void connectSocket() throws Exception {
        affinity.addRuleSet("field", actorLoop);
        var accepted = new CompletableFuture<Channel>();
        Channel server = Transports.bindServer(acceptingGroup, new Address("127.0.0.1", 0), child -> {
            child.pipeline().addLast(new EventRecorder());
            accepted.complete(child);
        });
        socket = new Socket(InetAddress.getLoopbackAddress(), ((InetSocketAddress) server.localAddress()).getPort());
        channel = accepted.get();
    }

    @AfterEach
    void closeSocket() throws Exception {
        socket.close();
        acceptingGroup.shutdownGracefully(0, 5, SECONDS).sync();
        actorGroup.shutdownGracefully(0, 5, SECONDS).sync();
    }

    @Test
    void readsWritesAndDetectsClosureOnTheActorsLoop() throws Exception {
        channel.eventLoop().execute(this::moveChannel);
        assertThat(continuation.get()).isTrue();

        socket.getOutputStream().write(1);
        assertThat(read.get()).isTrue();

        // The write exceeds the socket's buffers, so it also needs the new loop's notifications of writability.
        byte[] bytes = new byte[16 << 20];
        Futures.ignoreResult(channel.writeAndFlush(Unpooled.wrappedBuffer(bytes)));
        assertThat(socket.getInputStream().readNBytes(bytes.length).length).isEqualTo(bytes.length);

        socket.close();
        assertThat(handlerRemoval.get()).isTrue();
    }

    @Test
    void keepsTheAcceptingLoopAtTheStreamLimit() throws Exception {
        streamCount.set(LoopAffinity.MAX_STREAM_COUNT);
        channel.eventLoop().execute(this::moveChannel);

        assertThat(continuation.get()).isFalse();
    }

    @Test
    void releasesAChannelThatClosesDuringTheMove() throws Exception {
        channel.eventLoop().execute(() -> {
            moveChannel();
            Futures.ignoreResult(channel.close());
        });

        assertThat(handlerRemoval.get()).isFalse();
        acceptingGroup.shutdownGracefully(0, 5, SECONDS).sync();
        actorGroup.shutdownGracefully(0, 5, SECONDS).sync();
        assertThat(continuation).isNotDone();
    }

    private void moveChannel() {
        affinity.moveChannel(channel, "field", () -> continuation.complete(actorLoop.inEventLoop()));
    }

    private final class EventRecorder extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext handlerContext, Object message) {
            ReferenceCountUtil.release(message);
            read.complete(actorLoop.inEventLoop());
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext handlerContext) {
            handlerRemoval.complete(actorLoop.inEventLoop());
        }
    }
}
