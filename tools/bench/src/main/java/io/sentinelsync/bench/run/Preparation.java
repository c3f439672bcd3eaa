package io.sentinelsync.bench.run;

import com.google.common.collect.Lists;
import com.mongodb.client.MongoClient;
import io.sentinelsync.bench.BenchError;
import io.sentinelsync.bench.BenchListener;
import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.access.ServiceControl;
import io.sentinelsync.bench.access.Target;
import io.sentinelsync.bench.check.CommitLog;
import io.sentinelsync.bench.fault.ActionRunner;
import io.sentinelsync.bench.fault.NodeFaults;
import io.sentinelsync.bench.fleet.Documents;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.Memberships;
import io.sentinelsync.bench.fleet.Shard;
import io.sentinelsync.bench.load.Backend;
import io.sentinelsync.bench.load.BackendLoad;
import io.sentinelsync.bench.load.Scheduler;
import io.sentinelsync.bench.load.SourceWriter;
import io.sentinelsync.bench.measure.Measurements;
import io.sentinelsync.bench.tablet.Baseline;
import io.sentinelsync.bench.workload.Action;
import io.sentinelsync.bench.workload.ActionKind;
import io.sentinelsync.bench.workload.OwnerScope;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import java.util.List;

/** The unmeasured steps before a run: memberships, initial replication, preload and baselines. Each is repeatable. */
final class Preparation implements AutoCloseable {
    private static final double STALL_TIMEOUT_SECONDS = 600;
    private static final double PROGRESS_INTERVAL_SECONDS = 10;

    private final Fleet fleet;
    private final Environment environment;
    private final BenchListener listener;
    private final MongoClient client;
    private final CommitLog commitLog;
    private final SourceWriter writer;
    private final Shard shard;
    private final Backend backend;
    private long lastCommitIndex;
    private long membershipCount;

    Preparation(Fleet fleet, Environment environment, BenchListener listener) {
        this.fleet = fleet;
        this.environment = environment;
        this.listener = listener;
        client = Target.connectToSource(environment.target.sourceUri());
        commitLog = environment.target.openCommitLog(fleet);
        shard = new Shard(Shard.SETUP_INDEX, fleet.getTopology().getTablets());
        writer = new SourceWriter(
                fleet,
                client.getDatabase(environment.target.database()),
                shard.index(),
                5,
                new Measurements(),
                observation -> {});
        backend = new Backend(fleet, shard, writer);
    }

    void insertMemberships() throws InterruptedException {
        List<OwnerScope> scopes = Memberships.SCOPES.stream()
                .filter(scope -> fleet.getViews().stream().anyMatch(view -> view.includesScope(scope)))
                .toList();
        long expectedCount = scopes.stream()
                .flatMapToInt(scope -> shard.tablets().stream()
                        .map(tablet ->
                                fleet.getInitialSubscriptions(scope, tablet).size()))
                .sum();
        readLastCommitIndex();
        if (membershipCount < expectedCount) {
            scopes.forEach(
                    new BackendLoad(fleet, shard, backend, new Scheduler(new Measurements()))::insertMemberships);
            waitForWrites();
            readLastCommitIndex();
        }
        if (membershipCount != expectedCount) {
            throw new ServiceException(
                    BenchError.BENCH_SETUP_FAILED,
                    "The commit order has %d membership documents, expected %d. Remedy: start a new source with the output of `bench source-config` for the same options."
                            .formatted(membershipCount, expectedCount));
        }
    }

    /** Deploys the initial streams and waits until each publishes checkpoints. */
    void replicateStreams(ServiceControl service) throws InterruptedException {
        service.deployInitialStreams(
                environment.descriptor.orElseThrow().nodes().size());
        List<String> lastPending = List.of();
        long lastChangeMicros = EpochClock.getMicros();
        while (!EpochClock.waitUntil(
                () -> service.fetchStatus()
                        .map(service::listPendingStreams)
                        .filter(List::isEmpty)
                        .isPresent(),
                EpochClock.getMicros() + EpochClock.toMicros(PROGRESS_INTERVAL_SECONDS))) {
            List<String> pending = service.listPendingStreams(service.getLastStatus());
            listener.onProgress("Waiting for " + String.join(", ", pending));
            List<NodeId> exitedNodes =
                    environment.nodeFaults.map(NodeFaults::restartExitedNodes).orElse(List.of());
            if (!exitedNodes.isEmpty()) {
                throw new ServiceException(
                        BenchError.BENCH_SETUP_FAILED,
                        "Nodes %s exited during the initial replication.".formatted(exitedNodes));
            }
            if (!pending.equals(lastPending)) {
                lastPending = pending;
                lastChangeMicros = EpochClock.getMicros();
            } else if (EpochClock.getMicros() - lastChangeMicros > EpochClock.toMicros(STALL_TIMEOUT_SECONDS)) {
                throw new ServiceException(
                        BenchError.BENCH_SETUP_FAILED,
                        "The initial replication made no progress for %.0f s. Status: %s"
                                .formatted(STALL_TIMEOUT_SECONDS, service.getLastStatus()));
            }
        }
    }

    /** Runs the preload, and returns a baseline from before each entry and one from after the last. */
    List<Baseline> runPreload(ActionRunner actions) throws InterruptedException {
        List<Baseline> baselines = Lists.newArrayList(takeBaseline());
        for (Action action : fleet.getWorkload().preload()) {
            listener.onProgress("Preload: " + action.kind().getFormatName());
            var timing = new Measurements();
            timing.setMeasuredPeriod(EpochClock.getMicros(), action.overSeconds());
            var scheduler = new Scheduler(timing);
            new BackendLoad(fleet, shard, backend, scheduler).scheduleAction(action);
            scheduler.runUntil(action.kind().getSubject() == ActionKind.Subject.LOAD ? action.overSeconds() : 0);
            waitForWrites();
            actions.runPreloadAction(action);
            baselines.add(takeBaseline());
        }
        return baselines;
    }

    private Baseline takeBaseline() throws InterruptedException {
        long commitIndex = readLastCommitIndex();
        try (var probe = new BaselineProbe(fleet, environment.target)) {
            var baseline = new Baseline(commitIndex, probe.takeCheckpoints());
            if (readLastCommitIndex() != commitIndex) {
                throw new ServiceException(
                        BenchError.BENCH_SETUP_FAILED,
                        "The workload's collections changed during setup. Remedy: stop other writers, or choose a later --start-at.");
            }
            return baseline;
        }
    }

    private long readLastCommitIndex() {
        commitLog.readNewCommits(commit -> {
            lastCommitIndex = commit.index();
            if (commit.version() == Documents.INITIAL_VERSION && fleet.findCollection(commit.collection()) < 0) {
                membershipCount++;
            }
        });
        return lastCommitIndex;
    }

    private void waitForWrites() throws InterruptedException {
        if (!EpochClock.waitUntil(
                writer::isIdle, EpochClock.getMicros() + EpochClock.toMicros(STALL_TIMEOUT_SECONDS))) {
            throw new ServiceException(
                    BenchError.BENCH_SETUP_FAILED,
                    "The source left %d writes unacknowledged for %.0f s."
                            .formatted(writer.getUnacknowledgedCount(), STALL_TIMEOUT_SECONDS));
        }
    }

    @Override
    public void close() {
        writer.close();
        commitLog.close();
        client.close();
    }
}
