package io.sentinelsync.gateway.transport;

import static io.sentinelsync.gateway.UserInspection.truncateText;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.UserInspection.ClosedConnection;
import io.sentinelsync.gateway.UserInspection.Connection;
import io.sentinelsync.gateway.UserInspection.Refusal;
import io.sentinelsync.gateway.UserInspection.Request;
import io.sentinelsync.stream.ObservedRequest;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Each user's last closed connections and refusals. At the memory limit, the least recently used histories are evicted.
 * Refusals of unverified tokens have their own share, so that anonymous requests cannot evict the others. Thread-safe.
 */
public final class UserHistory {
    private static final int MAX_ENTRIES_PER_LIST = 5;
    private static final int ENTRY_OVERHEAD_BYTES = 400;

    private final Cache<Long, List<ClosedConnection>> connections;
    private final Cache<Long, List<Refusal>> verifiedRefusals;
    private final Cache<Long, List<Refusal>> unverifiedRefusals;

    public UserHistory(long maxBytes) {
        connections = createCache(maxBytes / 2, UserHistory::countCharacters);
        verifiedRefusals =
                createCache(maxBytes / 4, refusal -> refusal.message().length());
        unverifiedRefusals =
                createCache(maxBytes / 4, refusal -> refusal.message().length());
    }

    public List<ClosedConnection> listConnections(long userKey) {
        return requireNonNullElse(connections.getIfPresent(userKey), List.of());
    }

    public List<Refusal> listRefusals(long userKey) {
        return Stream.of(unverifiedRefusals, verifiedRefusals)
                .flatMap(cache -> Stream.ofNullable(cache.getIfPresent(userKey)))
                .flatMap(List::stream)
                .sorted(Comparator.comparing(Refusal::time))
                .toList();
    }

    /** Replaces an earlier connection that completed no checkpoint, so that retries do not evict the last checkpoint. */
    void recordConnection(String userId, Connection connection, String cause) {
        var closed = new ClosedConnection(Instant.now(), truncateText(cause), connection);
        connections
                .asMap()
                .compute(
                        ObservedRequest.computeUserKey(userId),
                        (userKey, entries) -> appendEntry(
                                entries, closed, earlier -> earlier.connection().checkpointId() == 0));
    }

    void recordRefusal(String userId, ServiceException failure, boolean isVerified) {
        String code = failure.getCode();
        Predicate<Refusal> hasSameCode = earlier -> earlier.code().equals(code);
        (isVerified ? verifiedRefusals : unverifiedRefusals)
                .asMap()
                .compute(ObservedRequest.computeUserKey(userId), (userKey, entries) -> {
                    long earlierCount = Stream.ofNullable(entries)
                            .flatMap(List::stream)
                            .filter(hasSameCode)
                            .mapToLong(Refusal::count)
                            .sum();
                    var refusal = new Refusal(
                            Instant.now(), earlierCount + 1, code, truncateText(failure.getMessage()), isVerified);
                    return appendEntry(entries, refusal, hasSameCode);
                });
    }

    private static <T> List<T> appendEntry(@Nullable List<T> entries, T entry, Predicate<T> isReplaced) {
        List<T> kept = entries == null
                ? List.of()
                : entries.stream().filter(isReplaced.negate()).toList();
        return Stream.concat(kept.stream().skip(Math.max(0, kept.size() + 1 - MAX_ENTRIES_PER_LIST)), Stream.of(entry))
                .toList();
    }

    private static <T> Cache<Long, List<T>> createCache(long maxBytes, ToIntFunction<T> characterCounter) {
        return CacheBuilder.newBuilder()
                .maximumWeight(maxBytes)
                .<Long, List<T>>weigher((userKey, entries) -> entries.stream()
                        .mapToInt(entry -> ENTRY_OVERHEAD_BYTES + Character.BYTES * characterCounter.applyAsInt(entry))
                        .sum())
                .build();
    }

    private static int countCharacters(ClosedConnection closed) {
        Request request = requireNonNull(closed.connection().request());
        return Stream.of(
                        closed.cause(),
                        closed.connection().clientId(),
                        request.tokenClaims(),
                        request.parameters(),
                        request.subscriptions(),
                        request.unknownSubscriptions())
                .mapToInt(String::length)
                .sum();
    }
}
