package io.sentinelsync.gateway.sync;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.protocol.CheckpointLine;
import io.sentinelsync.gateway.protocol.DataLine;
import io.sentinelsync.storage.BucketRange;
import io.sentinelsync.storage.DownloadState;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.compression.RowDecompressor;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A bucket without rows, whose name is that of a partly downloaded bucket followed by the download's state. The client
 * stores it like any bucket and reports it at its next connect, to any node. Below the resume floor an operation ID
 * alone does not show whether the client holds a row whose REMOVE has expired; the state does. The state also
 * shows whether a restore has undone an operation because of which an earlier page omitted a row.
 *
 * @param bucketName the name under which the client sees the partly downloaded bucket
 */
record ResumeMarker(String bucketName, DownloadState state) {
    private static final char SEPARATOR = '~';

    /** Returns null if the download has ended, or if its operation ID suffices to resume it. */
    static @Nullable ResumeMarker createIfNeeded(String bucketName, @Nullable BucketRange nextRange) {
        if (nextRange == null || nextRange.continuation().length() == 0) {
            return null;
        }
        DownloadState state = DownloadState.decode(nextRange.continuation());
        return state.needsResumeMarker() ? new ResumeMarker(bucketName, state) : null;
    }

    /**
     * Returns, by bucket name, the markers among {@code positions} that describe their bucket's reported position. A
     * marker selects no bucket, so a forged one affects only its sender's copy.
     */
    static Map<String, ResumeMarker> findReportedMarkers(Map<String, Long> positions) {
        Map<String, ResumeMarker> markers = new HashMap<>();
        for (String name : positions.keySet()) {
            ResumeMarker marker = parseName(name, positions);
            if (marker != null) {
                markers.put(marker.bucketName, marker);
            }
        }
        return markers.isEmpty() ? Map.of() : markers;
    }

    String getName() {
        return bucketName + SEPARATOR + HexFormat.of().formatHex(state.encode().toArray());
    }

    /** The count includes the MOVE, because an SDK resets its download progress if a bucket exceeds its count. */
    CheckpointLine.Bucket createAnnouncement(int priority) {
        return new CheckpointLine.Bucket(getName(), 0, 1, priority, List.of());
    }

    /** An SDK stores a bucket only once it has an operation. */
    DataLine createDataLine(RowDecompressor decompressor) {
        String name = getName();
        var move = new Operation(name, state.opId(), Operation.Kind.MOVE, 0, Bytes.EMPTY, Bytes.EMPTY);
        return new DataLine(name, 0, false, List.of(move), decompressor, false);
    }

    private static @Nullable ResumeMarker parseName(String name, Map<String, Long> positions) {
        int separatorIndex = name.lastIndexOf(SEPARATOR);
        if (separatorIndex < 0) {
            return null;
        }
        String bucketName = name.substring(0, separatorIndex);
        long afterOpId = positions.getOrDefault(bucketName, 0L);
        if (afterOpId == 0) {
            return null;
        }
        try {
            DownloadState state =
                    DownloadState.decode(Bytes.wrap(HexFormat.of().parseHex(name.substring(separatorIndex + 1))));
            return state.opId() == afterOpId ? new ResumeMarker(bucketName, state) : null;
        } catch (IllegalArgumentException | ServiceException e) {
            return null;
        }
    }
}
