package io.sentinelsync.bench.access;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.bench.check.CommitLog;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.CoalescedRead;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a commit order to a file and serves it to every {@link RelayedCommitLog}. The source then has one cursor for
 * all generators, and a generator can start after the source has truncated its log.
 */
public final class CommitLogRelay implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CommitLogRelay.class);
    private static final long REQUEST_TIMEOUT_SECONDS = 10;

    /** Each read of MongoDB's commit order writes a marker to the source. */
    private static final long READ_INTERVAL_MILLIS = 25;

    private final CommitLog source;
    private final CommitRecords records;
    private final Path file;
    private final DataOutputStream output;
    private final ScheduledExecutorService reader =
            Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("bench-commit-log"));
    private final CoalescedRead<Long> commitCount = new CoalescedRead<>(() -> CompletableFuture.supplyAsync(
            this::copyNewCommits,
            task -> PeriodicTasks.scheduleOnce(reader, task, READ_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)));
    private final ReadOnlyServer server;
    private volatile long storedCount;
    private String lastFailure = "";

    /** Takes over {@code source}, and overwrites {@code file}. */
    public CommitLogRelay(CommitLog source, List<String> collections, Path file, Address address) throws IOException {
        this.source = source;
        this.records = new CommitRecords(collections);
        this.file = file;
        MoreFiles.createParentDirectories(file);
        output = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)));
        server = new ReadOnlyServer(address, afterIndex -> readPage(Long.parseLong(afterIndex)));
        // The relay keeps reading without requests, so that the source's log is never truncated past its position.
        PeriodicTasks.scheduleTask(reader, () -> Futures.ignoreResult(commitCount.readValue()), 0, 1, TimeUnit.SECONDS);
    }

    private long copyNewCommits() {
        try {
            source.readNewCommits(commit -> {
                try {
                    records.writeCommit(commit, output);
                    // A read that is far behind the source can outlast the readers' timeout, so full pages do not wait
                    // for it.
                    if (commit.index() % CommitRecords.MAX_PAGE_RECORDS == 0) {
                        publishCommits();
                    }
                } catch (IOException e) {
                    // The source would pass the commit again after a partial record, so the relay stops for good.
                    reader.shutdown();
                    throw new UncheckedIOException(e);
                }
            });
            publishCommits();
            return storedCount;
        } catch (IOException | RuntimeException e) {
            if (!e.toString().equals(lastFailure)) {
                lastFailure = e.toString();
                LOG.warn("Cannot copy the commit order: {}", lastFailure);
            }
            throw ServiceException.from(e);
        }
    }

    private void publishCommits() throws IOException {
        output.flush();
        storedCount = Files.size(file) / CommitRecords.RECORD_BYTES;
    }

    private byte[] readPage(long afterIndex) throws Exception {
        long endIndex = afterIndex + CommitRecords.MAX_PAGE_RECORDS;
        if (endIndex > storedCount) {
            endIndex = Math.min(endIndex, commitCount.readValue().get(REQUEST_TIMEOUT_SECONDS, TimeUnit.SECONDS));
        }
        checkArgument(
                afterIndex >= 0 && afterIndex <= endIndex, "afterIndex=%s is not from 0 to %s.", afterIndex, endIndex);
        byte[] page = new byte[Integer.BYTES + (int) (endIndex - afterIndex) * CommitRecords.RECORD_BYTES];
        ByteBuffer.wrap(page).putInt(records.computeHeader());
        try (var input = new RandomAccessFile(file.toFile(), "r")) {
            input.seek(afterIndex * CommitRecords.RECORD_BYTES);
            input.readFully(page, Integer.BYTES, page.length - Integer.BYTES);
        }
        return page;
    }

    @Override
    public void close() throws IOException {
        server.close();
        reader.shutdownNow();
        Uninterruptibles.awaitTerminationUninterruptibly(reader);
        source.close();
        output.close();
    }
}
