package io.sentinelsync.ingest.spool;

import com.google.common.io.MoreFiles;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.DiskBudget;
import io.sentinelsync.core.DurableFiles;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;

/** Keeps each segment in a file of one directory. No file stays open, so a long backlog needs no descriptors. */
public final class SpoolDirectory implements SpoolDisk {
    private static final String SUFFIX = ".segment";

    private interface FileOperation<T> {
        T run() throws IOException;
    }

    private final Path directory;

    public SpoolDirectory(Path directory) {
        this.directory = directory;
        runOperation(() -> Files.createDirectories(directory));
    }

    /** Returns the size of the file system that holds the directory. */
    public long getTotalBytes() {
        return directory.toFile().getTotalSpace();
    }

    public long getFreeBytes() {
        return directory.toFile().getUsableSpace();
    }

    @Override
    public List<Long> listSegments() {
        return runOperation(() -> MoreFiles.listFiles(directory)).stream()
                .filter(file -> file.getFileName().toString().matches("[0-9a-f]{16}\\" + SUFFIX))
                .map(file -> HexFormat.fromHexDigitsToLong(MoreFiles.getNameWithoutExtension(file)))
                .toList();
    }

    @Override
    public long getSize(long segmentId) {
        return runOperation(() -> Files.size(getFile(segmentId)));
    }

    @Override
    public Bytes readBytes(long segmentId, long offset, int length) {
        return runOperation(() -> {
            try (var file = new RandomAccessFile(getFile(segmentId).toFile(), "r")) {
                byte[] data = new byte[length];
                file.seek(offset);
                file.readFully(data);
                return Bytes.wrap(data);
            } catch (FileNotFoundException e) {
                // The same exception reports a lack of descriptors or permissions.
                throw Files.notExists(getFile(segmentId)) ? new EOFException(e.getMessage()) : e;
            }
        });
    }

    @Override
    public void writeEnd(long segmentId, long offset, Bytes data) {
        // The size limit evicts only closed segments, and only periodically, so it does not protect the reserve.
        if (getFreeBytes() < DiskBudget.computeReserveBytes(getTotalBytes()) / 2) {
            throw new UncheckedIOException(
                    "Only the reserve of the disk is free in directory=" + directory,
                    new IOException("freeBytes=" + getFreeBytes()));
        }
        runOperation(() -> {
            try (var file = new RandomAccessFile(getFile(segmentId).toFile(), "rw")) {
                if (file.length() != offset) {
                    file.setLength(offset);
                }
                file.seek(offset);
                file.write(data.array(), data.offset(), data.length());
                return data;
            }
        });
    }

    @Override
    public void syncSegment(long segmentId) {
        runOperation(() -> {
            try {
                DurableFiles.syncPath(getFile(segmentId));
            } catch (NoSuchFileException e) {
                // A purge can delete the file at any time, because a sync takes too long to hold a lock.
            }
            DurableFiles.syncPath(directory);
            return directory;
        });
    }

    @Override
    public void deleteSegment(long segmentId) {
        runOperation(() -> Files.deleteIfExists(getFile(segmentId)));
    }

    private Path getFile(long segmentId) {
        return directory.resolve(HexFormat.of().toHexDigits(segmentId) + SUFFIX);
    }

    private <T> T runOperation(FileOperation<T> operation) {
        try {
            return operation.run();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot use the spool in directory=%s: %s".formatted(directory, e), e);
        }
    }
}
