package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.util.Arrays;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.util.AutoCloseableLock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class LogCloseTest {
    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void closesWhileReadsTriggerCacheEviction(@TempDir Path directory) throws Exception {
        try (var group = new TestGroup(directory, 1)) {
            group.getNode(0).state().purgeHold = 0;
            long lastIndex = group.commitEntries(12, 4 << 20);
            var log = (RatisLog) group.getNode(0).log();
            var ratisLog = (RaftLogBase) log.getRunningMember().getDivision().getRaftLog();
            var closer = new Thread(log::close);

            // The read lock makes the close, and then the eviction, queue for the write lock.
            AutoCloseableLock readLock = ratisLog.readLock();
            try (readLock) {
                closer.start();
                await().atMost(TestGroup.TIMEOUT).until(() -> isClosing(ratisLog));
                for (long index = 1; index <= lastIndex; index++) {
                    ratisLog.get(index);
                }
            }

            closer.join(TestGroup.TIMEOUT.toMillis());
            assertThat(closer.isAlive()).as("the close is still blocked").isFalse();
        }
    }

    private static boolean isClosing(RaftLogBase ratisLog) {
        return Thread.getAllStackTraces().values().stream()
                .flatMap(Arrays::stream)
                .anyMatch(
                        frame -> frame.getClassName().equals(ratisLog.getClass().getName())
                                && frame.getMethodName().equals("close"));
    }
}
