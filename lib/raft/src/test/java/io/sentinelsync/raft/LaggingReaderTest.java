package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.sentinelsync.core.Bytes;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LaggingReaderTest {
    private static final int READER_COUNT = 6;
    private static final int ENTRIES_PER_READER = 16;
    private static final int ENTRY_BYTES = 700_000;

    @Test
    void readersAtManyPositionsLoadOnlyTheirEntries(@TempDir Path directory) throws IOException {
        try (var group = new TestGroup(directory, 1)) {
            group.getNode(0).state().purgeHold = 0;
            List<Long> indexes = new ArrayList<>();
            while (indexes.size() < READER_COUNT * ENTRIES_PER_READER) {
                indexes.add(group.commitEntries(1, ENTRY_BYTES));
            }
            ReplicatedLog log = group.getNode(0).log();
            var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
            long initialBytes = threads.getCurrentThreadAllocatedBytes();

            for (int step = 0; step < ENTRIES_PER_READER; step++) {
                for (int reader = 0; reader < READER_COUNT; reader++) {
                    int position = reader * ENTRIES_PER_READER + step;
                    Bytes entry = log.readEntry(indexes.get(position));
                    assertThat(entry.computeHash()).isEqualTo(group.acknowledgedHashes.get(position));
                }
            }

            // An entry of two fragments is read and joined, which copies it twice.
            assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes)
                    .isLessThan(3L * indexes.size() * ENTRY_BYTES);
        }
    }
}
