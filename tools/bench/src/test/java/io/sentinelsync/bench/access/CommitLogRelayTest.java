package io.sentinelsync.bench.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.bench.check.Commit;
import io.sentinelsync.bench.check.CommitLog;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.FreePorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitLogRelayTest {
    private static final List<String> COLLECTIONS = List.of("orders", "shifts");

    /** A source that can fail after passing some of its commits. */
    private static final class FakeCommitLog implements CommitLog {
        final Queue<Commit> unreadCommits = new ConcurrentLinkedQueue<>();
        volatile long failAfterIndex;
        volatile boolean isNeverCurrent;

        @Override
        public void readNewCommits(Consumer<Commit> consumer) {
            for (Commit commit = unreadCommits.poll(); commit != null; commit = unreadCommits.poll()) {
                consumer.accept(commit);
                if (commit.index() == failAfterIndex) {
                    throw new IllegalStateException("The source is unavailable.");
                }
            }
            if (isNeverCurrent) {
                throw new IllegalStateException("The read did not reach its marker.");
            }
        }

        @Override
        public void close() {}
    }

    private final FakeCommitLog source = new FakeCommitLog();
    private final Address address = new Address("127.0.0.1", FreePorts.allocatePort());
    private final List<Commit> expected = new ArrayList<>();
    private CommitLogRelay relay;

    @BeforeEach
    void startRelay(@TempDir Path directory) throws IOException {
        relay = new CommitLogRelay(source, COLLECTIONS, directory.resolve("commits"), address);
    }

    @AfterEach
    void stopRelay() throws IOException {
        relay.close();
    }

    @Test
    void passesEveryEarlierCommitOnceAcrossPagesAndSourceFailure() {
        var reader = new RelayedCommitLog(address, COLLECTIONS);
        List<Commit> received = new ArrayList<>();
        source.failAfterIndex = 70_000;

        for (int count : List.of(0, 1, CommitRecords.MAX_PAGE_RECORDS, 2 * CommitRecords.MAX_PAGE_RECORDS + 1, 0, 1)) {
            addCommits(count);
            reader.readNewCommits(received::add);
            assertThat(received).isEqualTo(expected);
        }

        List<Commit> receivedLater = new ArrayList<>();
        new RelayedCommitLog(address, COLLECTIONS).readNewCommits(receivedLater::add);
        assertThat(receivedLater).isEqualTo(expected);
    }

    @Test
    void servesFullPagesWhileBehindSource() {
        source.isNeverCurrent = true;
        addCommits(CommitRecords.MAX_PAGE_RECORDS + 1);
        List<Commit> received = new ArrayList<>();

        new RelayedCommitLog(address, COLLECTIONS).readNewCommits(commit -> {
            source.isNeverCurrent = false;
            received.add(commit);
        });

        assertThat(received).isEqualTo(expected);
    }

    @Test
    void refusesRelayOfAnotherWorkload() {
        var reader = new RelayedCommitLog(address, List.of("shifts", "orders"));

        assertThatThrownBy(() -> reader.readNewCommits(commit -> {})).hasMessageContaining("another workload");
    }

    private void addCommits(int count) {
        for (int added = 0; added < count; added++) {
            int index = expected.size() + 1;
            var commit = new Commit(
                    index,
                    COLLECTIONS.get(index % 2),
                    (1L << 54) + index,
                    index % 3 == 0,
                    index * 2,
                    index * 3,
                    -index,
                    (long) index << 32);
            expected.add(commit);
            source.unreadCommits.add(commit);
        }
    }
}
