package io.sentinelsync.gateway.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Futures;
import io.sentinelsync.rpc.Transports;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SocketWriterTest {
    private final EventLoopGroup loop = Transports.createEventLoops("writer", 1);
    private final Random random = new Random(1);
    private final BinaryWriter expected = new BinaryWriter();
    private Socket socket;
    private Channel channel;
    private SocketWriter writer;

    @BeforeEach
    void connectSocket() throws Exception {
        var accepted = new CompletableFuture<Channel>();
        Channel server = Transports.bindServer(loop, new Address("127.0.0.1", 0), accepted::complete);
        socket = new Socket(InetAddress.getLoopbackAddress(), ((InetSocketAddress) server.localAddress()).getPort());
        channel = accepted.get();
        channel.config().setOption(ChannelOption.SO_SNDBUF, 128 << 10);
        writer = new SocketWriter(channel);
    }

    @AfterEach
    void closeSocket() throws Exception {
        socket.close();
        loop.shutdownGracefully(0, 5, SECONDS).sync();
    }

    @Test
    void keepsOrderWhileTheSocketFillsAndDrains() throws Exception {
        for (int round = 0; round < 20; round++) {
            expected.clear();
            // The first write that the socket does not take whole is queued. Later ones must not overtake it,
            // although the client has made room for them before the loop has flushed the queue.
            var received = new BinaryWriter();
            ChannelFuture lastWrite = loop.submit(() -> {
                        while (writeRandomBytes(1 + random.nextInt(16_000)).isDone()) {}
                        received.writeRaw(Bytes.wrap(socket.getInputStream().readNBytes(expected.size() - 16_000)));
                        Futures.ignoreResult(writeRandomBytes(10));
                        Futures.ignoreResult(writeRandomBytes(100_000));
                        return writeRandomBytes(10);
                    })
                    .get();
            received.writeRaw(Bytes.wrap(socket.getInputStream().readNBytes(expected.size() - received.size())));

            assertThat(received.toBytes().computeHash())
                    .isEqualTo(expected.toBytes().computeHash());
            assertThat(lastWrite.await().isSuccess()).isTrue();
        }
    }

    @Test
    void failsWritesAfterAReset() throws Exception {
        socket.setSoLinger(true, 0);
        ChannelFuture failedWrite = loop.submit(() -> {
                    socket.close();
                    ChannelFuture write;
                    do {
                        write = writeRandomBytes(10);
                    } while (write.isSuccess());
                    return write;
                })
                .get();
        assertThat(failedWrite.await().isSuccess()).isFalse();

        channel.close().sync();
        assertThat(loop.submit(() -> writeRandomBytes(10)).get().await().isSuccess())
                .isFalse();
    }

    private ChannelFuture writeRandomBytes(int byteCount) {
        byte[] array = new byte[byteCount];
        random.nextBytes(array);
        Bytes bytes = Bytes.wrap(array);
        expected.writeRaw(bytes);
        return writer.writeBytes(List.of(bytes.slice(0, 1), bytes.slice(1, byteCount - 1)), byteCount);
    }
}
