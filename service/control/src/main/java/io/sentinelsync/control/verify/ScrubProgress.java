package io.sentinelsync.control.verify;

import com.google.common.collect.ImmutableList;
import io.sentinelsync.cluster.metadata.MetadataKey;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.source.DocumentKey;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The scrubber's pass, in the metadata, so that the next coordinator continues it. An outdated record only repeats reads.
 *
 * @param documentCount the documents that this pass has read
 * @param skippedRangeCount how often this pass has left out a stream's range or the rest of a collection
 * @param previousPass null during the first pass
 * @param failure why the last range was not compared with every stream, or null
 */
public record ScrubProgress(
        long startedAtMillis,
        long documentCount,
        long estimatedDocumentCount,
        long skippedRangeCount,
        Position position,
        @Nullable CompletedPass previousPass,
        @Nullable String failure) {
    public static final MetadataKey<ScrubProgress> KEY = new MetadataKey<>("scrub-progress", ScrubProgress.class);

    /** The result of a pass that has reached the last collection's end. */
    public record CompletedPass(long completedAtMillis, long skippedRangeCount) {}

    /**
     * The first key that the pass has not read. It takes the collections in the order of their names.
     *
     * @param collection need not exist
     * @param key a {@link DocumentKey} in Base64
     * @param repairedStreams the streams that have rescanned {@code collection} at this pass's request
     */
    public record Position(String collection, String key, List<StreamId> repairedStreams) {
        static Position atStartOf(String collection) {
            return new Position(collection, "", List.of());
        }

        DocumentKey decodeKey() {
            return new DocumentKey(Bytes.wrap(Base64.getDecoder().decode(key)));
        }

        Position withKey(DocumentKey nextKey) {
            return new Position(
                    collection,
                    Base64.getEncoder().encodeToString(nextKey.bytes().toArray()),
                    repairedStreams);
        }

        Position withRepairedStream(StreamId streamId) {
            return new Position(
                    collection,
                    key,
                    ImmutableList.<StreamId>builder()
                            .addAll(repairedStreams)
                            .add(streamId)
                            .build());
        }
    }

    static ScrubProgress startFirstPass(long nowMillis) {
        return new ScrubProgress(nowMillis, 0, 0, 0, Position.atStartOf(""), null, null);
    }

    ScrubProgress startNextPass(long nowMillis) {
        return new ScrubProgress(
                nowMillis,
                0,
                estimatedDocumentCount,
                0,
                Position.atStartOf(""),
                new CompletedPass(nowMillis, skippedRangeCount),
                failure);
    }

    ScrubProgress withSchedule(long newStartMillis, long newEstimate) {
        return new ScrubProgress(
                newStartMillis, documentCount, newEstimate, skippedRangeCount, position, previousPass, failure);
    }

    ScrubProgress advanceTo(Position next, int readDocumentCount, int skippedCount) {
        return new ScrubProgress(
                startedAtMillis,
                documentCount + readDocumentCount,
                estimatedDocumentCount,
                skippedRangeCount + skippedCount,
                next,
                previousPass,
                failure);
    }

    ScrubProgress withFailure(@Nullable String message) {
        return new ScrubProgress(
                startedAtMillis,
                documentCount,
                estimatedDocumentCount,
                skippedRangeCount,
                position,
                previousPass,
                message);
    }
}
