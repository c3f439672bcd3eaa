package io.sentinelsync.control.status;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.MoreExecutors;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.PeriodicTasks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Detects a data disk whose writes block. Heartbeats need no disk, and the logs of an idle node write nothing. Thread-safe. */
final class DiskProbe implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);

    private final Path file;
    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("disk-probe"));
    private volatile @Nullable Stopwatch pendingWrite;

    DiskProbe(Path dataDirectory) {
        file = dataDirectory.resolve("disk-probe");
        PeriodicTasks.scheduleTask(executor, this::writeFile, 0, 2, TimeUnit.SECONDS);
    }

    /** Returns for how long the current write has blocked, or 0 between writes. */
    long getBlockedSeconds() {
        Stopwatch stopwatch = pendingWrite;
        return stopwatch == null ? 0 : stopwatch.elapsed().toSeconds();
    }

    @Override
    public void close() {
        MoreExecutors.shutdownAndAwaitTermination(executor, Duration.ofSeconds(1));
    }

    private void writeFile() {
        pendingWrite = Stopwatch.createStarted();
        try {
            Files.write(file, new byte[1], CREATE, WRITE, DSYNC);
        } catch (IOException e) {
            // A full disk has its own condition, and a log whose write fails stops the node.
            LOG.debug("Cannot write file={}.", file, e);
        } finally {
            pendingWrite = null;
        }
    }
}
