package io.sentinelsync.rpc;

import io.sentinelsync.core.Address;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Codec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;

/** Starts endpoints on loopback addresses that answer with their name, and closes them after each test. */
abstract class RpcFixture {
    static final Duration TIMEOUT = Duration.ofSeconds(30);
    static final RpcMethod<Bytes, Bytes> GET_NAME =
            new RpcMethod<>("test.getName", TrafficClass.CONTROL, Codec.BYTES, Codec.BYTES);

    private final List<AutoCloseable> resources = new ArrayList<>();

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    <T extends AutoCloseable> T addResource(T resource) {
        resources.add(resource);
        return resource;
    }

    Rpc startEndpoint(String name) {
        return serveName(name, Rpc.start(RpcSettings.forLoopback(0)));
    }

    Rpc serveName(String name, Rpc rpc) {
        rpc.register(GET_NAME, request -> CompletableFuture.completedFuture(Bytes.fromUtf8(name)));
        return addResource(rpc);
    }

    static String getName(Rpc caller, Address peer) {
        return caller.call(peer, GET_NAME, Bytes.EMPTY, TIMEOUT).join().toUtf8();
    }
}
