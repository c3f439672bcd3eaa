package io.sentinelsync.replicator.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.replicator.protocol.ChunkRequest;
import io.sentinelsync.replicator.protocol.ChunkRequest.Priority;
import io.sentinelsync.source.KeyRange;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadPlannerTest {
    @Test
    void startsImmediateReadBeforeReadsThatHaveWaitedLonger() {
        Participant background = createParticipant(1, Priority.BACKGROUND);
        Participant urgent = createParticipant(2, Priority.URGENT);
        Participant immediate = createParticipant(3, Priority.IMMEDIATE);

        assertThat(ReadPlanner.planRead(List.of(background, urgent, immediate)).members())
                .containsExactly(immediate);
        assertThat(ReadPlanner.planRead(List.of(background, urgent)).members()).containsExactly(urgent);
    }

    @Test
    void sharesNoReadOfTail() {
        Participant other = createParticipant(2, Priority.URGENT);
        var earlier = new Participant(new ShardId(1), other.request.withTailPreference(), 1, 3);
        var later = new Participant(new ShardId(3), other.request.withTailPreference(), 3, 3);

        assertThat(ReadPlanner.planRead(List.of(earlier, other, later)).members())
                .containsExactly(earlier);
        assertThat(ReadPlanner.planRead(List.of(other, later)).members()).containsExactly(other);
    }

    @Test
    void waitsForOtherShardOfStreamAtEveryPriority() {
        var request =
                new ChunkRequest(List.of(new PendingRange("orders", KeyRange.ALL, 1, 0)), 1, true, Priority.IMMEDIATE);
        var first = new Participant(ShardId.of(new StreamId(1), 0, 2), request, 1, 3);
        var second = new Participant(ShardId.of(new StreamId(1), 1, 2), request, 2, 3);

        second.enterPhase(Participant.Phase.EXPECTED, 3);
        assertThat(ReadPlanner.planRead(List.of(first, second))).isNull();

        second.enterPhase(Participant.Phase.WAITING, 4);
        assertThat(ReadPlanner.planRead(List.of(first, second)).members()).containsExactly(first, second);
    }

    private static Participant createParticipant(int queuedAtNanos, Priority priority) {
        var range = new PendingRange("collection" + queuedAtNanos, KeyRange.ALL, 1, 0);
        return new Participant(
                new ShardId(queuedAtNanos), new ChunkRequest(List.of(range), 1, true, priority), queuedAtNanos, 3);
    }
}
