package io.sentinelsync.sentinel.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.sentinel.Registration;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.sentinel.Stamp.CheckpointRequest;
import io.sentinelsync.sentinel.protocol.RoundScheduler.Bump;
import io.sentinelsync.sentinel.protocol.RoundScheduler.StartedRound;
import io.sentinelsync.source.CatalogExpectation;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.Round;
import io.sentinelsync.source.RoundRequest;
import io.sentinelsync.source.RoundResult;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Rounds at feature level 6 and on a sharded source. {@link FollowUpSchedulingTest} has those of level 7. */
class RoundSchedulerTest {
    private static final NodeId LEADER = new NodeId("node-1");
    private static final Registration ORDERS = createRegistration(1, "orders");
    private static final Registration PARTS = createRegistration(3, "parts");
    private static final Stamp FIRST = new CheckpointRequest("orders", 1, 1);
    private static final Stamp SECOND = new CheckpointRequest("orders", 1, 2);
    private static final Stamp BARRIER = new Stamp.Barrier(ORDERS.shardId(), 3);
    private static final Round FIRST_ROUND =
            new Round(CompletableFuture.completedFuture(new RoundResult(Set.of(1L), Set.of())), "connection");
    private static final Round SECOND_ROUND =
            new Round(CompletableFuture.completedFuture(new RoundResult(Set.of(2L), Set.of())), "connection");
    private static final AcknowledgedBump ACKNOWLEDGED =
            new AcknowledgedBump(new SentinelId(1, 1, 1), FIRST_ROUND.getResult());

    private final BumpScheduler bumps = new BumpScheduler(Duration.ZERO, 10);
    private final RoundScheduler rounds = new RoundScheduler(bumps, () -> false, () -> 0);

    @Test
    void delaysNoRequestUntilStreamRegisters() {
        bumps.addStamp(FIRST);

        assertThat(rounds.startRound(0)).isNull();
        assertThat(rounds.startBump(0)).isEqualTo(new Bump(List.of(FIRST), null, List.of()));
    }

    @Test
    void holdsBarriersOfShardedSourceForRoundThatStartsAfterThem() {
        bumps.addStamp(BARRIER);
        rounds.markSharded();
        assertThat(rounds.startBump(0)).isNull();
        StartedRound started = rounds.startRound(0);
        bumps.addStamp(new Stamp.Barrier(ORDERS.shardId(), 4));

        rounds.finishRound(started, FIRST_ROUND, 0);

        assertThat(rounds.startBump(0)).isEqualTo(new Bump(List.of(BARRIER), FIRST_ROUND, List.of()));
    }

    @Test
    void followsEachBumpOfShardedSourceWithOneRoundThatAlsoServesWaitingStamps() {
        rounds.markSharded();
        bumps.addStamp(FIRST);
        rounds.finishRound(rounds.startRound(0), FIRST_ROUND, 0);
        Bump first = rounds.startBump(0);
        bumps.addStamp(SECOND);
        bumps.completeBump();
        assertThat(rounds.completeBump(first, ACKNOWLEDGED, 0)).isCompleted();

        StartedRound following = rounds.startRound(0);
        assertThat(rounds.startRound(0)).isNull();
        rounds.finishRound(following, SECOND_ROUND, 0);
        Bump second = rounds.startBump(0);
        assertThat(second).isEqualTo(new Bump(List.of(SECOND), SECOND_ROUND, List.of()));
        assertThat(rounds.startRound(0)).isNull();

        bumps.completeBump();
        assertThat(rounds.completeBump(second, ACKNOWLEDGED, 0)).isCompleted();
        assertThat(rounds.startRound(0)).isNotNull();
    }

    @Test
    void givesBumpOfShardedSourceNoEarlierRoundAfterItsOwnHasFailed() {
        rounds.markSharded();
        bumps.addStamp(FIRST);
        rounds.finishRound(rounds.startRound(0), FIRST_ROUND, 0);
        bumps.addStamp(BARRIER);

        rounds.finishRound(rounds.startRound(0), Round.NONE, 0);

        assertThat(rounds.startBump(0)).isEqualTo(new Bump(List.of(FIRST, BARRIER), null, List.of()));
    }

    @Test
    void keepsRequestThatArrivesDuringRoundOutOfItsBump() {
        StartedRound first = startRoundFor(FIRST);
        StartedRound second = startRoundFor(SECOND);
        assertThat(rounds.startBump(0)).isNull();

        rounds.finishRound(first, FIRST_ROUND, 0);

        assertThat(rounds.startBump(0)).isEqualTo(new Bump(List.of(FIRST), FIRST_ROUND, List.of(LEADER)));
        rounds.finishRound(second, SECOND_ROUND, 0);
        assertThat(bumps.completeBump()).isEqualTo(1);
        assertThat(rounds.startBump(0)).isEqualTo(new Bump(List.of(SECOND), SECOND_ROUND, List.of(LEADER)));
    }

    @Test
    void ignoresRoundThatLaterOneHasOvertaken() {
        StartedRound first = startRoundFor(FIRST);
        rounds.finishRound(startRoundFor(SECOND), SECOND_ROUND, 0);

        rounds.finishRound(first, FIRST_ROUND, 0);

        assertThat(rounds.startBump(0)).isEqualTo(new Bump(List.of(FIRST, SECOND), SECOND_ROUND, List.of(LEADER)));
    }

    @Test
    void startsAtMostThreeRoundsBetweenBumps() {
        for (int nonce = 10; nonce < 13; nonce++) {
            rounds.finishRound(startRoundFor(new CheckpointRequest("orders", 1, nonce)), FIRST_ROUND, 0);
        }
        bumps.addStamp(FIRST);

        assertThat(rounds.startRound(0)).isNull();
        assertThat(rounds.startBump(0).stamps()).hasSize(3);
        assertThat(rounds.startRound(0)).isNotNull();
    }

    @Test
    void spacesOverlappingRoundsLikeBumps() {
        var pacedBumps = new BumpScheduler(Duration.ofNanos(10), 10);
        var pacedRounds = new RoundScheduler(pacedBumps, () -> false, () -> 0);
        pacedRounds.registerExpectation(ORDERS, 0);
        pacedBumps.addStamp(FIRST);
        assertThat(pacedRounds.startRound(0)).isNotNull();
        pacedBumps.addStamp(SECOND);

        assertThat(pacedRounds.startRound(9)).isNull();
        assertThat(pacedRounds.startRound(10)).isNotNull();
    }

    @Test
    void sendsBarrierDuringRoundAndAcknowledgesStampsInOrder() {
        startRoundFor(FIRST);
        bumps.addStamp(BARRIER);

        assertThat(rounds.startBump(0)).isEqualTo(new Bump(List.of(BARRIER), null, List.of()));
        bumps.failBump();
        assertThat(rounds.startBump(0)).isEqualTo(new Bump(List.of(BARRIER), null, List.of()));

        assertThat(bumps.completeBump()).as("the last written sequence number").isZero();
    }

    @Test
    void runsNoRoundForBarriers() {
        rounds.registerExpectation(ORDERS, 0);
        bumps.addStamp(BARRIER);

        assertThat(rounds.startRound(0)).isNull();
    }

    @Test
    void releasesLaterRequestsWhileNoBumpIsAcknowledged() {
        rounds.finishRound(startRoundFor(FIRST), FIRST_ROUND, 0);
        assertThat(rounds.startBump(0)).isNotNull();
        bumps.addStamp(SECOND);
        bumps.failBump();

        rounds.finishRound(rounds.startRound(0), null, 0);

        assertThat(rounds.startBump(0)).isEqualTo(new Bump(List.of(FIRST, SECOND), null, List.of(LEADER)));
    }

    @Test
    void readsKeysOnlyOfStreamsThatRequestsWaitFor() {
        rounds.registerExpectation(PARTS, 0);

        assertThat(startRoundFor(CheckpointRequest.createRoundRequest(PARTS.shardId(), 1))
                        .request())
                .isEqualTo(new RoundRequest(List.of(PARTS.expectation()), List.of(ORDERS.expectation())));
    }

    @Test
    void discardsRegistrationThatIsNotRepeated() {
        long laterNanos = Registration.REFRESH_INTERVAL.multipliedBy(4).toNanos();
        rounds.registerExpectation(PARTS, 0);
        rounds.registerExpectation(ORDERS, laterNanos);
        bumps.addStamp(FIRST);

        assertThat(rounds.startRound(laterNanos).request())
                .isEqualTo(new RoundRequest(List.of(ORDERS.expectation()), List.of()));
    }

    private StartedRound startRoundFor(Stamp request) {
        rounds.registerExpectation(ORDERS, 0);
        bumps.addStamp(request);
        StartedRound round = rounds.startRound(0);
        assertThat(round).isNotNull();
        return round;
    }

    private static Registration createRegistration(long shardId, String name) {
        return new Registration(
                LEADER,
                new ShardId(shardId),
                name,
                new CatalogExpectation(CollectionFilter.of(List.of(name), List.of()), Map.of(), Map.of()));
    }
}
