package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A staged scan reads two documents with one {@code _id} in the collection that the staged rules add. */
class StagedDuplicateIdTest {
    private static final String ORDERS = "orders";
    private static final String LOGS = "logs";
    private static final int FIRST_OWNER = 1;
    private static final int SECOND_OWNER = 2;

    private final Simulation simulation = new Simulation(1, Defect.NONE);

    @AfterEach
    void cancelCoroutines() {
        simulation.loop.coroutines.cancelCoroutines();
    }

    @Test
    void continuesStagingOnceDuplicateIsDeleted() {
        simulation.startSpools();
        simulation.source.putDocument(ORDERS, 0, FIRST_OWNER, false);
        simulation.source.putDocument(LOGS, 0, SECOND_OWNER, false);
        CollectionFilter served = CollectionFilter.of(List.of(ORDERS), List.of());
        ModelStream stream = simulation.addStream(FIRST_OWNER | SECOND_OWNER, served);
        stream.changeRulesAndNames(served, Map.of(ORDERS, FIRST_OWNER));
        simulation.awaitConvergence();
        simulation.source.beforeChunkRead = () -> {
            throw new SourceException(SourceError.DUPLICATE_DOCUMENT_ID, "logs has two documents with _id=0.");
        };

        stream.stageRules(
                CollectionFilter.of(List.of(ORDERS, LOGS), List.of()),
                Map.of(ORDERS, FIRST_OWNER, LOGS, SECOND_OWNER),
                0);
        long nonce = stream.requestCheckpoint();
        simulation.loop.runFor(Duration.ofSeconds(15));

        assertThat(stream.checker.isAnswered(nonce)).isTrue();
        assertThat(stream.isStagingComplete()).isFalse();
        assertThat(stream.findStagingState().orElseThrow().hasFailed()).isFalse();

        simulation.source.beforeChunkRead = () -> {};
        simulation.runUntil(stream::isStagingComplete);
        stream.switchToStagedRules();
        simulation.awaitConvergence();

        assertThat(stream.getProgress().resnapshotCount()).isZero();
    }
}
