package io.sentinelsync.control.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.Liveness;
import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataPlacement;
import io.sentinelsync.cluster.metadata.MetadataRoute;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.raft.Member;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcSettings;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusCollectorTest {
    @ParameterizedTest
    @CsvSource({"0, 0, 1", "1000, 0, 2", "0, 1000, 2", "1000, 1000, 2"})
    void readsOnceMoreAfterPauseOfThisProcess(
            long recoveryNanosBefore, long recoveryNanosAfter, int expectedReadCount) {
        var readCount = new AtomicInteger();
        var liveness = new Liveness() {
            @Override
            public boolean isAlive(NodeId nodeId) {
                return true;
            }

            @Override
            public long getRecoveryNanos() {
                return readCount.get() == 0 ? recoveryNanosBefore : recoveryNanosAfter;
            }
        };

        assertThat(StatusCollector.readAfterPause(liveness, readCount::incrementAndGet))
                .isEqualTo(expectedReadCount);
    }

    @ParameterizedTest
    @CsvSource({"DIRECT, true", "RELAYED, true", "UNKNOWN, false"})
    void readsMetadataWithUnreachableMajorityOfPlacementWhileLeaderAnswers(
            MetadataRoute route, boolean expectedQuorum) {
        var metadata = new FakeMetadata();
        Metadata routedMetadata = Reflection.newProxy(
                Metadata.class,
                (proxy, method, arguments) ->
                        method.getName().equals("getRoute") ? route : method.invoke(metadata, arguments));
        try (Rpc rpc = Rpc.start(RpcSettings.forLoopback(0))) {
            List<Member> members = Stream.of("voter", "joiner-1", "joiner-2")
                    .map(name -> new Member(new NodeId(name), rpc.getAddress()))
                    .toList();
            metadata.update((view, changes) ->
                            changes.put(MetadataPlacement.KEY, new MetadataPlacement(members, List.of())))
                    .join();
            NodeId voterId = members.get(0).id();
            var collector = new StatusCollector(
                    new ClusterClient(voterId, rpc, routedMetadata, voterId::equals), null, null, Optional.empty());

            assertThat(collector.readLatestMetadata().isPresent()).isEqualTo(expectedQuorum);
        }
    }
}
