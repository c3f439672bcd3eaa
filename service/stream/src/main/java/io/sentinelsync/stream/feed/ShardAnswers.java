package io.sentinelsync.stream.feed;

import io.sentinelsync.stream.ObservedRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Selects the checkpoint requests that every shard of a stream has answered (S3). A shard that finds a change without events
 * discards requests which the other shards answer, and can discard only some requests of a bump.
 *
 * <p>Each shard answers bumps in ascending order, and each bump in one entry. Shard 0 lists its requests. Another shard lists them
 * only if it has discarded one, and otherwise sends {@link ObservedRequest#forWholeBump}. Not thread-safe.
 */
final class ShardAnswers {
    static final int MAX_QUEUED_ANSWERS = 100_000;

    private final List<Deque<ObservedRequest>> queues = new ArrayList<>();

    ShardAnswers(int shardCount) {
        for (int index = 0; index < shardCount; index++) {
            queues.add(new ArrayDeque<>());
        }
    }

    /** Returns the checkpoint ID of the last answer that was dropped because the shard's queue is full, or 0. */
    long addAnswers(int shardIndex, List<ObservedRequest> requests) {
        Deque<ObservedRequest> queue = queues.get(shardIndex);
        queue.addAll(requests);
        long droppedId = 0;
        while (queue.size() > MAX_QUEUED_ANSWERS) {
            droppedId = queue.remove().checkpointId();
        }
        return droppedId;
    }

    void clearAnswers(int shardIndex) {
        queues.get(shardIndex).clear();
    }

    /** Removes the bumps through {@code checkpointId} that every shard has passed, and returns their commonly answered requests. */
    List<ObservedRequest> takeAnswers(long checkpointId) {
        List<ObservedRequest> answered = new ArrayList<>(0);
        while (queues.stream().noneMatch(Deque::isEmpty)) {
            long bumpId = Long.MAX_VALUE;
            for (Deque<ObservedRequest> queue : queues) {
                bumpId = Math.min(bumpId, queue.element().checkpointId());
            }
            if (bumpId > checkpointId) {
                break;
            }
            List<ObservedRequest> requests = takeBump(queues.get(0), bumpId);
            for (Deque<ObservedRequest> queue : queues.subList(1, queues.size())) {
                List<ObservedRequest> own = takeBump(queue, bumpId);
                if (own.size() != 1 || !own.get(0).coversWholeBump()) {
                    Set<ObservedRequest> ownSet = new HashSet<>(own);
                    requests.retainAll(ownSet);
                }
            }
            answered.addAll(requests);
        }
        return answered;
    }

    private static List<ObservedRequest> takeBump(Deque<ObservedRequest> queue, long bumpId) {
        List<ObservedRequest> requests = new ArrayList<>();
        while (!queue.isEmpty() && queue.element().checkpointId() == bumpId) {
            requests.add(queue.remove());
        }
        return requests;
    }
}
