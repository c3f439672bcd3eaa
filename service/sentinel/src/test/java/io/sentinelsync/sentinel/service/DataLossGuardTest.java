package io.sentinelsync.sentinel.service;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.sentinel.SourceAddress;
import io.sentinelsync.sentinel.SourceRecord;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class DataLossGuardTest {
    private static final StreamId STREAM_ID = new StreamId(7);

    private boolean isSourceEmpty;
    private List<String> existingCollections = List.of("notes", "orders");

    @Test
    void holdsStreamThatLosesOneCollectionAfterRepair() {
        DataLossGuard guard = prepareRepair(FeatureLevel.LEVEL_4);
        existingCollections = List.of("orders");

        assertThatThrownBy(() -> guard.checkStream(STREAM_ID)).hasMessageContaining("collections=[notes]");
    }

    @Test
    void ignoresCollectionThatIsDroppedAfterSecondCheck() {
        DataLossGuard guard = prepareRepair(FeatureLevel.LEVEL_4);
        guard.checkStream(STREAM_ID);
        existingCollections = List.of("orders");

        assertThatCode(() -> guard.checkStream(STREAM_ID)).doesNotThrowAnyException();
    }

    @Test
    void holdsStreamWhoseDocumentsDisappearAfterRepair() {
        DataLossGuard guard = prepareRepair(FeatureLevel.LEVEL_4);
        isSourceEmpty = true;

        assertThatThrownBy(() -> guard.checkStream(STREAM_ID)).hasMessageContaining("have disappeared");
    }

    /** A leader of level 3 lifts the fence without the check, so the counts would apply to an unrelated later fence. */
    @Test
    void storesNoCountsWhileLeaderCanRunEarlierRelease() {
        DataLossGuard guard = prepareRepair(FeatureLevel.LEVEL_3);
        isSourceEmpty = true;

        assertThatCode(() -> guard.checkStream(STREAM_ID)).doesNotThrowAnyException();
    }

    private DataLossGuard prepareRepair(FeatureLevel level) {
        var metadata = new FakeMetadata(level);
        var check = new DataLossCheck() {
            @Override
            public Map<StreamId, Long> countReplicatedDocuments() {
                return Map.of(STREAM_ID, 100L);
            }

            @Override
            public List<String> listCollections(StreamId streamId) {
                return existingCollections;
            }

            @Override
            public List<String> listMissingCollections(List<String> collections) {
                return collections.stream()
                        .filter(name -> !existingCollections.contains(name))
                        .toList();
            }

            @Override
            public Optional<String> findDataLoss(Map<StreamId, Long> documentCounts) {
                return isSourceEmpty ? Optional.of("The collections are empty.") : Optional.empty();
            }
        };
        var guard = new DataLossGuard(
                metadata, (code, streamId, message) -> {}, new SourceAddress(List.of("source"), "app"), check);
        guard.prepareRepair(SourceRecord.readFrom(metadata.getView()));
        return guard;
    }
}
