package io.sentinelsync.core;

import com.google.common.util.concurrent.RateLimiter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.spi.LoggingEventBuilder;
import org.slf4j.spi.NOPLoggingEventBuilder;

/** Logs at most one line in each interval and discards the others, for failures that can repeat quickly. Thread-safe. */
public final class RateLimitedLogger {
    private final Logger logger;
    private final RateLimiter limiter;

    public RateLimitedLogger(Class<?> owner) {
        this(owner, 5);
    }

    public RateLimitedLogger(Class<?> owner, int intervalSeconds) {
        logger = LoggerFactory.getLogger(owner);
        limiter = RateLimiter.create(1.0 / intervalSeconds);
    }

    public LoggingEventBuilder atWarn() {
        return limiter.tryAcquire() ? logger.atWarn() : NOPLoggingEventBuilder.singleton();
    }

    public LoggingEventBuilder atError() {
        return limiter.tryAcquire() ? logger.atError() : NOPLoggingEventBuilder.singleton();
    }
}
