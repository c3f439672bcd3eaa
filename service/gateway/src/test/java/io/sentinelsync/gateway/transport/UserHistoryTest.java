package io.sentinelsync.gateway.transport;

import static io.sentinelsync.stream.ObservedRequest.computeUserKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.UserInspection.Connection;
import io.sentinelsync.gateway.UserInspection.Request;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class UserHistoryTest {
    private static final int MAX_BYTES = 1 << 20;

    private final UserHistory history = new UserHistory(MAX_BYTES);

    @Test
    void evictsOnlyUnverifiedRefusalsForAnonymousRequests() {
        ServiceException failure = GatewayError.TOKEN_INVALID.createException("x".repeat(100_000));
        history.recordRefusal("ana", failure, true);

        IntStream.range(0, 10_000).forEach(index -> history.recordRefusal("user" + index, failure, false));

        assertThat(history.listRefusals(computeUserKey("ana"))).hasSize(1);
        assertThat(IntStream.range(0, 10_000)
                        .mapToObj(index -> history.listRefusals(computeUserKey("user" + index)))
                        .flatMap(List::stream)
                        .mapToInt(refusal -> refusal.message().length())
                        .sum())
                .isBetween(1, MAX_BYTES / 4);
    }

    @Test
    void keepsLastCheckpointsDuringRetries() {
        var request = new Request("{}", "{}", "", "");
        LongStream.concat(
                        LongStream.rangeClosed(1, 9),
                        LongStream.generate(() -> 0).limit(20))
                .mapToObj(id -> new Connection("default", null, "c", "HTTP", "current", id, 0, id, List.of(), request))
                .forEach(connection -> history.recordConnection("ana", connection, "closed"));

        assertThat(history.listConnections(computeUserKey("ana")))
                .extracting(closed -> closed.connection().checkpointId())
                .containsExactly(6L, 7L, 8L, 9L, 0L);
    }
}
