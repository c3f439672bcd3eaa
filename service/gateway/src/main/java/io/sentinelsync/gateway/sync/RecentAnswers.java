package io.sentinelsync.gateway.sync;

import io.sentinelsync.stream.ObservedRequest;
import java.util.HashMap;
import java.util.Map;

/**
 * The checkpoint requests that a rule set's streams have committed in the last 10 to 20 s, whichever gateway sent them.
 * A user who connects after such a request probably lost its sync stream before the confirmation. A missing or
 * superfluous entry changes only the order of work. Confined to the actor's executor.
 */
final class RecentAnswers {
    /** Exceeds the load balancer's detection of a failed node plus an SDK's default retry delay. */
    static final int TICKS_PER_GENERATION = 100;

    static final int MAX_USERS_PER_GENERATION = 16_384;

    private Map<Long, Long> checkpointIdsByUser = new HashMap<>();
    private Map<Long, Long> previousCheckpointIdsByUser = Map.of();
    private int tickCount;

    void addRequest(ObservedRequest request) {
        if (checkpointIdsByUser.size() == MAX_USERS_PER_GENERATION) {
            startGeneration();
        }
        checkpointIdsByUser.put(request.userKey(), request.checkpointId());
    }

    /** Returns the checkpoint ID of the last request of {@code userKey}, or 0. */
    long getCheckpointId(long userKey) {
        return checkpointIdsByUser.getOrDefault(userKey, previousCheckpointIdsByUser.getOrDefault(userKey, 0L));
    }

    void onTick() {
        if (++tickCount == TICKS_PER_GENERATION) {
            startGeneration();
        }
    }

    private void startGeneration() {
        tickCount = 0;
        previousCheckpointIdsByUser = checkpointIdsByUser;
        checkpointIdsByUser = new HashMap<>();
    }
}
