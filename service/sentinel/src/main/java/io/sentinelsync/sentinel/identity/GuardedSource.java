package io.sentinelsync.sentinel.identity;

import com.google.common.reflect.Reflection;
import io.sentinelsync.source.ChangeCursor;
import io.sentinelsync.source.Source;
import java.lang.reflect.InvocationTargetException;
import java.util.function.BooleanSupplier;

/**
 * The source as readers, scan workers and leaders get it. While the node is refused, every call fails, also on a cursor that
 * is already open. While its connection is not verified, all but the reader's calls fail.
 * It is a dynamic proxy so that a new method of {@link Source} cannot omit the check.
 */
public final class GuardedSource {
    private final OwnershipGuard guard;
    private final BooleanSupplier isUsable;

    public GuardedSource(OwnershipGuard guard, BooleanSupplier isUsable) {
        this.guard = guard;
        this.isUsable = isUsable;
    }

    public Source createProxy(Source source) {
        return createProxy(Source.class, source, guard::checkAccess);
    }

    private <T> T createProxy(Class<T> type, T target, Runnable defaultCheck) {
        return Reflection.newProxy(type, (proxy, method, arguments) -> {
            if (method.getName().equals("isReachable")) {
                return isUsable.getAsBoolean();
            }
            Runnable check = selectCheck(method.getName(), defaultCheck);
            check.run();
            try {
                Object result = method.invoke(target, arguments);
                if (result instanceof ChangeCursor cursor) {
                    return createProxy(ChangeCursor.class, cursor, check);
                }
                // The driver can have reconnected during the call.
                check.run();
                return result;
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
    }

    private Runnable selectCheck(String methodName, Runnable defaultCheck) {
        return switch (methodName) {
            case "close", "getConnectionGeneration", "isSharded", "equals", "hashCode", "toString" -> () -> {};
            // These use no connection, and their caller must not block on a verification.
            case "setReadAhead", "hasRequestedEvents" -> () -> {};
            // These return no data, and checkSource must be able to report why no marker can be written.
            case "hasAdvanced", "listMembers", "getClockOffset", "checkSource" -> guard::throwIfRefused;
            case "readSentinel", "openSharedCursor", "writeMarker", "hasMarker", "deleteMarker" ->
                guard::checkReaderAccess;
            default -> defaultCheck;
        };
    }
}
