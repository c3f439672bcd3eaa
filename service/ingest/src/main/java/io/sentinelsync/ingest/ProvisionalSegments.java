package io.sentinelsync.ingest;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.DurableFiles;
import io.sentinelsync.core.Json;
import io.sentinelsync.ingest.spool.SpoolDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Marks, in a file that survives a crash, the segments that a provisional spool records. They can come from a copy of the
 * database, so they are served only if the peers verify the connection that delivered them.
 */
final class ProvisionalSegments {
    /** All segments except {@code earlierSegmentIds} are provisional. */
    record Mark(long connectionGeneration, List<Long> earlierSegmentIds) {}

    private static final Mark DAMAGED_MARK = new Mark(-1, List.of());

    private final SpoolDirectory directory;
    private final Path file;

    ProvisionalSegments(SpoolDirectory directory, Path path) {
        this.directory = directory;
        file = path.resolve("provisional.json");
    }

    /** Deletes the provisional segments of an earlier process, and marks all that are added from now on. */
    void startRecording(long connectionGeneration) {
        deleteSegments();
        try {
            DurableFiles.writeFile(file, Json.encode(new Mark(connectionGeneration, directory.listSegments())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    boolean isMarked() {
        return Files.exists(file);
    }

    boolean isRecordedIn(long connectionGeneration) {
        return readMark().connectionGeneration() == connectionGeneration;
    }

    void deleteSegments() {
        if (isMarked()) {
            List<Long> earlier = readMark().earlierSegmentIds();
            directory.listSegments().stream()
                    .filter(id -> !earlier.contains(id))
                    .forEach(directory::deleteSegment);
            removeMark();
        }
    }

    /** The syncs keep a crash from restoring deleted segments without the mark, or the mark after later segments. */
    void removeMark() {
        try {
            Path parent = file.resolveSibling(".");
            DurableFiles.syncPath(parent);
            Files.deleteIfExists(file);
            DurableFiles.syncPath(parent);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Mark readMark() {
        Bytes content;
        try {
            content = Bytes.wrap(Files.readAllBytes(file));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        try {
            Mark mark = Json.decode(content, Mark.class);
            return new Mark(mark.connectionGeneration(), List.copyOf(mark.earlierSegmentIds()));
        } catch (RuntimeException e) {
            return DAMAGED_MARK;
        }
    }
}
