package io.sentinelsync.cluster.rpc;

import io.sentinelsync.core.ServiceException;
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

    private final Map<Integer, Registration<?, ?>> registrations = new ConcurrentHashMap<>();

    <Q, R> void register(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
        Registration<?, ?> previous = registrations.put(method.getWireId(), new Registration<>(method, handler));
        if (previous != null && !previous.method().name().equals(method.name())) {
            throw new IllegalStateException("Methods %s and %s have the same wire ID"
                    .formatted(previous.method().name(), method.name()));
        }
    }

    Registration<?, ?> getRegistration(int wireId) {
        Registration<?, ?> registration = registrations.get(wireId);
        if (registration == null) {
            throw new ServiceException(
                    RpcError.RPC_UNAVAILABLE,
                    "The peer has no handler for methodId=%d; it is starting or lacks the role.".formatted(wireId));
        }
        return registration;
    }
}
