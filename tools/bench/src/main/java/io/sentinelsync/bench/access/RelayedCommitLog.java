package io.sentinelsync.bench.access;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.bench.BenchError;
import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.check.Commit;
import io.sentinelsync.bench.check.CommitLog;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** The commit order from a {@link CommitLogRelay}. */
final class RelayedCommitLog implements CommitLog {
    private static final double TIMEOUT_SECONDS = 180;
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private final Address relay;
    private final CommitRecords records;
    private long lastIndex;

    RelayedCommitLog(Address relay, List<String> collections) {
        this.relay = relay;
        this.records = new CommitRecords(collections);
    }

    @Override
    public void readNewCommits(Consumer<Commit> consumer) {
        long pageStartIndex;
        do {
            pageStartIndex = lastIndex;
            ByteBuffer page = ByteBuffer.wrap(fetchPage());
            if (page.remaining() < Integer.BYTES || page.getInt() != records.computeHeader()) {
                throw new ServiceException(
                        BenchError.BENCH_SETUP_FAILED,
                        "--commit-log=%s serves another workload or format version. Remedy: start `bench commit-log` from this build with this workload."
                                .formatted(relay));
            }
            while (page.hasRemaining()) {
                consumer.accept(records.readCommit(++lastIndex, page));
            }
        } while (lastIndex - pageStartIndex == CommitRecords.MAX_PAGE_RECORDS);
    }

    private byte[] fetchPage() {
        long deadlineMicros = EpochClock.getMicros() + EpochClock.toMicros(TIMEOUT_SECONDS);
        while (true) {
            try {
                return ReadOnlyServer.fetchResponse(relay, Long.toString(lastIndex));
            } catch (IOException e) {
                if (Thread.currentThread().isInterrupted() || EpochClock.getMicros() > deadlineMicros) {
                    throw new ServiceException(
                            BenchError.GENERATOR_FAILED,
                            "Cannot read the commits after index=%d from --commit-log=%s: %s"
                                    .formatted(lastIndex, relay, e.getMessage()),
                            e);
                }
                Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
            }
        }
    }

    @Override
    public void close() {}
}
