package io.sentinelsync.gateway.sync;

import io.sentinelsync.storage.BucketReader;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Leases the checkpoints of the sessions whose download compaction has restarted. If the rows change faster than a client's link, each
 * later checkpoint has as much to send, so without a lease none would complete (I16). Other downloads take no lease, because most
 * lose nothing by a restart. Confined to the actor's executor.
 */
final class LeaseRenewer {
    /** A lease outlasts one lost renewal. It also covers the later checkpoints of its buckets. */
    private static final long RENEWAL_INTERVAL_NANOS = BucketReader.LEASE_DURATION.toNanos() / 3;

    private final Map<Session, Long> dueNanosBySession = new LinkedHashMap<>();

    /** Leases the session's next download as soon as it is announced, and its later ones until the session has caught up. */
    void addSession(Session session, long nowNanos) {
        dueNanosBySession.put(session, nowNanos);
    }

    void removeSession(Session session) {
        dueNanosBySession.remove(session);
    }

    void onTick(long nowNanos) {
        dueNanosBySession.keySet().removeIf(Session::isCurrent);
        dueNanosBySession.replaceAll((session, dueNanos) ->
                nowNanos - dueNanos >= 0 && session.leaseDownload() ? nowNanos + RENEWAL_INTERVAL_NANOS : dueNanos);
    }
}
