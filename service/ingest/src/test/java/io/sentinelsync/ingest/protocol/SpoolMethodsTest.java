package io.sentinelsync.ingest.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.core.ServiceException;
import io.sentinelsync.ingest.spool.SpoolError;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.RpcSettings;
import io.sentinelsync.rpc.TrafficClass;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SpoolMethodsTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final RpcMethod<Boolean, Boolean> READ =
            new RpcMethod<>("test.read", TrafficClass.CONTROL, RpcMethod.ACKNOWLEDGEMENT, RpcMethod.ACKNOWLEDGEMENT);

    @AutoClose
    private final Rpc rpc = Rpc.start(RpcSettings.forLoopback(0));

    private volatile boolean hasUnverifiedEvents;

    @Test
    void withholdsReplyOfReadThatWasWaitingWhenCheckBeganToFail() {
        var arrival = new CompletableFuture<Boolean>();
        var events = new CompletableFuture<Boolean>();
        SpoolMethods.Registry registry = rpc::register;
        registry.withReplyCheck(this::checkEventsVerified).register(READ, request -> {
            arrival.complete(true);
            return events;
        });
        CompletableFuture<Boolean> reply = rpc.call(rpc.getAddress(), READ, true, TIMEOUT);
        assertThat(arrival).succeedsWithin(TIMEOUT);

        hasUnverifiedEvents = true;
        events.complete(true);

        assertThatThrownBy(reply::join)
                .matches(failure -> ServiceException.hasCode(failure, SpoolError.SPOOL_UNAVAILABLE));
    }

    private void checkEventsVerified() {
        if (hasUnverifiedEvents) {
            throw new ServiceException(SpoolError.SPOOL_UNAVAILABLE, "The connection is not verified.");
        }
    }
}
