package io.sentinelsync.server;

import io.sentinelsync.cluster.metadata.ClusterError;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.DiskBudget;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that only occupies space. Another program can fill the disk whatever the {@link DiskBudget} allows, so a node that
 * starts on a low disk deletes this file and has room to open its databases and purge its logs.
 */
final class ReserveFile implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReserveFile.class);
    private static final long MIN_BYTES = 16 << 20;
    private static final int BLOCK_BYTES = 1 << 20;

    private final Path file;
    private final File directory;
    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("reserve-file"));

    /** Call it before anything else writes to {@code dataDirectory}. */
    ReserveFile(Path dataDirectory) {
        file = dataDirectory.resolve("reserve");
        directory = dataDirectory.toFile();
        try {
            if (directory.getUsableSpace() < DiskBudget.computeReserveBytes(directory.getTotalSpace())) {
                Files.deleteIfExists(file);
            }
        } catch (IOException e) {
            throw new ServiceException(ClusterError.DISK_FAILED, "Cannot delete file=%s: %s".formatted(file, e), e);
        }
        PeriodicTasks.scheduleTask(executor, this::growFile, 0, 2, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    /** The file is small while the disk has much room, so that starting a node writes little. */
    private void growFile() {
        long reserveBytes = DiskBudget.computeReserveBytes(directory.getTotalSpace());
        long freeBytes = directory.getUsableSpace();
        long targetBytes = freeBytes > 8 * reserveBytes ? MIN_BYTES : reserveBytes / 4;
        long missingBytes = targetBytes - file.toFile().length();
        if (missingBytes <= 0 || freeBytes < 2 * reserveBytes) {
            return;
        }
        // A file system can compress zeros.
        var block = new byte[BLOCK_BYTES];
        try (OutputStream output = Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            for (; missingBytes > 0; missingBytes -= BLOCK_BYTES) {
                ThreadLocalRandom.current().nextBytes(block);
                output.write(block);
            }
        } catch (IOException e) {
            LOG.warn("Cannot grow file={} to targetBytes={}, and will retry: {}", file, targetBytes, e.toString());
        }
    }
}
