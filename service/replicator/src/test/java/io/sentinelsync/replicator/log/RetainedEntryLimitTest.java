package io.sentinelsync.replicator.log;

import static io.sentinelsync.replicator.log.LogRetentionTest.createReader;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.replicator.index.IndexBudget;
import io.sentinelsync.replicator.index.RocksIndex;
import io.sentinelsync.replicator.log.LogRetention.LogReader;
import io.sentinelsync.rocksdb.RocksResources;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log has 300 entries and is within its limit in bytes. The index is flushed every 100, and the heap allows 20. */
class RetainedEntryLimitTest {
    private final RocksResources resources = new RocksResources(16 << 20);
    private final StreamStateMachineTest.RecordingOwner owner = new StreamStateMachineTest.RecordingOwner();
    private StreamStateMachine stateMachine;

    @BeforeEach
    void applyEntries(@TempDir Path directory) throws IOException {
        owner.maxRetainedEntryCount = 20;
        long maxLogBytes = 600L * StreamStateMachineTest.encodeEntry(0, 1).length();
        var index = new RocksIndex(resources, directory, Runnable::run, new IndexBudget(512 << 20, () -> 16));
        stateMachine = new StreamStateMachine(index, maxLogBytes, Runnable::run, owner);
        for (long logIndex = 1; logIndex <= 300; logIndex++) {
            long predecessorHash = stateMachine.getState().head().position().hash();
            stateMachine.apply(logIndex, StreamStateMachineTest.encodeEntry(predecessorHash, logIndex));
            if (logIndex % 100 == 0) {
                stateMachine.flush();
            }
        }
    }

    @AfterEach
    void closeIndex() {
        stateMachine.close();
        resources.close();
    }

    @Test
    void dropsLiveReaderWhosePartitionsHaveOtherCopies() {
        setReaders(createReader(10, 0, 256), createReader(290, 0, 256), createReader(300, 0, 256));

        assertThat(stateMachine.flush()).isEqualTo(290);
        assertThat(stateMachine.getLowestReaderIndex()).isEqualTo(290);
        assertThat(stateMachine.exceedsRetainedEntryLimit(0)).isFalse();
    }

    @Test
    void doesNotCountEntriesSincePreviousFlush() {
        setReaders(createReader(180, 0, 256), createReader(300, 0, 256));

        assertThat(stateMachine.flush()).isEqualTo(180);
        assertThat(stateMachine.exceedsRetainedEntryLimit(0)).isFalse();
    }

    @Test
    void stallsUntilOneCopyOfEveryPartitionHasFlushed() {
        setReaders(createReader(10, 0, 1), createReader(20, 0, 1), createReader(300, 1, 256));
        assertThat(stateMachine.flush()).isEqualTo(20);
        assertThat(stateMachine.exceedsRetainedEntryLimit(0)).isTrue();

        setReaders(createReader(10, 0, 1), createReader(300, 0, 1), createReader(300, 1, 256));
        assertThat(stateMachine.exceedsRetainedEntryLimit(0)).isFalse();
    }

    @Test
    void keepsEntriesForOnlyCopyOnFailedNode() {
        setReaders(new LogReader(createReader(10, 0, 1).progress(), false, true), createReader(300, 1, 256));

        assertThat(stateMachine.flush()).isEqualTo(10);
        assertThat(stateMachine.exceedsRetainedEntryLimit(0)).isTrue();
    }

    @Test
    void doesNotCountPurgedEntriesForReaderThatHasNotReported() {
        setReaders(createReader(0, 0, 0));

        assertThat(stateMachine.exceedsRetainedEntryLimit(180)).isFalse();
        assertThat(stateMachine.exceedsRetainedEntryLimit(179)).isTrue();
    }

    private void setReaders(LogReader... readers) {
        owner.readers = () -> List.of(readers);
    }
}
