package io.sentinelsync.cluster.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.sentinelsync.core.Bytes;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** File operations that survive a power loss. */
public final class DurableFiles {
    private DurableFiles() {}

    /** Replaces {@code file} atomically. */
    public static void writeFile(Path file, Bytes content) throws IOException {
        Path directory =
                Files.createDirectories(requireNonNull(file.toAbsolutePath().getParent()));
        Path temporary = directory.resolve(file.getFileName() + ".tmp");
        syncPath(Files.write(temporary, content.toArray()));
        Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
        syncPath(directory);
    }

    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    static void deleteTree(Path path) throws IOException {
        if (Files.exists(path)) {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
