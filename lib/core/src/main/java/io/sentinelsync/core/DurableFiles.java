package io.sentinelsync.core;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** File operations that a power loss leaves either complete or not started. */
public final class DurableFiles {
    private DurableFiles() {}

    /** Creates or replaces {@code file}. */
    public static void writeFile(Path file, Bytes content) throws IOException {
        Path temporaryFile = Files.createDirectories(getParent(file)).resolve(file.getFileName() + ".tmp");
        syncPath(Files.write(temporaryFile, content.toArray()));
        movePath(temporaryFile, file);
    }

    /** The content of {@code source} must already be durable. */
    public static void movePath(Path source, Path target) throws IOException {
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        syncPath(getParent(target));
    }

    /** Deletes {@code directory} after renaming it to {@code temporaryDirectory}, whose previous content is deleted too. */
    public static void deleteDirectory(Path directory, Path temporaryDirectory) throws IOException {
        Directories.deleteIfExists(temporaryDirectory);
        Files.move(directory, temporaryDirectory, StandardCopyOption.ATOMIC_MOVE);
        syncPath(getParent(directory));
        Directories.deleteIfExists(temporaryDirectory);
    }

    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    private static Path getParent(Path path) {
        return requireNonNull(path.toAbsolutePath().getParent());
    }
}
