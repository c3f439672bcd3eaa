package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A follower answers a heartbeat without waiting for Ratis's thread, which must not turn a refusal into a success. */
class HeartbeatReplyTest {
    private final FaultyNetwork network = new FaultyNetwork(0);

    @TempDir
    Path directory;

    @Test
    void refusesEarlierTermAndMissingEntry() throws IOException {
        try (var group = new TestGroup(directory, 3, network, (index, entry) -> {})) {
            group.awaitConvergence();

            // An election between the capture and the replay makes every result NOT_LEADER, so both are repeated.
            await().atMost(TestGroup.TIMEOUT).ignoreExceptions().untilAsserted(() -> {
                RaftProtocol.AppendRequest heartbeat = captureHeartbeat();
                long term = heartbeat.body().getLeaderTerm();
                AppendResult earlierTermResult =
                        replayHeartbeat(group, heartbeat, body -> body.setLeaderTerm(term - 1));
                AppendResult missingEntryResult = replayHeartbeat(
                        group,
                        heartbeat,
                        body -> body.setPreviousLog(
                                new EntryId(term, 1000).toTermIndex().toProto()));

                assertThat(earlierTermResult).isEqualTo(AppendResult.NOT_LEADER);
                assertThat(missingEntryResult).isEqualTo(AppendResult.INCONSISTENCY);
                assertThat(replayHeartbeat(group, heartbeat, body -> body)).isEqualTo(AppendResult.SUCCESS);
            });
        }
    }

    private RaftProtocol.AppendRequest captureHeartbeat() {
        var heartbeat = new CompletableFuture<RaftProtocol.AppendRequest>();
        network.dropsRequestSilently = request -> {
            if (request instanceof RaftProtocol.AppendRequest append && !append.durable()) {
                heartbeat.complete(append);
            }
            return false;
        };
        return heartbeat.join();
    }

    private static AppendResult replayHeartbeat(
            TestGroup group,
            RaftProtocol.AppendRequest heartbeat,
            UnaryOperator<AppendEntriesRequestProto.Builder> change) {
        int receiverIndex =
                Integer.parseInt(heartbeat.header().receiver().value().substring(1));
        return ((RatisLog) group.getNode(receiverIndex).log())
                .getDispatcher()
                .handleAppend(new RaftProtocol.AppendRequest(
                        heartbeat.header(),
                        false,
                        heartbeat.unverified(),
                        heartbeat.replicatedIndex(),
                        change.apply(heartbeat.body().toBuilder()).build()))
                .join()
                .body()
                .getResult();
    }
}
