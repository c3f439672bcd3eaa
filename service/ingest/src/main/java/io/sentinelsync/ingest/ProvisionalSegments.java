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
import java.util.OptionalLong;

/**
 * Marks, in a file that survives a crash, the segments that a spool records through an unverified connection. They can come
 * from a copy of the database, so they are served only if the peers verify that same connection. Thread-safe.
 */
final class ProvisionalSegments {
    /** All segments except {@code earlierSegmentIds} are provisional. */
    record Mark(long connectionGeneration, List<Long> earlierSegmentIds) {}

    private static final Mark DAMAGED_MARK = new Mark(-1, List.of());

    private final SpoolDirectory directory;
    private final Path file;
    private volatile OptionalLong recordingGeneration = OptionalLong.empty();

    ProvisionalSegments(SpoolDirectory directory, Path path) {
        this.directory = directory;
        file = path.resolve("provisional.json");
    }

    /** Deletes the provisional segments of an earlier process, and marks all that are added from now on. */
    synchronized void startRecording(long connectionGeneration) {
        deleteSegments();
        writeMark(connectionGeneration);
    }

    /** Marks all segments that are added from now on. Returns false if those of another generation are still marked. */
    synchronized boolean tryMarkSegments(long connectionGeneration) {
        if (recordingGeneration.isEmpty()) {
            writeMark(connectionGeneration);
        }
        return recordingGeneration.equals(OptionalLong.of(connectionGeneration));
    }

    /** Returns the connection generation of the mark, if this object has written it. Does not block. */
    OptionalLong getRecordingGeneration() {
        return recordingGeneration;
    }

    boolean isMarked() {
        return Files.exists(file);
    }

    boolean isRecordedIn(long connectionGeneration) {
        return readMark().connectionGeneration() == connectionGeneration;
    }

    synchronized void deleteSegments() {
        if (isMarked()) {
            List<Long> earlier = readMark().earlierSegmentIds();
            directory.listSegments().stream()
                    .filter(id -> !earlier.contains(id))
                    .forEach(directory::deleteSegment);
            removeMark();
        }
    }

    /** The syncs keep a crash from restoring deleted segments without the mark, or the mark after later segments. */
    synchronized void removeMark() {
        try {
            Path parent = file.resolveSibling(".");
            DurableFiles.syncPath(parent);
            Files.deleteIfExists(file);
            recordingGeneration = OptionalLong.empty();
            DurableFiles.syncPath(parent);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void writeMark(long connectionGeneration) {
        try {
            DurableFiles.writeFile(file, Json.encode(new Mark(connectionGeneration, directory.listSegments())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        recordingGeneration = OptionalLong.of(connectionGeneration);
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
