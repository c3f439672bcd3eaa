package io.sentinelsync.gateway.transport;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.Texts;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.GatewayStatistics.Refusals;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The users whose buckets could not be resolved in the last minute. Such a user fails at every node until the rules or
 * the data change. Thread-safe.
 */
public final class RefusedUsers {
    private static final int MAX_USER_COUNT = 1_000;
    private static final int MAX_TEXT_LENGTH = 500;

    private final Cache<String, String> causesByUserId = CacheBuilder.newBuilder()
            .maximumSize(MAX_USER_COUNT)
            .expireAfterWrite(Duration.ofMinutes(1))
            .build();

    /** Returns null if no user was refused. */
    public @Nullable Refusals summarizeRefusals() {
        causesByUserId.cleanUp();
        return causesByUserId.asMap().entrySet().stream()
                .findFirst()
                .map(example -> new Refusals(causesByUserId.size(), example.getKey(), example.getValue()))
                .orElse(null);
    }

    void recordFailure(String userId, ServiceException failure) {
        if (ServiceException.hasCode(failure, GatewayError.BUCKET_RESOLUTION_FAILED)) {
            causesByUserId.put(truncateText(userId), truncateText(failure.getMessage()));
        }
    }

    private static String truncateText(String text) {
        return Texts.truncateText(text, MAX_TEXT_LENGTH);
    }
}
