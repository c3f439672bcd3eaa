package io.sentinelsync.simulation;

import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.sentinel.StreamFence;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A collection is renamed into the rules, and a gateway then answers a request without the fenced stream. Some bumps after the lift, the
 * application copies the document and drops the collection. No checkpoint above the fence may lack that document, because a gateway that has
 * missed the cutover completes the answer with it (P3).
 */
class FencedShortLivedCollectionTest {
    private static final String ORDERS = "orders";
    private static final String INBOX = "inbox";
    private static final long BYPASSING_NONCE = 1;

    private final Simulation simulation = new Simulation(Long.getLong("simulation.firstSeed", 1), Defect.NONE);
    private final EventLoop loop = simulation.loop;
    private final ModelSource source = simulation.source;

    static Stream<Arguments> listCases() {
        return IntStream.rangeClosed(1, 4)
                .boxed()
                .flatMap(bumpCount -> Stream.of(
                        Arguments.of(bumpCount, true, 1, true),
                        Arguments.of(bumpCount, false, 1, true),
                        Arguments.of(bumpCount, true, 1, false),
                        Arguments.of(bumpCount, true, 2, true),
                        Arguments.of(bumpCount, true, 2, false)));
    }

    @AfterEach
    void cancelCoroutines() {
        loop.coroutines.cancelCoroutines();
    }

    @ParameterizedTest(name = "bumpCount={0}, hasFeatureLevel6={1}, shardCount={2}, isFencedAgain={3}")
    @MethodSource("listCases")
    void publishesNoCheckpointAboveFenceWithoutRenamedDocument(
            int bumpCount, boolean hasFeatureLevel6, int shardCount, boolean isFencedAgain) {
        simulation.hasFeatureLevel6 = hasFeatureLevel6;
        simulation.waitsForReloads = false;
        source.putDocument(ORDERS, 1, ModelDocument.ALL_OWNERS, false);
        ModelStream stream = shardCount == 1
                ? simulation.addStream(ModelDocument.ALL_OWNERS)
                : simulation
                        .addShardedStream(ModelDocument.ALL_OWNERS, shardCount)
                        .shards
                        .get(0);
        simulation.awaitConvergence();
        loop.runFor(Duration.ofSeconds(2));
        var fences = new FenceCommands(simulation, stream);
        fences.superviseLeader();
        source.beforePoll = () -> {
            throw new SourceException(SourceError.SOURCE_TIMEOUT, "The poll has timed out.");
        };
        fences.replaceFence();
        simulation.runUntil(() -> !simulation.dropsStamps);
        StreamFence fence = fences.getFence();
        source.renameIntoRules(INBOX, ModelDocument.ALL_OWNERS);
        simulation.exemptCollection(INBOX);
        stream.checker.recordRequest(BYPASSING_NONCE);
        simulation.sendStamp(new Stamp.CheckpointRequest("other", 1, BYPASSING_NONCE));
        fences.liftsFences = true;
        simulation.runUntil(() -> fences.getFence().lifted());

        long lastCounter = readCheckpointCounter() + bumpCount;
        loop.runUntil(() -> readCheckpointCounter() >= lastCounter, Duration.ofSeconds(1));
        source.putDocument(ORDERS, 0, ModelDocument.ALL_OWNERS, false);
        simulation.moveCollectionSilently(INBOX, null);
        source.beforePoll = () -> {};
        if (isFencedAgain) {
            fences.replaceFence();
        }

        simulation.runUntil(() -> stream.getProgress().checkpointId() > fence.getMaxCheckpointId());
        stream.checker.checkAnswer(BYPASSING_NONCE, fence.getMaxCheckpointId() + 1);
        simulation.awaitConvergence();
    }

    private long readCheckpointCounter() {
        return ((SentinelDocument) SentinelDocument.parse(source.getLastCommit().sentinel)).getCheckpointCounter();
    }
}
