package io.sentinelsync.raft;

import java.lang.reflect.Field;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.util.AwaitToRun;

/** Controls the thread with which Ratis 3.3.1 evicts the segments of a log from the heap. Ratis has no accessor for it. */
final class CacheEviction {
    private CacheEviction() {}

    /** Must be called before {@code log} closes, without its lock: closing joins the thread while holding the lock that it needs. */
    static void stopThread(RaftLog log) {
        getThread(log).close();
    }

    /**
     * Ratis evicts only when it starts or loads a segment, and only applied entries. All segments of a large entry would therefore stay
     * until the log has grown by another segment. Does not block.
     */
    static void requestEviction(RaftLog log) {
        getThread(log).signal();
    }

    private static AwaitToRun getThread(RaftLog log) {
        try {
            Field field = SegmentedRaftLog.class.getDeclaredField("cacheEviction");
            field.setAccessible(true);
            return (AwaitToRun) field.get(log);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This Ratis version has no SegmentedRaftLog.cacheEviction", e);
        }
    }
}
