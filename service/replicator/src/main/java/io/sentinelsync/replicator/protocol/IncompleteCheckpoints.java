package io.sentinelsync.replicator.protocol;

import io.sentinelsync.stream.ObservedRequest;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Tracks the checkpoints that can lack documents which a rename has brought without events, and which no later read of the source
 * can reveal. Such a checkpoint is no answer (P3). Its requests are repeated after their check, and the repetition's bump answers them.
 *
 * <p>For example, {@code staging} is renamed to {@code inbox}, which the rules select and which did not exist. After a request's bump, the
 * application copies a document to {@code orders} and drops {@code inbox}. A later listing equals the stream's catalog, although that
 * bump's checkpoint has the document in neither collection. Only a bump that follows the listing, and the scans that it causes, follows the copy.
 */
final class IncompleteCheckpoints {
    /** Beyond this, the oldest request needs a further check and a further repetition. */
    private static final int MAX_REPEATED_COUNT = 100_000;

    private final Consumer<ObservedRequest> requestRepeater;

    /**
     * By the nonce of each repeated request, the ID of a bump that follows its check. Any later bump answers it, because otherwise a series
     * of new collections would stop all answers. An answer removes no entry, or two streams would answer each other's repetitions with further ones.
     */
    private final Map<Long, Long> checkedIdsByNonce = new LinkedHashMap<>();

    /** The checkpoints through this ID can lack a document that had an event before its collection's scan. */
    private long lastIncompleteId;

    /** The checkpoints through this ID can lack a whole collection, unless the round before their own bump has listed none. */
    private long lastUnlistedId;

    IncompleteCheckpoints(Consumer<ObservedRequest> requestRepeater) {
        this.requestRepeater = requestRepeater;
    }

    void markIncomplete(long checkpointId) {
        lastIncompleteId = checkpointId;
    }

    /** Sets the last checkpoint at which the rules could select a collection that the stream had not scanned, or 0 for none. */
    void setLastUnlistedId(long checkpointId) {
        lastUnlistedId = checkpointId;
    }

    /** Returns whether the checkpoint with {@code checkpointId} answers every request of its bump. */
    boolean isComplete(long checkpointId, boolean hasOwnRound) {
        return checkpointId > lastIncompleteId && (hasOwnRound || checkpointId > lastUnlistedId);
    }

    /** Returns whether the bump of {@code request} follows a check that has verified an earlier transmission of it. */
    boolean isCheckedRepetition(ObservedRequest request) {
        return request.checkpointId() > checkedIdsByNonce.getOrDefault(request.nonce(), Long.MAX_VALUE);
    }

    /** Sends {@code request} again, unless that was done already. The bump with {@code checkedId} must follow its check. */
    void repeatRequest(ObservedRequest request, long checkedId) {
        if (checkedIdsByNonce.putIfAbsent(request.nonce(), checkedId) == null) {
            requestRepeater.accept(request);
            if (checkedIdsByNonce.size() > MAX_REPEATED_COUNT) {
                checkedIdsByNonce.remove(checkedIdsByNonce.keySet().iterator().next());
            }
        }
    }
}
