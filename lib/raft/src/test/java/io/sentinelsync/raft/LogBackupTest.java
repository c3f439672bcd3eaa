package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.core.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogBackupTest {
    private static final int ENTRY_BYTES = 400_000;

    @TempDir
    private Path directory;

    @Test
    void groupResumesFromBackupsThatWereWrittenDuringAppends() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.commitEntries(50, ENTRY_BYTES);
            List<Long> earlierHashes = List.copyOf(group.acknowledgedHashes);
            var isStopped = new AtomicBoolean();
            CompletableFuture<?> writer = CompletableFuture.runAsync(
                    () -> {
                        for (int count = 0; count < 200 && !isStopped.get(); count++) {
                            group.commitEntries(1, ENTRY_BYTES);
                        }
                    },
                    task -> new Thread(task).start());
            for (int round = 0; round < 10; round++) {
                for (int index = 0; index < 3; index++) {
                    Path backup = getBackupDirectory(index);
                    Directories.deleteIfExists(backup);
                    group.getNode(index).log().writeBackup(backup.resolve("raft"), backup.resolve("snapshot"));
                }
            }
            isStopped.set(true);
            writer.join();

            group.stopNodes(0, 1, 2);
            for (int index = 0; index < 3; index++) {
                Path backup = getBackupDirectory(index);
                Files.move(backup.resolve("snapshot/nested/state"), backup.resolve("state"));
                group.wipeDisk(index);
                Files.move(backup, group.getDirectory(index));
            }
            group.acknowledgedHashes.retainAll(earlierHashes);
            group.startNodes(0, 1, 2);

            group.awaitConvergence();
            for (int index = 0; index < 3; index++) {
                assertThat(group.getNode(index).state().installCount).hasValue(0);
            }
        }
    }

    @Test
    void keepsEntriesWhilePurgesAreSuspended() throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            ReplicatedLog suspendedLog = group.getNode(0).log();
            suspendedLog.suspendPurges(Duration.ofHours(1));
            // Each member purges every 5 s, so two purges of another member include one of this member's.
            for (int round = 0; round < 3; round++) {
                long firstIndex = group.getNode(1).log().getFirstIndex();
                group.commitEntries(30, ENTRY_BYTES);
                await().atMost(TestGroup.TIMEOUT)
                        .until(() -> group.getNode(1).log().getFirstIndex() > firstIndex);
            }
            assertThat(suspendedLog.getFirstIndex()).isZero();

            suspendedLog.suspendPurges(Duration.ZERO);

            await().atMost(TestGroup.TIMEOUT).until(() -> suspendedLog.getFirstIndex() > 0);
        }
    }

    private Path getBackupDirectory(int index) {
        return directory.resolve("backup-" + index);
    }
}
