package io.sentinelsync.gateway.transport;

import io.sentinelsync.gateway.protocol.CheckpointLine;
import io.sentinelsync.gateway.protocol.SyncLine;
import java.util.List;
import java.util.function.LongSupplier;

/** Dates a connection's checkpoints by their first announcement, because a long download delivers data of that time. Not thread-safe. */
final class AnnouncementTimer {
    private long checkpointId = -1;
    private long announcedAtMillis;

    /** Returns when the last checkpoint that {@code lines} complete was announced, or 0 if they complete none. */
    long trackLines(List<SyncLine> lines, LongSupplier millisClock) {
        long completedMillis = 0;
        for (SyncLine line : lines) {
            // A download repeats its checkpoint each time that it replaces a resume marker.
            if (line instanceof CheckpointLine announcement && announcement.checkpointId() != checkpointId) {
                checkpointId = announcement.checkpointId();
                announcedAtMillis = millisClock.getAsLong();
            } else if (line instanceof SyncLine.Complete) {
                completedMillis = announcedAtMillis;
            }
        }
        return completedMillis;
    }
}
