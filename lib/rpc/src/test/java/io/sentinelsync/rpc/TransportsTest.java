package io.sentinelsync.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class TransportsTest {
    @Test
    void selectsCongestionControlWithoutPacingWhateverTheSystemDefault() {
        assumeTrue(Epoll.isAvailable());
        var channel = new EpollSocketChannel();
        try {
            Transports.disablePacing(channel);

            ByteBuffer name = channel.config().getOption(Transports.CONGESTION_CONTROL);
            assertThat(UTF_8.decode(name.clear()).toString().trim()).isIn("cubic", "reno");
        } finally {
            channel.unsafe().closeForcibly();
        }
    }
}
