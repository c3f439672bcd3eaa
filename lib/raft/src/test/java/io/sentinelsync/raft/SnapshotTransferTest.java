package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Execution(ExecutionMode.CONCURRENT)
class SnapshotTransferTest {
    @TempDir
    Path directory;

    @ParameterizedTest(name = "{0}, dropsReply={1}")
    @CsvSource({"InstallRequest, false", "InstallRequest, true", "SnapshotChunk, true"})
    void wipedMemberCatchesUpAfterSilentMessageLoss(String requestType, boolean dropsReply) throws IOException {
        var network = new FaultyNetwork(0);
        try (var group = new TestGroup(directory, 3, network, (index, entry) -> {})) {
            group.commitEntries(12, 1_000_000);
            await().atMost(TestGroup.TIMEOUT)
                    .until(() -> group.getNode(0).log().getFirstIndex() > 1
                            && group.getNode(1).log().getFirstIndex() > 1);
            group.stopNodes(2);
            group.wipeDisk(2);
            var hasDropped = new AtomicBoolean();
            Predicate<Object> dropsFirst =
                    request -> request.getClass().getSimpleName().equals(requestType) && !hasDropped.getAndSet(true);
            if (dropsReply) {
                network.dropsReplySilently = dropsFirst;
            } else {
                network.dropsRequestSilently = dropsFirst;
            }

            group.startNodes(2);

            await().atMost(TestGroup.TIMEOUT)
                    .until(() -> group.getNode(2).state().installCount.get() > 0);
            group.awaitConvergence();
            assertThat(hasDropped).isTrue();
        }
    }
}
