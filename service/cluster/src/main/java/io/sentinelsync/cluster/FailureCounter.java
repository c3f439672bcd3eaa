package io.sentinelsync.cluster;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.RateLimitedLogger;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.Texts;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** Counts the failures of one operation by error code, and logs a sample of each code. Thread-safe. */
public final class FailureCounter {
    private static final int LOG_INTERVAL_SECONDS = 10;
    private static final int MAX_MESSAGE_LENGTH = 1000;

    private record Series(Counter counter, RateLimitedLogger logger) {}

    private final Map<String, Series> seriesByCode = new ConcurrentHashMap<>();
    private final Map<String, String> samplesByCode = new ConcurrentHashMap<>();
    private final MeterRegistry registry;
    private final String meterName;
    private final String description;

    /** {@code description} is the help text of the meter and the start of each log line, such as "A read failed". */
    public FailureCounter(MeterRegistry registry, String meterName, String description) {
        this.registry = registry;
        this.meterName = meterName;
        this.description = description;
    }

    public void recordFailure(Throwable cause) {
        ServiceException failure = ServiceException.from(cause);
        Series series = seriesByCode.computeIfAbsent(failure.getCode(), this::createSeries);
        series.counter().increment();
        String message = Texts.truncateText(failure.getMessage(), MAX_MESSAGE_LENGTH);
        samplesByCode.put(failure.getCode(), message);
        // The message can contain a client's text, so it is logged as a JSON string.
        series.logger()
                .atWarn()
                .setCause(ServiceException.hasCode(failure, CoreError.INTERNAL_ERROR) ? failure : null)
                .addArgument(failure.getCode())
                .addArgument(description)
                .addArgument(() -> (long) series.counter().count())
                .addArgument(() -> Json.encode(message).toUtf8())
                .log("{}: {} (totalCount={} with this code): {}");
    }

    /** Returns the last message of each code. */
    public Map<String, String> getSampleMessages() {
        return new TreeMap<>(samplesByCode);
    }

    private Series createSeries(String code) {
        return new Series(
                Counter.builder(meterName)
                        .description(description)
                        .tag("code", code)
                        .register(registry),
                new RateLimitedLogger(FailureCounter.class, LOG_INTERVAL_SECONDS));
    }
}
