package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.localcluster.LocalClusterSettings.ProcessOptions;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ClusterPortIT extends FaultClusterFixture {
    ClusterPortIT() {
        super(1);
    }

    @Override
    LocalClusterSettings createSettings(Path directory) throws IOException {
        return super.createSettings(directory)
                .setNodeOptions(index -> new ProcessOptions(
                        List.of("prlimit", "--nofile=2048:2048"),
                        List.of("-Xmx512m", "-XX:ActiveProcessorCount=2"),
                        Map.of()));
    }

    @Test
    void servesWithMoreIdleSocketsThanFileDescriptors() throws IOException {
        NodeId node = listNodes().get(0);
        Address address = Address.parse(
                cluster.getAdmin().getStatus().at("/nodes/0/address").asText());
        try (Closer sockets = Closer.create()) {
            for (int count = 0; count < 3000; count++) {
                sockets.register(new Socket(address.host(), address.port()));
            }

            // A deployment creates files, and the node stops if it cannot.
            cluster.getAdmin().deployRules("second", RULES);
            cluster.waitUntilServing(TIMEOUT);
            confirmEdit();
        }

        assertThat(cluster.findProcess(node)).isPresent();
        assertThat(Files.readString(cluster.getLogFile(node))).doesNotContain("Too many open files");
    }
}
