package io.sentinelsync.control.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.control.migration.MigrationPlanner.StreamHealth;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.storage.LostStream;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RuleSetsTest {
    @ParameterizedTest
    @ValueSource(strings = {"set", "pause", "rollback", "abort"})
    void refusesActionThatWouldRestartRebuildOfLostStream(String action) {
        var random = new Random(1);
        var lost = new StreamRecord(StreamId.generate(random), "default", 1, "rules", false);
        RuleSetState rebuilding = new MigrationPlanner(() -> StreamId.generate(random), state -> Optional.of(List.of()))
                .planStep(
                        new RuleSetState(TokenPolicy.ofAudience("default"), lost, null, 0),
                        stream -> new StreamHealth(false, false, false, true, OptionalLong.empty()),
                        1);
        var metadata = new FakeMetadata();
        metadata.update((metadataView, changes) -> {
                    rebuilding.writeTo(metadataView, changes);
                    changes.put(LostStream.TABLE.getKey(lost.id()), new LostStream(lost.id(), List.of(0)));
                })
                .join();
        var ruleSets = new RuleSets(
                metadata, (code, streamId, message) -> {}, name -> List.of(), new ScriptedPlanner(), "app");

        assertThatThrownBy(
                        () -> ruleSets.controlMigration("default", new MigrationCommand(action, 50.0, null), () -> 0))
                .hasMessageContaining("is being rebuilt");
        ruleSets.controlMigration("default", new MigrationCommand("resume", null, null), () -> 0);

        assertThat(RuleSetState.findIn(metadata.getView(), "default")).contains(rebuilding);
    }
}
