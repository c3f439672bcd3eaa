package io.sentinelsync.source.mongo;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.mongodb.ReadPreference;
import com.mongodb.ServerAddress;
import com.mongodb.connection.ClusterConnectionMode;
import com.mongodb.connection.ClusterDescription;
import com.mongodb.connection.ClusterType;
import com.mongodb.connection.ServerConnectionState;
import com.mongodb.connection.ServerDescription;
import com.mongodb.connection.ServerType;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.SourceError;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemberSelectorTest {
    private static final ClusterDescription CLUSTER = new ClusterDescription(
            ClusterConnectionMode.MULTIPLE,
            ClusterType.REPLICA_SET,
            List.of(describeMember("first.invalid"), describeMember("second.invalid")));

    @Test
    void returnsToFailedMemberOnlyAfterNewSentinelEvent() {
        // No member counts as silent before the start of the ServerHealth.
        long startNanos = System.nanoTime() - HOURS.toNanos(1);
        var selector = new MemberSelector(new ServerHealth());
        ServerAddress failed = openCursor(selector, startNanos);
        ServerAddress current = openCursor(selector, startNanos);
        assertThat(current).isNotEqualTo(failed);
        Runnable checkServer =
                () -> selector.checkServer(current, CLUSTER, startNanos + 2 * MemberSelector.FAILURE_MEMORY_NANOS);

        assertThatNoException().isThrownBy(checkServer::run);
        selector.recordProgress();
        MongoSourceFixture.assertFailsWith(SourceError.SOURCE_TIMEOUT, "preferred member=" + failed, checkServer);
    }

    private static ServerAddress openCursor(MemberSelector selector, long nowNanos) {
        selector.beginCursor(
                new MemberSelector.Request(ReadPreference.nearest(), 0, CollectionFilter.NONE, false), null, nowNanos);
        return selector.selectServer(CLUSTER, nowNanos).orElseThrow();
    }

    private static ServerDescription describeMember(String host) {
        return ServerDescription.builder()
                .address(new ServerAddress(host))
                .type(ServerType.REPLICA_SET_SECONDARY)
                .state(ServerConnectionState.CONNECTED)
                .ok(true)
                .build();
    }
}
