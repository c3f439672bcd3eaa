package io.sentinelsync.bench.run;

import static java.util.Objects.requireNonNull;

import com.mongodb.ErrorCategory;
import com.mongodb.MongoException;
import com.mongodb.MongoWriteException;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.bench.BenchError;
import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.access.MongoLoader;
import io.sentinelsync.bench.access.Target;
import io.sentinelsync.core.ServiceException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonString;

/** Lets the generator machines of one run wait for each other, through documents in the source. */
final class StartSynchronizer implements AutoCloseable {
    private static final double SOURCE_TIMEOUT_SECONDS = 300;
    private static final double PREPARATION_TIMEOUT_SECONDS = 6 * 3600;
    private static final double CONNECTION_TIMEOUT_SECONDS = 1200;

    /** The time in which every machine notices that the last one is connected. */
    private static final double START_DELAY_SECONDS = 3;

    /** What a machine announces. */
    private enum Stage {
        PREPARED,
        CONNECTED,
        FAILED
    }

    private final BenchSettings settings;
    private final String runName;
    private final MongoClient client;
    private final MongoCollection<BsonDocument> state;
    private boolean isOpen;

    StartSynchronizer(BenchSettings settings, String runName) {
        ClusterDescriptor cluster = settings.runningCluster;
        this.settings = settings;
        this.runName = runName;
        client = Target.connectToSource(cluster != null ? cluster.sourceUri() : requireNonNull(settings.sourceUri));
        state = MongoLoader.getStateCollection(
                        client.getDatabase(cluster != null ? cluster.database() : settings.database))
                .withWriteConcern(WriteConcern.MAJORITY);
    }

    /** Returns on machine 0 once the source answers, and on the others once machine 0 has prepared the cluster. */
    void waitForTurn() throws InterruptedException {
        boolean isFirst = settings.machineIndex == 0;
        List<BsonDocument> announcements = isFirst
                ? waitForStage(Stage.PREPARED, 0, SOURCE_TIMEOUT_SECONDS)
                : waitForStage(Stage.PREPARED, 1, PREPARATION_TIMEOUT_SECONDS);
        if (isFirst && !announcements.isEmpty()) {
            throw createNameConflictError();
        }
        isOpen = true;
    }

    void announcePreparation() {
        announceStage(Stage.PREPARED);
    }

    /** Waits until every machine has connected its tablets, and returns the same start time on each. */
    long waitForStartMicros() throws InterruptedException {
        announceStage(Stage.CONNECTED);
        isOpen = false;
        return waitForStage(Stage.CONNECTED, settings.machineCount, CONNECTION_TIMEOUT_SECONDS).stream()
                        .mapToLong(machine -> machine.getNumber("timeMicros").longValue())
                        .max()
                        .orElseThrow()
                + EpochClock.toMicros(START_DELAY_SECONDS);
    }

    private void announceStage(Stage stage) {
        try {
            state.insertOne(
                    new BsonDocument("_id", new BsonString("%s/%d/%s".formatted(runName, settings.machineIndex, stage)))
                            .append("run", new BsonString(runName))
                            .append("stage", new BsonString(stage.name()))
                            .append("machine", new BsonInt32(settings.machineIndex))
                            .append("timeMicros", new BsonInt64(EpochClock.getMicros())));
        } catch (MongoWriteException e) {
            throw e.getError().getCategory() == ErrorCategory.DUPLICATE_KEY ? createNameConflictError() : e;
        }
    }

    private List<BsonDocument> waitForStage(Stage stage, int machineCount, double timeoutSeconds)
            throws InterruptedException {
        long deadlineMicros = EpochClock.getMicros() + EpochClock.toMicros(timeoutSeconds);
        String lastResult;
        do {
            try {
                Map<Stage, List<BsonDocument>> stages =
                        state.find(Filters.eq("run", runName)).into(new ArrayList<>()).stream()
                                .collect(Collectors.groupingBy(document -> Stage.valueOf(
                                        document.getString("stage").getValue())));
                if (stages.containsKey(Stage.FAILED)) {
                    throw new ServiceException(
                            BenchError.BENCH_SETUP_FAILED,
                            "Machine %d failed during the setup of --run-name=%s. Remedy: see its output, and choose a new name."
                                    .formatted(
                                            stages.get(Stage.FAILED)
                                                    .get(0)
                                                    .getNumber("machine")
                                                    .intValue(),
                                            runName));
                }
                List<BsonDocument> announcements = stages.getOrDefault(stage, List.of());
                if (announcements.size() >= machineCount) {
                    return announcements;
                }
                lastResult = "%d of %d machines are %s".formatted(announcements.size(), machineCount, stage);
            } catch (MongoException e) {
                lastResult = e.toString();
            }
            EpochClock.sleepSeconds(0.2);
        } while (EpochClock.getMicros() < deadlineMicros);
        throw new ServiceException(
                BenchError.BENCH_SETUP_FAILED,
                "--run-name=%s could not start within %.0f s: %s".formatted(runName, timeoutSeconds, lastResult));
    }

    private ServiceException createNameConflictError() {
        return new ServiceException(
                BenchError.INVALID_BENCH_OPTIONS,
                "An earlier run on this source used --run-name=%s. Remedy: choose a new name.".formatted(runName));
    }

    /** Tells the other machines to stop waiting if this one ends during its setup. */
    @Override
    public void close() {
        try (client) {
            if (isOpen) {
                announceStage(Stage.FAILED);
            }
        }
    }
}
