package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.Objects;
import org.apache.ratis.server.RaftServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ratis's election thread counts the votes without the server lock, and can obtain that lock in a later term. */
class StaleElectionTest {
    @Test
    void candidateWithoutVotesOfCurrentTermAppendsNothingAndRejoins(@TempDir Path directory)
            throws IOException, NoSuchMethodException {
        var network = new FaultyNetwork(0);
        try (var group = new TestGroup(directory, 3, network, (index, entry) -> {})) {
            group.awaitConvergence();
            network.dropsRequestSilently = request -> !(request instanceof RaftProtocol.ProbeRequest);
            group.stopNodes(0);
            group.startNodes(0);
            RatisMember member = await().atMost(TestGroup.TIMEOUT)
                    .ignoreExceptions()
                    .until(((RatisLog) group.getNode(0).log())::getRunningMember, Objects::nonNull);
            RaftServer.Division division = member.getDivision();
            Method changeToLeader = division.getClass().getDeclaredMethod("changeToLeader");
            changeToLeader.setAccessible(true);

            await().atMost(TestGroup.TIMEOUT).until(() -> {
                synchronized (division) {
                    if (!division.getInfo().isCandidate()) {
                        return false;
                    }
                    EntryId lastEntry = member.getLastEntry();

                    Throwable failure = catchThrowable(() -> changeToLeader.invoke(division));

                    assertThat(member.getLastEntry()).isEqualTo(lastEntry);
                    assertThat(failure).rootCause().hasMessageContaining("no majority");
                    return true;
                }
            });

            network.dropsRequestSilently = request -> false;
            group.awaitConvergence();
        }
    }
}
