package io.sentinelsync.gateway.sync;

import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Decides when the subscribers of a changed bucket are scheduled. If a write to a bucket that every client reads were sent
 * to all of them at once, it would congest the network, and confirmations would wait for retransmissions. Such a write is
 * therefore spread over up to 3 s. A session that is scheduled for another reason, such as a confirmation, receives it
 * earlier. journal/gateway/cost-of-reconnections.md has the measurements.
 */
final class FanOutPacer {
    private static final int MAX_UNPACED_SUBSCRIBERS = 256;
    private static final int MIN_SESSIONS_PER_TICK = 32;
    private static final int MAX_TICK_COUNT = 30;

    private final SessionScheduler scheduler;
    /** The widely shared buckets whose subscribers were scheduled since the last tick. */
    private final Set<BucketState> fannedOutBuckets = new HashSet<>();
    /** The changed buckets that wait for the next tick, so that a burst needs few socket writes. */
    private final Set<BucketState> deferredBuckets = new LinkedHashSet<>();

    private final Set<Session> pacedSessions = new LinkedHashSet<>();

    FanOutPacer(SessionScheduler scheduler) {
        this.scheduler = scheduler;
    }

    void scheduleSubscribers(BucketState bucket) {
        if (!bucket.isWidelyShared() || (!isPaced(bucket) && fannedOutBuckets.add(bucket))) {
            scheduler.scheduleSessions(bucket.getSubscribers());
        } else {
            deferredBuckets.add(bucket);
        }
    }

    void schedulePaced(Session session) {
        pacedSessions.add(session);
    }

    void removeSession(Session session) {
        pacedSessions.remove(session);
    }

    /** {@code sessionCount} counts all sessions of the stream on this node. */
    void onTick(int sessionCount) {
        for (BucketState bucket : deferredBuckets) {
            if (isPaced(bucket)) {
                pacedSessions.addAll(bucket.getSubscribers());
            } else {
                scheduler.scheduleSessions(bucket.getSubscribers());
            }
        }
        deferredBuckets.clear();
        fannedOutBuckets.clear();
        int maxCount = Math.max(MIN_SESSIONS_PER_TICK, 1 + sessionCount / MAX_TICK_COUNT);
        Iterator<Session> sessions = pacedSessions.iterator();
        for (int count = 0; count < maxCount && sessions.hasNext(); count++) {
            scheduler.scheduleSession(sessions.next());
            sessions.remove();
        }
    }

    private static boolean isPaced(BucketState bucket) {
        return bucket.getSubscribers().size() > MAX_UNPACED_SUBSCRIBERS;
    }
}
