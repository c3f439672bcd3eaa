package io.sentinelsync.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * What releases have stored, in src/test/resources/stored-formats. Each test writes its sample in the current format to
 * target/stored-formats. When a format gets a new version, add that file beside the old ones, which must still open.
 */
public final class StoredSamples {
    private static final Path RELEASED_DIRECTORY = Path.of("src/test/resources/stored-formats");
    private static final Path CURRENT_DIRECTORY = Path.of("target/stored-formats");

    private StoredSamples() {}

    public static String readText(String fileName) throws IOException {
        return Files.readString(RELEASED_DIRECTORY.resolve(fileName));
    }

    static void writeLines(String fileName, List<String> lines) throws IOException {
        Files.write(Files.createDirectories(CURRENT_DIRECTORY).resolve(fileName), lines);
    }

    public static void assertLinesUnchanged(String fileName, List<String> lines) throws IOException {
        writeLines(fileName, lines);
        assertThat(lines)
                .as("%s; a change needs a new format version and a migration", fileName)
                .containsExactlyElementsOf(readText(fileName).lines().toList());
    }

    /** Archives {@code current}, extracts the released samples of the same name beside it, and returns those directories. */
    public static List<Path> extractReleasedDirectories(Path current) throws IOException {
        Path archive = Files.createDirectories(CURRENT_DIRECTORY).resolve(current.getFileName() + ".zip");
        Files.deleteIfExists(archive);
        try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", "true"))) {
            copyFiles(current, zip.getPath("/"));
        }
        List<Path> directories = new ArrayList<>();
        try (var samples = Files.newDirectoryStream(RELEASED_DIRECTORY, current.getFileName() + "-*.zip")) {
            for (Path sample : samples) {
                Path directory = current.resolveSibling(MoreFiles.getNameWithoutExtension(sample));
                try (FileSystem zip = FileSystems.newFileSystem(sample)) {
                    copyFiles(zip.getPath("/"), directory);
                }
                directories.add(directory);
            }
        }
        assertThat(directories).isNotEmpty();
        return directories;
    }

    private static void copyFiles(Path source, Path target) throws IOException {
        for (Path file : MoreFiles.fileTraverser().breadthFirst(source)) {
            if (Files.isRegularFile(file)) {
                Path copy = target.resolve(source.relativize(file).toString());
                MoreFiles.createParentDirectories(copy);
                Files.copy(file, copy);
            }
        }
    }
}
