package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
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

    @Test
    void sendsNoSnapshotOfAStateThatFailsItsVerification() throws IOException {
        try (var group = new TestGroup(directory, 3, new FaultyNetwork(0), (index, entry) -> {})) {
            group.commitEntries(12, 1_000_000);
            await().atMost(TestGroup.TIMEOUT)
                    .until(() -> group.getNode(0).log().getFirstIndex() > 1
                            && group.getNode(1).log().getFirstIndex() > 1);
            group.stopNodes(2);
            group.wipeDisk(2);
            var failureCount = new AtomicInteger();
            List<ListStateMachine> senders =
                    List.of(group.getNode(0).state(), group.getNode(1).state());
            senders.forEach(state -> state.verifier = () -> {
                failureCount.incrementAndGet();
                throw new IllegalStateException("A block has a checksum mismatch.");
            });

            group.startNodes(2);

            AtomicInteger installCount = group.getNode(2).state().installCount;
            await().atMost(TestGroup.TIMEOUT).until(() -> failureCount.get() > 1 || installCount.get() > 0);
            assertThat(installCount).hasValue(0);
            senders.forEach(state -> state.verifier = () -> {});
            group.awaitConvergence();
        }
    }

    @Test
    void resentInstallRequestWaitsForRunningInstallation() throws IOException {
        var network = new FaultyNetwork(0);
        try (var group = new TestGroup(directory, 1, network, (index, entry) -> {})) {
            group.commitEntries(12, 1_000_000);
            await().atMost(TestGroup.TIMEOUT).until(() -> group.getNode(0).log().getFirstIndex() > 1);
            var installRequest = new CompletableFuture<RaftProtocol.InstallRequest>();
            network.dropsRequestSilently = request -> {
                if (request instanceof RaftProtocol.InstallRequest install) {
                    installRequest.complete(install);
                }
                return false;
            };
            group.startNodes(1);
            RatisLog joiner = (RatisLog) group.getNode(1).log();
            var resentReply = new CompletableFuture<CompletableFuture<Boolean>>();
            group.getNode(1).state().beforeInstall = () -> resentReply.complete(
                    installRequest.thenCompose(request -> joiner.getDispatcher().handleInstall(request)));

            group.callLeader(log -> log.setMembers(group.getMembers(0, 1)));

            assertThat(resentReply.thenCompose(Function.identity())).succeedsWithin(TestGroup.TIMEOUT);
            assertThat(group.getNode(1).state().installCount).hasValue(1);
        }
    }
}
