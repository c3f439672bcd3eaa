package io.sentinelsync.simulation;

import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.Round;
import io.sentinelsync.source.RoundRequest;
import io.sentinelsync.source.RoundResult;
import io.sentinelsync.source.RoundRunner;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.bson.BsonDocument;

/** One writer's rounds: the production {@link RoundRunner}, with a delay before and after each read of the model source. */
final class ModelRounds {
    private static final Duration DEADLINE = Duration.ofMillis(100);

    /** Stands for a server that is no longer the primary, and so acknowledges no bump. */
    private static final Object DEPOSED_CONNECTION = new Object();

    private final Simulation simulation;
    private final EventLoop loop;
    private final ModelSource source;
    private final RoundRunner runner = new RoundRunner();

    /** Runs when a round has ended, before its bump. */
    Runnable afterRound = () -> {};

    int roundCount;

    ModelRounds(Simulation simulation) {
        this.simulation = simulation;
        loop = simulation.loop;
        source = simulation.source;
    }

    CompletableFuture<Round> startRound(RoundRequest request) {
        roundCount++;
        if (!source.hasSilentChanges) {
            return CompletableFuture.completedFuture(new Round(RoundResult.EMPTY, this));
        }
        boolean isDeposed = source.frozenReadState != null || (source.maxReadLagCommits > 0 && loop.drawChance(0.1));
        Object connection = isDeposed ? DEPOSED_CONNECTION : source.getConnectionGeneration();
        ModelSource.Commit staleState = isDeposed ? source.drawRecentCommit(source.maxReadLagCommits) : null;
        return runner.runRound(request, new Reads(staleState)).thenApply(result -> {
            afterRound.run();
            return new Round(result, connection);
        });
    }

    /** Returns the fields that a bump which the source applies now may write. */
    BsonDocument addResult(Round round, BsonDocument fields) {
        return round.connection().equals(source.getConnectionGeneration())
                        || simulation.defect == Defect.ROUND_SURVIVES_RECONNECTION
                ? round.result().addTo(fields)
                : fields;
    }

    private final class Reads implements RoundRunner.Reads {
        private final ModelSource.Commit staleState;
        private final ModelSource.Commit stateAtStart = source.getLastCommit();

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
                    loop.sendMessage(() -> reply.complete(value));
                } catch (SourceException e) {
                    loop.sendMessage(() -> reply.completeExceptionally(e));
                }
            });
            return reply;
        }
    }
}
