package io.sentinelsync.rpc;

import io.sentinelsync.core.ServiceException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** The handlers of one node. */
final class MethodRegistry {
    record Registration<Q, R>(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
        CompletableFuture<R> invokeHandler(Supplier<Q> request) {
            try {
                return handler.apply(request.get());
            } catch (RuntimeException e) {
                return CompletableFuture.failedFuture(e);
            }
        }
    }

    private final Map<RpcMethod.WireId, Registration<?, ?>> registrations = new ConcurrentHashMap<>();

    <Q, R> void register(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
        Registration<?, ?> previous = registrations.put(method.getWireId(), new Registration<>(method, handler));
        if (previous != null && !previous.method().name().equals(method.name())) {
            throw new IllegalStateException("Methods %s and %s have the same wire ID"
                    .formatted(previous.method().name(), method.name()));
        }
    }

    Registration<?, ?> getRegistration(RpcMethod.WireId wireId) {
        Registration<?, ?> registration = registrations.get(wireId);
        if (registration != null) {
            return registration;
        }
        List<RpcMethod<?, ?>> otherVersions = registrations.values().stream()
                .<RpcMethod<?, ?>>map(Registration::method)
                .filter(method -> method.getWireId().nameHash() == wireId.nameHash())
                // A starting node can have registered the requested version since the lookup above.
                .filter(method -> method.version() != wireId.version())
                .toList();
        if (otherVersions.isEmpty()) {
            throw new ServiceException(
                    RpcError.RPC_UNAVAILABLE,
                    "The peer has no handler for the method; it is starting, lacks the role or runs an earlier release.");
        }
        throw new ServiceException(
                RpcError.RPC_VERSION_UNSUPPORTED,
                "The peer serves versions=%s of method=%s, not version=%d. Remedy: upgrade the older of the two nodes."
                        .formatted(
                                otherVersions.stream()
                                        .map(RpcMethod::version)
                                        .sorted()
                                        .toList(),
                                otherVersions.get(0).name(),
                                wireId.version()));
    }
}
