package io.sentinelsync.gateway.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.gateway.service.IsolationDetector.Suspicion;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IsolationDetectorTest {
    @Test
    void waitsForMetadataElectionOnlyIfAnotherNodeAnswers() {
        assertThat(countTicksBeforeIsolation(Suspicion.PARTIAL, new CompletableFuture<>()))
                .isEqualTo(9);
        assertThat(countTicksBeforeIsolation(Suspicion.TOTAL, new CompletableFuture<>()))
                .isEqualTo(4);
    }

    @Test
    void staysAvailableWhileMetadataReadsSucceed() {
        assertThat(countTicksBeforeIsolation(Suspicion.TOTAL, CompletableFuture.allOf()))
                .isEqualTo(100);
    }

    private static long countTicksBeforeIsolation(Suspicion suspicion, CompletableFuture<?> read) {
        var detector = new IsolationDetector(() -> read);
        return Stream.generate(() -> detector.detectIsolation(suspicion))
                .limit(100)
                .takeWhile(isIsolated -> !isIsolated)
                .count();
    }
}
