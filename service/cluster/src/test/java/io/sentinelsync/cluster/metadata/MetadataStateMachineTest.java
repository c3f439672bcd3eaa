package io.sentinelsync.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetadataStateMachineTest {
    private static final MetadataKey<String> KEY = new MetadataKey<>("key", String.class);

    @TempDir
    Path directory;

    @Test
    void updateConflictsWithUpdatesButNotWithHistoryRecords() throws IOException {
        MetadataStateMachine state = openState("state");
        state.apply(1, new MetadataLogCommand.Append(11, "events", 10, List.of(Json.encode("event"))).encodeCommand());
        assertThat(state.apply(2, encodeUpdate(12, 0, "first"))).isEqualTo(MetadataStateMachine.ACCEPTED);
        assertThat(state.apply(3, encodeUpdate(13, 1, "stale"))).isNotEqualTo(MetadataStateMachine.ACCEPTED);
        assertThat(state.getImage().view().get(KEY)).contains("first");
    }

    @Test
    void acknowledgesResentUpdateAfterSnapshotWithoutApplyingIt() throws IOException {
        MetadataStateMachine leader = openState("leader");
        leader.apply(1, encodeUpdate(11, 0, "first"));
        leader.apply(2, encodeUpdate(12, 1, "second"));
        leader.writeRaftSnapshot(directory.resolve("snapshot"));
        MetadataStateMachine follower = openState("follower");
        follower.installRaftSnapshot(directory.resolve("snapshot"));
        assertThat(follower.apply(3, encodeUpdate(11, 0, "first"))).isEqualTo(MetadataStateMachine.ACCEPTED);
        assertThat(follower.getImage().view().get(KEY)).contains("second");
    }

    @Test
    void treatsDamagedFileAsEmpty() throws IOException {
        MetadataStateMachine state = openState("state");
        state.apply(1, encodeUpdate(11, 0, "first"));
        state.flush();
        assertThat(openState("state").getDurableIndex()).isEqualTo(1);
        byte[] content = Files.readAllBytes(directory.resolve("state"));
        content[content.length / 2]++;
        Files.write(directory.resolve("state"), content);
        assertThat(openState("state").getDurableIndex()).isZero();
    }

    private MetadataStateMachine openState(String fileName) throws IOException {
        return new MetadataStateMachine(directory.resolve(fileName), () -> {});
    }

    private static Bytes encodeUpdate(long id, long baseVersion, String value) {
        var changes = new MetadataChanges();
        changes.put(KEY, value);
        return new MetadataLogCommand.Update(id, baseVersion, changes).encodeCommand();
    }
}
