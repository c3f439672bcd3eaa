package io.sentinelsync.source.mongo;

import com.mongodb.ServerAddress;
import com.mongodb.event.ServerHeartbeatSucceededEvent;
import com.mongodb.event.ServerMonitorListener;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.bson.BsonBoolean;
import org.bson.BsonDateTime;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;

/**
 * Tracks heartbeats and failures per server. The driver keeps selecting a server after a read timeout, and notices a
 * frozen one only after its connect timeout. Thread-safe.
 */
final class ServerHealth implements ServerMonitorListener {
    static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(250);
    private static final long SILENCE_NANOS = Duration.ofMillis(700).toNanos();
    private static final long FAILURE_MEMORY_NANOS = Duration.ofSeconds(5).toNanos();

    private final long startNanos = System.nanoTime();
    private final Map<ServerAddress, Long> lastHeartbeatNanos = new ConcurrentHashMap<>();
    private final Map<ServerAddress, Long> lastFailureNanos = new ConcurrentHashMap<>();
    private final MemberLag memberLag = new MemberLag();
    private volatile long lastWritableNanos = startNanos;
    private volatile long clockOffsetMillis;

    @Override
    public void serverHeartbeatSucceeded(ServerHeartbeatSucceededEvent event) {
        long nowNanos = System.nanoTime();
        ServerAddress server = event.getConnectionId().getServerId().getAddress();
        lastHeartbeatNanos.put(server, nowNanos);
        BsonDocument hello = event.getReply();
        if (hello.get("lastWrite") instanceof BsonDocument lastWrite
                && lastWrite.get("majorityOpTime") instanceof BsonDocument opTime
                && opTime.get("ts") instanceof BsonTimestamp timestamp) {
            // The offset keeps the order of the unsigned value in a signed long.
            memberLag.recordPosition(server, timestamp.getValue() + Long.MIN_VALUE, nowNanos);
        }
        if (isWritable(hello)) {
            lastWritableNanos = nowNanos;
            if (hello.get("localTime") instanceof BsonDateTime time) {
                clockOffsetMillis = time.getValue() - System.currentTimeMillis();
            }
        }
    }

    static boolean isWritable(BsonDocument hello) {
        return BsonBoolean.TRUE.equals(hello.get("isWritablePrimary"))
                || BsonBoolean.TRUE.equals(hello.get("ismaster"));
    }

    Duration getClockOffset() {
        return Duration.ofMillis(clockOffsetMillis);
    }

    MemberLag getMemberLag() {
        return memberLag;
    }

    void recordFailure(ServerAddress server) {
        lastFailureNanos.put(server, System.nanoTime());
    }

    boolean hasWritableServer() {
        return System.nanoTime() - lastWritableNanos < SILENCE_NANOS;
    }

    boolean isSilent(ServerAddress server, long nowNanos) {
        return nowNanos - lastHeartbeatNanos.getOrDefault(server, startNanos) >= SILENCE_NANOS;
    }

    /** Returns 0 if {@code server} has not failed recently, otherwise a value that is higher for a later failure. */
    long getFailurePenalty(ServerAddress server, long nowNanos) {
        Long failureNanos = lastFailureNanos.get(server);
        return failureNanos == null ? 0 : Math.max(0, FAILURE_MEMORY_NANOS - (nowNanos - failureNanos));
    }
}
