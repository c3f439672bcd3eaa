package io.sentinelsync.ingest.protocol;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.ingest.spool.EventCodec;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.ChangeEvent.SentinelChange;

/**
 * A point in one stream's events. Document events have no identity, so between two sentinel events it takes their count
 * and digest to tell whether two segments agree.
 */
record SpoolPosition(SentinelId sentinel, long eventCount, long eventDigest) {
    private static final Hasher64 HASHER = Hashing.xxh3_64();

    static SpoolPosition createAt(SentinelId sentinel) {
        return new SpoolPosition(sentinel, 0, 0);
    }

    SpoolPosition advancePast(ChangeEvent event) {
        if (event instanceof SentinelChange change) {
            return createAt(EventCodec.getSentinelId(change));
        }
        long hash = 0;
        if (event instanceof DocumentChange change) {
            Bytes document = change.document();
            hash = HASHER.hashLongLongLongToLong(
                    change.collection().hashCode(),
                    change.key().bytes().computeHash(),
                    document == null ? 0 : document.computeHash());
        }
        return new SpoolPosition(sentinel, eventCount + 1, HASHER.hashLongLongToLong(eventDigest, hash));
    }

    /** Returns whether this position is {@code other}, or further events can still lead to it. */
    boolean canReach(SpoolPosition other) {
        return sentinel.counter() < other.sentinel.counter()
                || (sentinel.equals(other.sentinel) && eventCount < other.eventCount)
                || equals(other);
    }
}
