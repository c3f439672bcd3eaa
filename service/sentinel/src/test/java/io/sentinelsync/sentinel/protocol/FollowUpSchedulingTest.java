package io.sentinelsync.sentinel.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.sentinel.Registration;
import io.sentinelsync.sentinel.RoundOrder;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.sentinel.Stamp.CheckpointRequest;
import io.sentinelsync.sentinel.protocol.RoundScheduler.Bump;
import io.sentinelsync.sentinel.protocol.RoundScheduler.StartedRound;
import io.sentinelsync.source.CatalogExpectation;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.Round;
import io.sentinelsync.source.RoundRequest;
import io.sentinelsync.source.RoundResult;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.bson.BsonInt32;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The rounds that the writer adds after bumps at feature level 7. The nonce of each bump is ten times its counter. */
class FollowUpSchedulingTest {
    private static final long WRITE_NANOS = 100;
    private static final Stamp FIRST = new CheckpointRequest("orders", 1, 1);
    private static final Stamp SECOND = new CheckpointRequest("orders", 1, 2);
    private static final Stamp FIRST_FOLLOW_UP = CheckpointRequest.createRoundRequest(new ShardId(1), 10);
    private static final SentinelId FIRST_BUMP = new SentinelId(1, 1, 10);
    private static final CatalogExpectation ORDERS = createExpectation(1, "orders", "parts");
    private static final CatalogExpectation ABSENT =
            new CatalogExpectation(CollectionFilter.of(List.of("absent"), List.of()), Map.of(), Map.of());
    private static final Round ROUND = createRound(new RoundResult(Set.of(ABSENT.getHash()), Set.of()));

    private long connectionGeneration;
    private boolean hasFeatureLevel7 = true;
    private long counter;
    private long nowNanos;

    private final BumpScheduler bumps = new BumpScheduler(Duration.ZERO, 10);
    private final RoundScheduler rounds = new RoundScheduler(bumps, () -> hasFeatureLevel7, () -> connectionGeneration);

    @BeforeEach
    void registerOrders() {
        registerExpectation(1, "orders", ORDERS);
    }

    @Test
    void writesRequestAtOnceAndFollowsItWithOneRoundAndOneBump() {
        bumps.addStamp(FIRST);
        assertThat(rounds.startRound(nowNanos)).isNull();
        assertThat(writeBump(FIRST)).isEqualTo(new RoundOrder(null, Set.of("orders"), Set.of(ORDERS.getHash())));

        StartedRound started = rounds.startRound(nowNanos);
        assertThat(started.request().awaited()).containsExactly(ORDERS);
        rounds.finishRound(started, ROUND, nowNanos);

        assertThat(writeBump(FIRST_FOLLOW_UP)).isEqualTo(new RoundOrder(FIRST_BUMP, Set.of(), Set.of()));
        assertThat(rounds.startRound(nowNanos)).isNull();
        assertThat(rounds.startBump(nowNanos)).isNull();
    }

    @Test
    void addsNoFollowUpAndReportsNoOrderBelowLevel7() {
        hasFeatureLevel7 = false;
        registerOrders();
        bumps.addStamp(FIRST);
        assertThat(rounds.startBump(nowNanos)).isNull();
        rounds.finishRound(rounds.startRound(nowNanos), ROUND, nowNanos);

        assertThat(writeBump(FIRST)).isEqualTo(RoundOrder.BEFORE_BUMP);
        assertThat(rounds.startRound(nowNanos)).isNull();
    }

    @Test
    void namesNoBumpThatWasAcknowledgedDuringRound() {
        StartedRound started = startFirstFollowUp();
        nowNanos += WRITE_NANOS;
        bumps.addStamp(SECOND);
        writeBump(SECOND);

        rounds.finishRound(started, ROUND, nowNanos);
        nowNanos += WRITE_NANOS;

        assertThat(writeBump(FIRST_FOLLOW_UP).followedBump()).isEqualTo(FIRST_BUMP);
    }

    @Test
    void namesNoBumpOfEarlierConnection() {
        bumps.addStamp(FIRST);
        writeBump(FIRST);
        connectionGeneration++;

        rounds.finishRound(rounds.startRound(nowNanos), ROUND, nowNanos);

        assertThat(writeBump(FIRST_FOLLOW_UP).followedBump()).isNull();
    }

    @Test
    void defersBumpUntilFollowUpEndsIfRoundsAreShorterThanWrites() {
        StartedRound started = startFirstFollowUp();
        bumps.addStamp(SECOND);
        assertThat(bumps.getDelayNanos(nowNanos)).hasValue(WRITE_NANOS);

        rounds.finishRound(started, ROUND, nowNanos);

        assertThat(writeBump(FIRST_FOLLOW_UP, SECOND))
                .isEqualTo(new RoundOrder(FIRST_BUMP, Set.of("orders"), Set.of(ORDERS.getHash())));
    }

    @Test
    void defersNoBumpIfRoundsAreLongerThanWrites() {
        StartedRound started = startFirstFollowUp();
        nowNanos += 2 * WRITE_NANOS;
        rounds.finishRound(started, ROUND, nowNanos);
        bumps.addStamp(SECOND);
        writeBump(FIRST_FOLLOW_UP, SECOND);
        assertThat(rounds.startRound(nowNanos)).isNotNull();

        bumps.addStamp(FIRST);

        assertThat(bumps.getDelayNanos(nowNanos)).hasValue(0);
    }

    @Test
    void holdsOnlyRequestsOfRulesThatCanSelectNewCollection() {
        registerExpectation(3, "absent", ABSENT);
        Stamp held = new CheckpointRequest("absent", 1, 3);
        bumps.addStamp(held);
        StartedRound started = rounds.startRound(nowNanos);
        assertThat(rounds.startBump(nowNanos)).isNull();
        bumps.addStamp(FIRST);

        rounds.finishRound(started, ROUND, nowNanos);

        assertThat(writeBump(held, FIRST))
                .isEqualTo(new RoundOrder(null, Set.of("orders"), Set.of(ORDERS.getHash(), ABSENT.getHash())));
    }

    @Test
    void addsNoFollowUpIfRoundBeforeRequestsHasListedNothing() {
        registerExpectation(1, "orders", ABSENT);
        bumps.addStamp(FIRST);
        rounds.finishRound(rounds.startRound(nowNanos), createRound(RoundResult.EMPTY), nowNanos);

        assertThat(writeBump(FIRST).followUpHashes()).isEmpty();
        assertThat(rounds.startRound(nowNanos)).isNull();
    }

    @Test
    void readsKeysOfOtherStreamsThatNeedNoFurtherQuery() {
        CatalogExpectation sharing = createExpectation(2, "parts");
        CatalogExpectation other = createExpectation(2, "parts", "users");
        registerExpectation(3, "sharing", sharing);
        registerExpectation(5, "other", other);
        registerExpectation(7, "absent", ABSENT);

        assertThat(startFirstFollowUp().request())
                .isEqualTo(new RoundRequest(List.of(ORDERS, sharing), List.of(other, ABSENT)));
    }

    private StartedRound startFirstFollowUp() {
        bumps.addStamp(FIRST);
        writeBump(FIRST);
        return rounds.startRound(nowNanos);
    }

    private RoundOrder writeBump(Stamp... expectedStamps) {
        Bump bump = rounds.startBump(nowNanos);
        assertThat(bump.stamps()).containsExactly(expectedStamps);
        nowNanos += WRITE_NANOS;
        counter++;
        var acknowledged = new AcknowledgedBump(new SentinelId(1, counter, 10 * counter), ROUND.getResult());
        RoundOrder order =
                rounds.completeBump(bump, acknowledged, nowNanos).join().order();
        bumps.completeBump();
        return order;
    }

    private void registerExpectation(long shardId, String ruleSet, CatalogExpectation expectation) {
        rounds.registerExpectation(
                new Registration(new NodeId("node-1"), new ShardId(shardId), ruleSet, expectation), nowNanos);
    }

    private static Round createRound(RoundResult result) {
        return new Round(CompletableFuture.completedFuture(result), "connection");
    }

    private static CatalogExpectation createExpectation(int key, String... collections) {
        List<String> names = List.of(collections);
        return new CatalogExpectation(
                CollectionFilter.of(names, List.of()),
                Maps.toMap(names, name -> "identity"),
                Maps.toMap(names, name -> DocumentKey.fromBsonValue(new BsonInt32(key))));
    }
}
