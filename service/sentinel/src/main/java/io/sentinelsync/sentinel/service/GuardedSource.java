package io.sentinelsync.sentinel.service;

import com.google.common.reflect.Reflection;
import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.Source;
import java.lang.reflect.InvocationTargetException;
import java.util.function.BooleanSupplier;

/**
 * The source as readers, scan workers and leaders get it. While the node is refused, every call fails, also on a cursor that
 * is already open. It is a dynamic proxy so that a new method of {@link Source} cannot omit the check.
 */
final class GuardedSource {
    private final OwnershipGuard guard;
    private final BooleanSupplier isUsable;

    GuardedSource(OwnershipGuard guard, BooleanSupplier isUsable) {
        this.guard = guard;
        this.isUsable = isUsable;
    }

    <T> T createProxy(Class<T> type, T target) {
        return Reflection.newProxy(type, (proxy, method, arguments) -> {
            switch (method.getName()) {
                case "isReachable" -> {
                    return isUsable.getAsBoolean();
                }
                case "close", "equals", "hashCode", "toString" -> {}
                default -> guard.throwIfRefused();
            }
            try {
                Object result = method.invoke(target, arguments);
                return result instanceof ChangeCursor cursor ? createProxy(ChangeCursor.class, cursor) : result;
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
    }
}
