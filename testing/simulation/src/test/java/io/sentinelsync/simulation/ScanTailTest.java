package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.source.SourceError;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Re-snapshots of a collection that receives inserts with ascending keys, and whose last range is larger than its estimate. */
@ParameterizedClass(name = "seed={0}")
@MethodSource("io.sentinelsync.simulation.ScenarioTestBase#listSeeds")
class ScanTailTest extends ScenarioTestBase {
    private static final int INSERT_COUNT = ModelSource.MAX_DOCUMENT_COUNT - DOCUMENT_COUNT;

    ScanTailTest(long seed) {
        super(seed);
        source.rangeDocumentCount = 0;
        source.rangeBoundaryProbability = 0.05;
    }

    @ParameterizedTest(name = "maxSortedKeyCount={0}")
    @ValueSource(ints = {Integer.MAX_VALUE, 3})
    void readsFewDocumentsThatWereInsertedDuringScan(int maxSortedKeyCount) {
        source.maxSortedKeyCount = maxSortedKeyCount;
        simulation.chunkDelay = Duration.ofMillis(200);
        source.scannedCollections.clear();
        source.invalidateTokens();
        simulation.runUntil(() -> !source.scannedCollections.isEmpty());

        for (int id = DOCUMENT_COUNT; id < DOCUMENT_COUNT + INSERT_COUNT; id++) {
            loop.runFor(Duration.ofMillis(id < DOCUMENT_COUNT + 3 ? 1000 : 20));
            source.putDocument(ORDERS, id, FIRST_OWNER, false);
        }

        assertResnapshotsOnce(SourceError.RESUME_TOKEN_REJECTED);
        assertThat(source.scannedCollections.size()).isBetween(DOCUMENT_COUNT, DOCUMENT_COUNT + INSERT_COUNT / 10);
    }
}
