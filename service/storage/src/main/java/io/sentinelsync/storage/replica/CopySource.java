package io.sentinelsync.storage.replica;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.storage.StorageError;
import io.sentinelsync.storage.engine.BucketStore;
import io.sentinelsync.storage.engine.PartitionExport;
import io.sentinelsync.storage.engine.PartitionSets;
import io.sentinelsync.storage.protocol.StorageMethods;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** The sessions through which peers copy partitions from this node. Thread-safe and blocking. */
final class CopySource {
    /** A request with this chunk index only keeps its session open. */
    static final long KEEPALIVE_INDEX = -1;

    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);
    private static final int MAX_CHUNK_BYTES = 512 << 10;

    /**
     * Bounds the work that a failed session loses, the time for which its view retains deleted data, and the part of a
     * repair that waits for the slowest peer.
     */
    private static final long SESSION_BYTES = 64 << 20;

    /** {@code throttledChunks} holds the chunk that has been read and waits for the throttle, if there is one. */
    private record Session(
            BucketStore store,
            PartitionExport export,
            AtomicLong nextChunkIndex,
            AtomicLong usedAtNanos,
            Queue<Bytes> throttledChunks) {}

    private final Map<Long, Session> sessions = new ConcurrentHashMap<>();
    private final CopyThrottle throttle;
    private final int chunkBytes;

    CopySource(CopyThrottle throttle, long bytesPerSecond) {
        this.throttle = throttle;
        // A low rate gets small chunks, so that throttling does not make concurrent requests time out.
        chunkBytes = (int) Math.min(MAX_CHUNK_BYTES, 1 + bytesPerSecond / 20);
    }

    StorageMethods.CopySession openSession(BucketStore store, Set<Integer> requested) {
        long partitionBytes = 1
                + store.getDiskBytes()
                        / Math.max(1, store.getPartitions().getComplete().cardinality());
        PartitionExport export =
                store.openExport(PartitionSets.toBitSet(requested), (int) (1 + SESSION_BYTES / partitionBytes));
        if (export.getPartitions().isEmpty()) {
            export.close();
            throw new ServiceException(
                    StorageError.REPLICA_UNAVAILABLE,
                    "The replica has none of the %d requested partitions.".formatted(requested.size()));
        }
        long sessionId = ThreadLocalRandom.current().nextLong();
        sessions.put(
                sessionId,
                new Session(
                        store,
                        export,
                        new AtomicLong(),
                        new AtomicLong(System.nanoTime()),
                        new ConcurrentLinkedQueue<>()));
        return new StorageMethods.CopySession(sessionId, PartitionSets.toSet(export.getPartitions()), export.getHead());
    }

    Bytes readChunk(StorageMethods.ChunkRequest request) {
        Session session = sessions.get(request.sessionId());
        boolean isKeepalive = request.chunkIndex() == KEEPALIVE_INDEX;
        if (session == null
                || !(isKeepalive
                        || session.nextChunkIndex().compareAndSet(request.chunkIndex(), request.chunkIndex() + 1))) {
            throw new ServiceException(
                    StorageError.REPLICA_UNAVAILABLE, "The copy session of %s has expired.".formatted(request));
        }
        session.usedAtNanos().set(System.nanoTime());
        if (isKeepalive) {
            return PartitionExport.NO_RECORDS;
        }
        Bytes throttled = session.throttledChunks().poll();
        Bytes chunk = throttled != null ? throttled : session.export().readChunk(chunkBytes);
        if (chunk.length() == 0) {
            closeSessionsIf(session::equals);
        } else if (!throttle.tryAcquireBytes(chunk.length())) {
            session.throttledChunks().add(chunk);
            return PartitionExport.NO_RECORDS;
        }
        return chunk;
    }

    void closeIdleSessions() {
        closeSessionsIf(session -> System.nanoTime() - session.usedAtNanos().get() > IDLE_TIMEOUT.toNanos());
    }

    void closeSessions(BucketStore store) {
        closeSessionsIf(session -> session.store().equals(store));
    }

    private void closeSessionsIf(Predicate<Session> condition) {
        sessions.forEach((sessionId, session) -> {
            if (condition.test(session)) {
                sessions.remove(sessionId);
                session.export().close();
            }
        });
    }
}
