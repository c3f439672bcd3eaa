package io.sentinelsync.gateway.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.sentinelsync.rocksdb.RocksResources;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionRegistryTest {
    @Test
    void leavesFileDescriptorsForEveryDatabase() {
        var registry = new ConnectionRegistry(100_000, 5000);
        registry.reserveDescriptors(24);

        long acceptedCount = Stream.generate(EmbeddedChannel::new)
                .takeWhile(registry::addSocket)
                .count();

        assertThat(acceptedCount).isEqualTo(5000 - 1024 - 24 * RocksResources.MAX_OPEN_FILES_PER_DATABASE);
    }
}
