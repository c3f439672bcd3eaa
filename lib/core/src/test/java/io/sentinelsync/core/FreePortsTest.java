package io.sentinelsync.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FreePortsTest {
    @Test
    void prefersBlocksOutsideEphemeralRange() {
        assertThat(FreePorts.listBlocks(Range.closed(16_000, 65_535)).subList(0, 90))
                .allMatch(port -> port + 64 < 16_000);
        assertThat(FreePorts.listBlocks(Range.closed(1024, 60_999)).subList(0, 60))
                .allMatch(port -> port > 60_999);
    }

    @Test
    void readsRangeFromWhichKernelAssignsPorts() throws IOException {
        try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            assertThat(socket.getLocalPort()).matches(FreePorts.readEphemeralRange());
        }
    }

    @Test
    void allocatesDistinctFreePortsAcrossBlocks() {
        List<Integer> ports =
                Stream.generate(FreePorts::allocatePort).limit(130).toList();

        assertThat(ports).doesNotHaveDuplicates().allMatch(FreePorts::isFree);
    }
}
