package io.sentinelsync.cluster.metadata;

import io.sentinelsync.core.StreamId;
import java.util.List;

/** The streams that an operator has paused. They apply no events and publish no checkpoints. */
public record PausedStreams(List<StreamId> streamIds) {
    private static final MetadataKey<PausedStreams> KEY = new MetadataKey<>("paused-streams", PausedStreams.class);

    public PausedStreams {
        streamIds = List.copyOf(streamIds);
    }

    public static boolean isPaused(MetadataView metadata, StreamId streamId) {
        return metadata.get(KEY)
                .filter(paused -> paused.streamIds().contains(streamId))
                .isPresent();
    }

    /** Pauses or resumes {@code streamId}, and forgets the streams that no longer exist. */
    public static void setPaused(
            MetadataView metadata, MetadataChanges changes, StreamId streamId, boolean shouldPause) {
        // A backup of a paused stream is then detectably old as soon as that stream has published again.
        ProgressGeneration.incrementGeneration(metadata, changes);
        changes.put(
                KEY,
                new PausedStreams(metadata.list(StreamRecord.TABLE).stream()
                        .map(StreamRecord::id)
                        .filter(id -> id.equals(streamId) ? shouldPause : isPaused(metadata, id))
                        .toList()));
    }
}
