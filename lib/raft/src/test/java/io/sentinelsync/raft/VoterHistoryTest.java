package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.core.Codec;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VoterHistoryTest {
    private static final Codec<VoterHistory> CODEC = new Codec<>(VoterHistory::writeTo, VoterHistory::readFrom);

    @Test
    void reportsForkOnlyForFounderThatResumedFromDiskBeforeGrowth(@TempDir Path directory) throws IOException {
        try (var group = new TestGroup(directory, 1)) {
            group.awaitConvergence();
            group.stopNodes(0);
            group.backUpDisk(0);
            group.startNodes(0, 1, 2);
            group.callLeader(log -> log.setMembers(group.getMembers(0, 1, 2)));
            group.awaitConvergence();
            assertThat(readHistory(group, 0).isForkOf(readHistory(group, 1))).isFalse();

            group.stopNodes(0, 1, 2);
            group.restoreDisk(0);
            group.startNodes(0);
            group.awaitLeader();
            group.startNodes(1);

            await().atMost(TestGroup.TIMEOUT).until(() -> readHistory(group, 0).isForkOf(readHistory(group, 1)));
            assertThat(readHistory(group, 1).isForkOf(readHistory(group, 0))).isFalse();
        }
    }

    private static VoterHistory readHistory(TestGroup group, int nodeIndex) {
        RaftHost host = group.getNode(nodeIndex).host();
        long groupId = host.listStoredGroups().iterator().next();
        return CODEC.decode(CODEC.encode(host.getVoterHistory(groupId)));
    }
}
