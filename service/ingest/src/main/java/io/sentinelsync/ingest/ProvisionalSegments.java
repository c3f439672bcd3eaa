package io.sentinelsync.ingest;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.DurableFiles;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.ingest.spool.SpoolDirectory;
import io.sentinelsync.source.SentinelStore;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Marks, in a file that survives a crash, the segments that a spool records through an unverified connection. They can come
 * from a copy of the database, so they are served only if the peers verify a connection to that same database. A marker in the
 * database identifies it after a reconnection. Each generation writes its own, because a copy has the earlier ones. Thread-safe.
 */
final class ProvisionalSegments {
    /** All segments except {@code earlierSegmentIds} are provisional. */
    record Mark(long connectionGeneration, List<Long> earlierSegmentIds) {}

    private static final Logger LOG = LoggerFactory.getLogger(ProvisionalSegments.class);
    private static final Mark DAMAGED_MARK = new Mark(-1, List.of());

    private final SpoolDirectory directory;
    private final SentinelStore store;
    private final Path file;
    private volatile OptionalLong recordingGeneration = OptionalLong.empty();

    ProvisionalSegments(SpoolDirectory directory, Path path, SentinelStore store) {
        this.store = store;
        this.directory = directory;
        file = path.resolve("provisional.json");
    }

    /**
     * Marks all segments that are added from now on. Deletes the provisional segments of an earlier process, unless the database
     * has their marker. Blocks.
     */
    synchronized void startRecording(long connectionGeneration) {
        try {
            if (isMarked() && readMarkedGeneration() != connectionGeneration && tryTransferMark(connectionGeneration)) {
                return;
            }
            // If the node has reconnected meanwhile, the reader records nothing in connectionGeneration.
            tryWriteMarker(connectionGeneration);
        } catch (ServiceException e) {
            LOG.debug("Cannot write the marker of connectionGeneration={}.", connectionGeneration, e);
        }
        deleteSegments();
        writeMark(connectionGeneration);
    }

    /** Marks all segments that are added from now on. Returns false if those of another generation are still marked. Blocks. */
    synchronized boolean tryMarkSegments(long connectionGeneration) {
        if (recordingGeneration.isEmpty() && tryWriteMarker(connectionGeneration)) {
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

    long readMarkedGeneration() {
        return readMark().connectionGeneration();
    }

    /**
     * Moves the mark to {@code connectionGeneration} if that leads to the database of the marked segments. Returns false if it
     * leads to another one, and throws {@link ServiceException} if that is unknown. Blocks.
     */
    synchronized boolean tryTransferMark(long connectionGeneration) {
        Mark mark = readMark();
        long previous = mark.connectionGeneration();
        if (previous == connectionGeneration) {
            return true;
        }
        if (!hasMarker(previous)) {
            return false;
        }
        if (!tryWriteMarker(connectionGeneration)) {
            throw new SourceException(
                    SourceError.SOURCE_UNAVAILABLE,
                    "The node has reconnected after connectionGeneration=%d.".formatted(connectionGeneration));
        }
        writeMark(new Mark(connectionGeneration, mark.earlierSegmentIds()));
        deleteMarker(previous);
        return true;
    }

    /** A marker that remains has no effect, because no generation repeats. Blocks. */
    void deleteMarker(long connectionGeneration) {
        try {
            store.deleteMarker(getMarkerId(connectionGeneration));
        } catch (ServiceException e) {
            LOG.debug("Cannot delete the marker of connectionGeneration={}.", connectionGeneration, e);
        }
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

    /** Returns false if the node has reconnected, so that another database can have received the marker. */
    private boolean tryWriteMarker(long connectionGeneration) {
        // An earlier write can have applied after its timeout.
        if (!hasMarker(connectionGeneration)) {
            store.writeMarker(getMarkerId(connectionGeneration), connectionGeneration);
        }
        return store.getConnectionGeneration() == connectionGeneration;
    }

    private boolean hasMarker(long connectionGeneration) {
        return store.hasMarker(getMarkerId(connectionGeneration), connectionGeneration);
    }

    private static String getMarkerId(long connectionGeneration) {
        return "temporary-spool-" + connectionGeneration;
    }

    private void writeMark(long connectionGeneration) {
        writeMark(new Mark(connectionGeneration, directory.listSegments()));
    }

    private void writeMark(Mark mark) {
        try {
            DurableFiles.writeFile(file, Json.encode(mark));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        recordingGeneration = OptionalLong.of(mark.connectionGeneration());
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
