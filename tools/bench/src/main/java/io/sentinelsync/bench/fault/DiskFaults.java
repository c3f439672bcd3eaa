package io.sentinelsync.bench.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Changes the data directory of a stopped or paused node. */
public final class DiskFaults {
    private static final String OPEN_LOG_SEGMENT_PREFIX = "log_inprogress";
    private static final int MAX_TORN_BYTES = 4096;

    private DiskFaults() {}

    static List<Path> listFiles(Path directory) throws IOException {
        if (!Files.exists(directory)) {
            return List.of();
        }
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(Files::isRegularFile).sorted().toList();
        }
    }

    public static void copyDirectory(Path source, Path destination) throws IOException {
        try (Stream<Path> paths = Files.walk(Files.createDirectories(source))) {
            for (Path path : paths.toList()) {
                Files.copy(path, destination.resolve(source.relativize(path)));
            }
        }
    }

    /** Zeroes the last written bytes of each open Raft log segment, and returns the segment count. */
    static int tearLogTails(Path directory, RandomGenerator random) throws IOException {
        List<Path> segments = listFiles(directory).stream()
                .filter(path -> path.getFileName().toString().startsWith(OPEN_LOG_SEGMENT_PREFIX))
                .toList();
        for (Path segment : segments) {
            byte[] content = Files.readAllBytes(segment);
            int endOffset = content.length;
            while (endOffset > 0 && content[endOffset - 1] == 0) {
                endOffset--;
            }
            Arrays.fill(content, Math.max(0, endOffset - random.nextInt(1, MAX_TORN_BYTES)), endOffset, (byte) 0);
            Files.write(segment, content);
        }
        return segments.size();
    }
}
