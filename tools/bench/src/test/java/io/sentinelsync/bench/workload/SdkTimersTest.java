package io.sentinelsync.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.bench.workload.Workload.Client;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SdkTimersTest {
    @TempDir
    private Path directory;

    @Test
    void givesFailureWorkloadsOnlyTimersOfAnSdk() {
        assertThat(readClient(Path.of("../../workloads/peak-node-failures.yaml")))
                .isEqualTo(new Client(30_000, 100, 200, 200, 0.001, false, false, true));
        assertThat(readClient(Path.of("../../workloads/peak-rolling-restart.yaml")))
                .isEqualTo(new Client(30_000, 100, 5000, 5000, 0.001, false, false, true));
    }

    @Test
    void keepsCustomTimersAndDirectConnectionsByDefault() throws IOException {
        assertThat(parseClient("{request_timeout_ms: 1000, backoff_max_ms: 500}"))
                .isEqualTo(new Client(1000, 100, 500, 0, 0, false, true, false));
    }

    @Test
    void refusesCustomTimerBesideSdkRetryDelay() {
        assertThatThrownBy(() -> parseClient("{sdk_retry_delay_ms: 200, request_timeout_ms: 1000}"))
                .hasMessageContaining("request_timeout_ms: no SDK has this timer");
    }

    private Client parseClient(String section) throws IOException {
        String text = Files.readString(Path.of("../../workloads/steady.yaml"))
                .replaceFirst("client: .*", "client: " + section);
        return readClient(Files.writeString(directory.resolve("workload.yaml"), text));
    }

    private static Client readClient(Path file) {
        return WorkloadFile.readFile(file, Overrides.NONE).parseWorkload().client();
    }
}
