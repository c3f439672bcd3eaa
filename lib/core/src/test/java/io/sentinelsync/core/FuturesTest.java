package io.sentinelsync.core;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class FuturesTest {
    @Test
    void logsExceptionOfCallbackButNotHandledFailureOrCancellation() {
        var logger = (Logger) LoggerFactory.getLogger(Futures.class);
        var appender = new ListAppender<ILoggingEvent>();
        appender.start();
        logger.addAppender(appender);

        Futures.logFailure(failedFuture(new CancellationException("cancelled")));
        Futures.onCompletion(failedFuture(new IllegalStateException("handled")), (value, failure) -> {});
        Futures.onCompletion(failedFuture(new IllegalStateException("handled")), (value, failure) -> {
            throw new IllegalStateException("callback");
        });

        logger.detachAppender(appender);
        assertThat(appender.list)
                .map(event -> event.getThrowableProxy().getMessage())
                .containsExactly("callback");
    }

    @Test
    void collectsSuccessfulResultsUntilOneIsConclusive() {
        var pending = new CompletableFuture<Integer>();
        List<CompletableFuture<Integer>> calls =
                List.of(completedFuture(1), failedFuture(new IllegalStateException()), pending);

        CompletableFuture<List<Integer>> all = Futures.collectResults(calls.stream());
        assertThat(Futures.collectResults(calls.stream(), result -> result == 1))
                .isCompletedWithValue(List.of(1));
        assertThat(all).isNotDone();
        pending.complete(3);
        assertThat(all).isCompletedWithValue(List.of(1, 3));
        assertThat(Futures.collectResults(Stream.empty())).isCompletedWithValue(List.of());
    }
}
