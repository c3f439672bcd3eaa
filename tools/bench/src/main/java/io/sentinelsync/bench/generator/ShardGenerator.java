package io.sentinelsync.bench.generator;

import com.mongodb.client.MongoClient;
import io.sentinelsync.bench.BenchError;
import io.sentinelsync.bench.BenchListener;
import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.access.Target;
import io.sentinelsync.bench.balancer.LoadBalancer;
import io.sentinelsync.bench.check.Checker;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.Shard;
import io.sentinelsync.bench.load.Backend;
import io.sentinelsync.bench.load.BackendLoad;
import io.sentinelsync.bench.load.EditLoad;
import io.sentinelsync.bench.load.Scheduler;
import io.sentinelsync.bench.load.SessionLoad;
import io.sentinelsync.bench.load.SourceWriter;
import io.sentinelsync.bench.measure.Counter;
import io.sentinelsync.bench.measure.Measurements;
import io.sentinelsync.bench.measure.SampleRecorder;
import io.sentinelsync.bench.tablet.Baseline;
import io.sentinelsync.bench.tablet.Baseline.StreamBaseline;
import io.sentinelsync.bench.tablet.SyncEndpoint;
import io.sentinelsync.bench.tablet.Tablet;
import io.sentinelsync.bench.tablet.TabletGroup;
import io.sentinelsync.bench.workload.Action;
import io.sentinelsync.bench.workload.ActionKind;
import io.sentinelsync.bench.workload.Metric;
import io.sentinelsync.bench.workload.OwnerScope;
import io.sentinelsync.bench.workload.Workload;
import io.sentinelsync.bench.workload.Workload.InitialState;
import io.sentinelsync.core.ServiceException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Drives and checks one shard in this process. */
public final class ShardGenerator implements Generator {
    private static final int CONNECTIONS_PER_SECOND = 1000;

    /** At the higher rate, the peak's setup saturated the load balancers' machines. */
    private static final int BALANCED_CONNECTIONS_PER_SECOND = 400;

    private static final double CONNECT_TIMEOUT_SECONDS = 300;
    private static final double IDLE_INTERVAL_SECONDS = 60;
    /** So many tablets with {@code initial_state: current} download their slice instead, which checks the snapshot. */
    private static final int DOWNLOADING_TABLET_COUNT = 50;

    private final ShardPlan plan;
    private final Workload workload;
    private final Fleet fleet;
    private final Shard shard;
    private final Measurements measurements = new Measurements();
    private final Scheduler scheduler = new Scheduler(measurements);
    private final MongoClient client;
    private final CheckerLoop checkerLoop;
    private final SourceWriter writer;
    private final Backend backend;
    private final List<LoadBalancer> loadBalancers = new ArrayList<>();
    private final TabletGroup tablets;

    public ShardGenerator(ShardPlan plan, BenchListener listener) {
        Target target = plan.target();
        this.plan = plan;
        workload = plan.workloadFile().parseWorkload();
        fleet = new Fleet(workload);
        shard = Shard.create(
                plan.shardIndex(), plan.shardCount(), workload.population().tablets());
        client = Target.connectToSource(target.sourceUri());
        checkerLoop =
                new CheckerLoop(shard, target.openCommitLog(fleet), new SampleRecorder(fleet, measurements), listener);
        writer = new SourceWriter(
                fleet,
                client.getDatabase(target.database()),
                shard.index(),
                SourceWriter.computeLingerMillis(plan.shardCount()),
                measurements,
                checkerLoop::addObservation);
        backend = new Backend(fleet, shard, writer);
        tablets = new TabletGroup(
                fleet,
                workload.client().usesLoadBalancer() ? findOrStartLoadBalancers(target) : target.endpoints(),
                target.createTokenSource(),
                plan.threadCount(),
                measurements,
                checkerLoop::addObservation);
    }

    private List<SyncEndpoint> findOrStartLoadBalancers(Target target) {
        while (target.loadBalancers().isEmpty()
                && loadBalancers.size() * LoadBalancer.MAX_STREAM_COUNT
                        < shard.tablets().size()) {
            loadBalancers.add(new LoadBalancer(target.gateways()));
        }
        return Stream.concat(
                        target.loadBalancers().stream().map(address -> URI.create("http://" + address)),
                        loadBalancers.stream().map(LoadBalancer::getUrl))
                .map(url -> new SyncEndpoint("load-balancer", url, true))
                .toList();
    }

    @Override
    public void connectTablets() throws InterruptedException {
        shard.tablets().stream()
                .filter(index -> fleet.getInitialStream(index) >= 0)
                .forEach(tablets::addTablet);
        measurements.addCount(Counter.TABLETS, tablets.getTablets().size());
        var edits = new EditLoad(fleet, shard, backend, scheduler, tablets, measurements);
        var sessions = new SessionLoad(fleet, scheduler, edits);
        List<Tablet> onlineTablets = new ArrayList<>();
        checkerLoop.startChecking(checker -> {
            checker.forEachOwnershipChange(backend::recordOwnership);
            for (Tablet tablet : tablets.getTablets()) {
                boolean isOnline = sessions.scheduleTablet(tablet);
                if (isOnline) {
                    onlineTablets.add(tablet);
                }
                if (!isOnline
                        || tablet.getIndex() % Math.max(2, shard.tablets().size() / DOWNLOADING_TABLET_COUNT) != 0) {
                    restoreInitialState(tablet, checker);
                }
            }
        });
        var backendLoad = new BackendLoad(fleet, shard, backend, scheduler);
        workload.writers().forEach(backendLoad::scheduleWriter);
        fleet.getScheduledActions().forEach(backendLoad::scheduleAction);
        workload.edits().forEach(edits::scheduleEdits);
        startSessions(onlineTablets);
    }

    private void restoreInitialState(Tablet tablet, Checker checker) {
        int index = tablet.getIndex();
        InitialState initialState = fleet.getCohort(index).initialState();
        List<Action> preload = workload.preload();
        Baseline baseline = plan.baselines()
                .get(IntStream.range(0, preload.size())
                        .filter(entry -> preload.get(entry).kind() == ActionKind.DISCONNECT)
                        .filter(entry -> fleet.isSelected(preload.get(entry).selector(), OwnerScope.OWN, index))
                        .findFirst()
                        .orElse(initialState == InitialState.STALE ? 0 : preload.size()));
        StreamBaseline stream = baseline.streams().get(tablet.getSlice().view().getRuleSet());
        if (stream != null && initialState != InitialState.EMPTY) {
            tablet.adoptBaseline(
                    stream,
                    baseline.commitIndex(),
                    checker.getOwnerKeys(index, fleet.getView(stream.stream()), baseline.commitIndex()));
        }
    }

    private void startSessions(List<Tablet> onlineTablets) throws InterruptedException {
        long nextMicros = EpochClock.getMicros();
        for (Tablet tablet : onlineTablets) {
            tablet.startSession(nextMicros, false);
            nextMicros += EpochClock.MICROS_PER_SECOND
                    / (plan.target().loadBalancers().isEmpty()
                            ? CONNECTIONS_PER_SECOND
                            : BALANCED_CONNECTIONS_PER_SECOND);
            EpochClock.sleepUntil(nextMicros);
        }
        LongSupplier pendingCount = () ->
                onlineTablets.stream().filter(tablet -> !tablet.isInSession()).count();
        // A violation ends a tablet's session. The run goes on, so that the report shows it.
        if (!EpochClock.waitUntil(
                () -> pendingCount.getAsLong() == 0 || measurements.hasViolations(),
                nextMicros + EpochClock.toMicros(CONNECT_TIMEOUT_SECONDS))) {
            throw new ServiceException(
                    BenchError.BENCH_SETUP_FAILED,
                    "%d of %d tablets have no checkpoint after %.0f s. Failures: %s"
                            .formatted(
                                    pendingCount.getAsLong(),
                                    onlineTablets.size(),
                                    CONNECT_TIMEOUT_SECONDS,
                                    measurements.createTotals().clientFailures()));
        }
    }

    @Override
    public Measurements.Totals runLoad(long originMicros) throws InterruptedException {
        measurements.setMeasuredPeriod(originMicros, workload.durationSeconds());
        tablets.getTablets()
                .forEach(tablet ->
                        tablet.setLink(fleet.getCohort(tablet.getIndex()).link()));
        tablets.startDelayProbes();
        if (workload.passCriteria().limits().stream()
                .anyMatch(limit -> limit.metric() == Metric.IDLE_BYTES_PER_TABLET_HOUR)) {
            runWithIdleIntervals(originMicros);
        }
        scheduler.runUntil(workload.durationSeconds());

        long drainEndMicros = EpochClock.getMicros() + EpochClock.toMicros(workload.drainSeconds());
        for (Tablet tablet : tablets.getTablets()) {
            tablet.setLink(Workload.Link.UNLIMITED);
            tablet.setReading(true);
            tablet.startSession(EpochClock.getMicros(), false);
        }
        EpochClock.waitUntil(writer::isIdle, drainEndMicros);
        checkerLoop.finishChecking(drainEndMicros);
        measurements.addCount(Counter.WRITES_UNACKNOWLEDGED, writer.getUnacknowledgedCount());
        close();
        return measurements.createTotals();
    }

    private void runWithIdleIntervals(long originMicros) throws InterruptedException {
        long intervalCount = Math.max(1, Math.round(workload.durationSeconds() / IDLE_INTERVAL_SECONDS));
        double intervalSeconds = workload.durationSeconds() / intervalCount;
        for (int interval = 0; interval <= intervalCount; interval++) {
            scheduler.runUntil(interval * intervalSeconds);
            long endMicros = originMicros + interval * EpochClock.toMicros(intervalSeconds);
            tablets.getTablets()
                    .forEach(tablet ->
                            tablet.endIdleInterval(endMicros - EpochClock.toMicros(intervalSeconds), endMicros));
        }
    }

    @Override
    public void blockNode(String nodeId, Action.Direction direction, long untilMicros) {
        tablets.blockNode(nodeId, direction, untilMicros);
    }

    @Override
    public long getPid() {
        return ProcessHandle.current().pid();
    }

    @Override
    public void close() {
        writer.close();
        tablets.close();
        loadBalancers.forEach(LoadBalancer::close);
        checkerLoop.close();
        client.close();
    }
}
