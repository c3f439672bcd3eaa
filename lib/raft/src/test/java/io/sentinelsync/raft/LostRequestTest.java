package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.ResourceSemaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A leader that steps down closes the semaphore of its pending requests, while another thread can be applying one of them. */
class LostRequestTest {
    @Test
    void failsAppendThatRatisLosesDuringStepDownAlthoughItsEntryCommits(@TempDir Path directory) throws Exception {
        try (var group = new TestGroup(directory, 1)) {
            group.commitEntries(1, 16);
            var log = (RatisLog) group.getNode(0).log();
            RatisMember member = log.getRunningMember();
            Object requestMap = getRequestMap(member.getDivision());
            Bytes entry = TestGroup.createEntry(-1, 16);
            CompletableFuture<Bytes> result;

            // The state machine's monitor delays the apply until the semaphore is closed.
            synchronized (group.getNode(0).state()) {
                result = log.append(entry);
                ((ResourceSemaphore.Group) readField(requestMap, "resource")).close();
            }
            await().atMost(TestGroup.TIMEOUT).until(((Map<?, ?>) readField(requestMap, "map"))::isEmpty);

            member.getLeaderOperations().stepDown().join();

            assertThat(result)
                    .failsWithin(TestGroup.TIMEOUT)
                    .withThrowableOfType(ExecutionException.class)
                    .matches(failure -> ServiceException.hasCode(failure.getCause(), RaftError.NOT_LEADER));
            group.awaitConvergence();
            assertThat(group.getNode(0).state().getHashes()).containsOnlyOnce(entry.computeHash());
        }
    }

    private static Object getRequestMap(RaftServer.Division division) throws ReflectiveOperationException {
        Object leaderState = ((AtomicReference<?>) readField(readField(division, "role"), "leaderState")).get();
        return readField(readField(leaderState, "pendingRequests"), "pendingRequests");
    }

    private static Object readField(Object owner, String name) throws ReflectiveOperationException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }
}
