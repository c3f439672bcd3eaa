package io.sentinelsync.source.mongo;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;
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
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void losesPositionWithoutRefusalOfSecondaryOnlyIfThatLags(boolean isLagging) {
        long startNanos = System.nanoTime() - HOURS.toNanos(1);
        ServerDescription primary = ServerDescription.builder(describeMember("first.invalid"))
                .type(ServerType.REPLICA_SET_PRIMARY)
                .build();
        ServerDescription secondary = describeMember("second.invalid");
        var cluster = new ClusterDescription(
                ClusterConnectionMode.MULTIPLE, ClusterType.REPLICA_SET, List.of(primary, secondary));
        var health = new ServerHealth();
        var selector = new MemberSelector(health);
        var request = new MemberSelector.Request(ReadPreference.primary(), 0, CollectionFilter.NONE, false);
        var token = new ResumeToken(Bytes.fromUtf8("expired"));
        var refusal = new SourceException(SourceError.RESUME_TOKEN_EXPIRED, "The oplog starts later.");
        List<Integer> lostAtSeconds = new ArrayList<>();

        // The secondary accepts each cursor, which delivers nothing and is reopened.
        for (int second = 0; second < 30; second++) {
            long nowNanos = startNanos + SECONDS.toNanos(second);
            health.getMemberLag().recordPosition(primary.getAddress(), 1 + second, nowNanos);
            health.getMemberLag().recordPosition(secondary.getAddress(), isLagging ? 0 : 1 + second, nowNanos);
            selector.beginCursor(request, token, nowNanos);
            ServerAddress server = selector.selectServer(cluster, nowNanos).orElseThrow();
            if (server.equals(primary.getAddress())
                    && selector.classifyError(refusal, server, cluster, nowNanos)
                            .equals(refusal)) {
                lostAtSeconds.add(second);
            }
        }

        assertThat(lostAtSeconds.stream().findFirst()).isEqualTo(isLagging ? Optional.of(10) : Optional.empty());
    }

    @Test
    @ExpectedToFail(
            value =
                    "The wait starts at the first refusal; see journal/bugs/source/bug-resynced-member-lacks-post-images.md",
            withExceptions = AssertionError.class)
    void losesPositionWithoutWaitForSecondaryThatStoppedReplicatingEarlier() {
        long startNanos = System.nanoTime() - HOURS.toNanos(1);
        ServerDescription primary = ServerDescription.builder(describeMember("first.invalid"))
                .type(ServerType.REPLICA_SET_PRIMARY)
                .build();
        ServerDescription secondary = describeMember("second.invalid");
        var cluster = new ClusterDescription(
                ClusterConnectionMode.MULTIPLE, ClusterType.REPLICA_SET, List.of(primary, secondary));
        var health = new ServerHealth();
        var selector = new MemberSelector(health);
        var request = new MemberSelector.Request(ReadPreference.primary(), 0, CollectionFilter.NONE, false);
        var token = new ResumeToken(Bytes.fromUtf8("before-sentinel-event"));
        var refusal = new SourceException(SourceError.RESUME_TOKEN_EXPIRED, "The post-image was not stored.");
        boolean isPositionLost = false;

        // The secondary is locked from second 0. From second 60, the cursor is reopened every second.
        for (int second = 0; second < 65; second++) {
            long nowNanos = startNanos + SECONDS.toNanos(second);
            health.getMemberLag().recordPosition(primary.getAddress(), 1 + second, nowNanos);
            health.getMemberLag().recordPosition(secondary.getAddress(), 0, nowNanos);
            if (second >= 60) {
                selector.beginCursor(request, token, nowNanos);
                ServerAddress server = selector.selectServer(cluster, nowNanos).orElseThrow();
                isPositionLost |= server.equals(primary.getAddress())
                        && selector.classifyError(refusal, server, cluster, nowNanos)
                                .equals(refusal);
            }
        }

        assertThat(isPositionLost).isTrue();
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
