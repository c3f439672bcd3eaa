package io.sentinelsync.core;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Operations on directory trees. */
public final class Directories {
    private Directories() {}

    /** Deletes {@code directory} recursively. A crash can leave a part of it; see {@link DurableFiles#deleteDirectory}. */
    public static void deleteIfExists(Path directory) throws IOException {
        if (Files.exists(directory)) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
