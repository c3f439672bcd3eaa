package io.sentinelsync.ingest.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.ingest.protocol.SharedReadMethods.Poll;
import io.sentinelsync.ingest.protocol.SharedReadMethods.ReadResult;
import io.sentinelsync.ingest.protocol.SpoolMethods.ReadRequest;
import io.sentinelsync.rpc.RpcError;
import io.sentinelsync.sentinel.SentinelId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SharedReadChannelTest {
    private record Call(Poll poll, CompletableFuture<List<ReadResult>> results) {}

    private final List<Call> calls = new ArrayList<>();
    private long nowNanos;
    private long lastId;
    private boolean hasFeatureLevel7 = true;

    private final SharedReadChannel channel = new SharedReadChannel(
            new NodeId("spool"),
            Reflection.newProxy(IngestEnvironment.class, (proxy, method, arguments) -> switch (method.getName()) {
                case "getNanos" -> nowNanos;
                case "hasFeatureLevel7" -> hasFeatureLevel7;
                case "createReadId" -> ++lastId;
                case "callNode" -> recordCall((Poll) arguments[2]);
                default -> throw new AssertionError(method);
            }));

    @Test
    void failsReadThatSpoolNeverAnswersWhilePollsSucceed() {
        CompletableFuture<ReadResult> read = sendRead();
        calls.get(0).results().complete(List.of());
        assertThat(read).isNotDone();

        nowNanos += SpoolMethods.TIMEOUT.toNanos();
        calls.get(1).results().complete(List.of());

        assertThat(read).isCompletedWithValueMatching(result -> result.reply() == null);
    }

    @Test
    void failsAllReadsAndStartsAnotherChannelWhenConnectionCloses() {
        List<CompletableFuture<ReadResult>> reads = List.of(sendRead(), sendRead());

        calls.get(0)
                .results()
                .completeExceptionally(new ServiceException(RpcError.RPC_UNAVAILABLE, "The connection was closed."));
        CompletableFuture<ReadResult> later = sendRead();
        calls.get(1)
                .results()
                .completeExceptionally(new ServiceException(RpcError.RPC_UNAVAILABLE, "The connection was closed."));

        assertThat(reads).allMatch(CompletableFuture::isDone);
        assertThat(later).isNotDone();
        assertThat(calls.get(calls.size() - 1).poll().channelId())
                .isNotEqualTo(calls.get(0).poll().channelId());
    }

    @Test
    void keepsOnePollInFlightForEachReadOfWindowFromLevel7() {
        hasFeatureLevel7 = false;
        sendRead();
        assertThat(calls).hasSize(2);

        hasFeatureLevel7 = true;
        calls.get(0).results().complete(List.of());

        assertThat(calls).filteredOn(call -> !call.results().isDone()).hasSize(SpoolCursor.WINDOW_SIZE);
    }

    private CompletableFuture<ReadResult> sendRead() {
        CompletableFuture<ReadResult> result = channel.addRead(new ReadRequest(
                new StreamId(10), new SentinelId(1, 1, 1), null, 1, ++lastId, 0, new ShardId(10), true));
        channel.sendPolls();
        return result;
    }

    private CompletableFuture<List<ReadResult>> recordCall(Poll poll) {
        var call = new Call(poll, new CompletableFuture<>());
        calls.add(call);
        return call.results();
    }
}
