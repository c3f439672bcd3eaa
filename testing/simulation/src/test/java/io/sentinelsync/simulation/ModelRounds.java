package io.sentinelsync.simulation;

import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.Round;
import io.sentinelsync.source.RoundRequest;
import io.sentinelsync.source.RoundRunner;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/** One writer's rounds: the production {@link RoundRunner}, with a delay before and after each read of the model source. */
final class ModelRounds {
    private static final Duration DEADLINE = Duration.ofMillis(100);

    /** Stands for a server that is no longer the primary, and so acknowledges no bump. */
    private static final Object DEPOSED_CONNECTION = new Object();

    private final Simulation simulation;
    private final EventLoop loop;
    private final ModelSource source;
    private final RoundRunner runner = new RoundRunner();

    /** Runs when a round's key queries have ended, before its bump. */
    Runnable afterRound = () -> {};

    /** Sends the reply of a read. A test replaces it to delay that reply. */
    Executor replySender;

    int roundCount;

    private ModelSource.Commit previousStartState;

    ModelRounds(Simulation simulation) {
        this.simulation = simulation;
        loop = simulation.loop;
        source = simulation.source;
        replySender = loop::sendMessage;
    }

    CompletableFuture<Round> startRound(RoundRequest request) {
        roundCount++;
        if (!source.hasSilentChanges) {
            return CompletableFuture.completedFuture(Round.NONE);
        }
        boolean isDeposed = source.frozenReadState != null || (source.maxReadLagCommits > 0 && loop.drawChance(0.1));
        Object connection = isDeposed ? DEPOSED_CONNECTION : source.getConnectionGeneration();
        ModelSource.Commit staleState = isDeposed ? source.drawRecentCommit(source.maxReadLagCommits) : null;
        if (simulation.defect == Defect.CHECK_PRECEDES_BUMP && !isDeposed) {
            staleState = previousStartState;
        }
        previousStartState = source.getLastCommit();
        return runner.startRound(request, new Reads(staleState), connection).thenApply(round -> {
            afterRound.run();
            return round;
        });
    }

    /** Call it when the source applies the bump of {@code round}. */
    void checkConnection(Round round) {
        if (!isCurrent(round.getConnection())) {
            round.discardResult();
        }
    }

    private boolean isCurrent(Object connection) {
        return connection.equals(source.getConnectionGeneration())
                || simulation.defect == Defect.ROUND_SURVIVES_RECONNECTION;
    }

    private final class Reads implements RoundRunner.Reads {
        private final ModelSource.Commit staleState;
        private final ModelSource.Commit stateAtStart = source.getLastCommit();
        private final Object connectionAtStart = source.getConnectionGeneration();

        Reads(ModelSource.Commit staleState) {
            this.staleState = staleState;
        }

        @Override
        public int getMaxCollectionsPerQuery() {
            return 2;
        }

        @Override
        public CompletableFuture<SetMultimap<String, DocumentKey>> findKeys(SetMultimap<String, DocumentKey> keys) {
            return readSource(state -> {
                return TreeMultimap.create(Multimaps.filterEntries(
                        keys,
                        key -> source.hidesMissingKeys
                                || state.findDocument(
                                                key.getKey(),
                                                key.getValue()
                                                        .toBsonValue()
                                                        .asNumber()
                                                        .intValue())
                                        != null));
            });
        }

        @Override
        public CompletableFuture<Map<String, String>> listCollections() {
            return readSource(state -> {
                if (!isCurrent(connectionAtStart)) {
                    throw new SourceException(
                            SourceError.SOURCE_UNAVAILABLE, "The listing has used another connection.");
                }
                ModelSource.Commit listed = simulation.defect == Defect.ROUND_IS_NOT_ORDERED ? stateAtStart : state;
                return Map.copyOf(Maps.transformValues(
                        listed.collections, stored -> source.reportsIdentities ? stored.identity() : ""));
            });
        }

        @Override
        public <T> CompletableFuture<T> applyDeadline(CompletableFuture<T> wait) {
            loop.scheduleTask(DEADLINE, () -> wait.completeExceptionally(new TimeoutException()));
            return wait;
        }

        private <T> CompletableFuture<T> readSource(Function<ModelSource.Commit, T> read) {
            var reply = new CompletableFuture<T>();
            loop.sendMessage(() -> {
                try {
                    source.beforeCheck.run();
                    source.checkAvailable();
                    T value = read.apply(staleState != null ? staleState : source.getLastCommit());
                    replySender.execute(() -> reply.complete(value));
                } catch (SourceException e) {
                    loop.sendMessage(() -> reply.completeExceptionally(e));
                }
            });
            return reply;
        }
    }
}
