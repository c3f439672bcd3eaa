package io.sentinelsync.ingest.spool;

import io.sentinelsync.core.Bytes;
import java.util.List;

/** The files of a spool, by segment ID. Thread-safe. Methods block, and fail with {@link UncheckedIOException}. */
public interface SpoolDisk {
    List<Long> listSegments();

    long getSize(long segmentId);

    /** Fails with the cause {@link java.io.EOFException} if the file is missing or ends before {@code offset + length}. */
    Bytes readBytes(long segmentId, long offset, int length);

    /** Creates the file if necessary, and makes {@code data} its end, starting at {@code offset}. */
    void writeEnd(long segmentId, long offset, Bytes data);

    void syncSegment(long segmentId);

    void deleteSegment(long segmentId);
}
