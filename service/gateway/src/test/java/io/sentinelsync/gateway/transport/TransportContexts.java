package io.sentinelsync.gateway.transport;

import com.nimbusds.jose.jwk.OctetSequenceKey;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.trace.TraceLog;
import io.sentinelsync.gateway.GatewayLimits;
import io.sentinelsync.gateway.GatewaySettings;
import io.sentinelsync.gateway.TokenSettings;
import io.sentinelsync.gateway.auth.TokenVerifier;
import io.sentinelsync.gateway.sync.SendBudget;
import io.sentinelsync.gateway.sync.SendShares;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

final class TransportContexts {
    private TransportContexts() {}

    static TransportContext createContext(ConnectionRegistry connections, Executor encodingExecutor) {
        GatewaySettings settings = GatewaySettings.createDefault(
                new Address("127.0.0.1", 0),
                null,
                "app",
                new TokenSettings(
                        List.of(new OctetSequenceKey.Builder(new byte[32])
                                .build()
                                .toJSONString()),
                        List.of(),
                        List.of(),
                        false));
        GatewayLimits limits = settings.limits();
        return new TransportContext(
                new TokenVerifier(settings, InstantSource.system(), Runnable::run, Runnable::run, Runnable::run),
                Map.of(),
                CompletableFuture::allOf,
                connections,
                new SendShares(new SendBudget(limits.maxBufferedBytes())),
                new UploadBudget(limits),
                new TransportMetrics(new SimpleMeterRegistry(), new TraceLog()),
                new RefusedUsers(),
                new UserHistory(limits.maxBufferedBytes()),
                new DeliveryTrackers(limits.maxBufferedBytes()),
                encodingExecutor,
                limits);
    }
}
