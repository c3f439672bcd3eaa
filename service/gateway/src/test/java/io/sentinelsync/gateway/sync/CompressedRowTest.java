package io.sentinelsync.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.cluster.metadata.RowDictionary;
import io.sentinelsync.gateway.model.ModelCluster;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway whose copy of the metadata lacks the dictionary. Each client compares its rows with the source's at every checkpoint. */
class CompressedRowTest {
    private static final String CONTENT = "Inspect the meter and photograph its seal. ".repeat(50);

    private final Simulation simulation = new Simulation(1);
    private final ModelCluster cluster = simulation.cluster;

    private SimulatedClient syncClient;

    @BeforeEach
    void trainDictionaryOnRowsOfAnotherUser() {
        simulation.source.writeDocument("jobs", "plain", "ana", CONTENT);
        simulation.publishCheckpoint();
        syncClient = simulation.connectClient("ana");

        for (int index = 0; index < 100; index++) {
            simulation.source.writeDocument("jobs", "sample" + index, "ben", index + CONTENT);
        }
        simulation.publishCheckpoint();
        assertThat(listDictionaries()).hasSize(1);
    }

    @Test
    void readsDictionaryOnceAndThenServesFromMemory() {
        writeJob("first");
        int readCount = cluster.getStorageReadCount();
        writeJob("second");

        assertThat(syncClient.client.getRows()).containsOnlyKeys("jobs/plain", "jobs/first", "jobs/second");
        assertThat(cluster.getStorageReadCount()).isEqualTo(readCount);
        assertThat(simulation.connectClient("ben").client.getRows()).hasSize(100);
    }

    @Test
    void waitsAndReportsLossWhileMetadataLacksDictionary() {
        RowDictionary dictionary = listDictionaries().get(0);
        var key = RowDictionary.createKey(dictionary.streamId(), dictionary.id());
        cluster.update((metadata, changes) -> changes.remove(key));

        writeJob("first");
        assertThat(syncClient.client.getRows()).containsOnlyKeys("jobs/plain");
        assertThat(cluster.getView().list(RowDictionary.Loss.TABLE))
                .containsExactly(new RowDictionary.Loss(dictionary.streamId()));

        cluster.update((metadata, changes) -> changes.put(key, dictionary));
        simulation.publishCheckpoint();
        assertThat(syncClient.client.getRows()).containsOnlyKeys("jobs/plain", "jobs/first");
    }

    private void writeJob(String id) {
        simulation.source.writeDocument("jobs", id, "ana", id + CONTENT);
        simulation.publishCheckpoint();
    }

    private List<RowDictionary> listDictionaries() {
        return cluster.getView().list(RowDictionary.TABLE);
    }
}
