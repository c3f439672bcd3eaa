package io.sentinelsync.raft;

import java.lang.reflect.Field;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.util.AwaitToRun;

/** Avoids a deadlock in Ratis 3.3.1: closing a log joins its eviction thread while holding the lock that the thread needs. */
final class CacheEviction {
    private CacheEviction() {}

    /** Must be called before {@code log} closes, without its lock. Ratis has no accessor for the thread. */
    static void stopThread(RaftLog log) {
        try {
            Field field = SegmentedRaftLog.class.getDeclaredField("cacheEviction");
            field.setAccessible(true);
            ((AwaitToRun) field.get(log)).close();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This Ratis version has no SegmentedRaftLog.cacheEviction", e);
        }
    }
}
