package io.sentinelsync.bench.tablet;

import io.netty.channel.EventLoopGroup;
import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.check.Observation;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.IndexRange;
import io.sentinelsync.bench.measure.Measurements;
import io.sentinelsync.bench.measure.SeriesNames;
import io.sentinelsync.bench.workload.Action;
import io.sentinelsync.bench.workload.Workload;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.rpc.Transports;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The tablets of one process and the resources that they share. */
public final class TabletGroup implements AutoCloseable {
    private static final long DELAY_PROBE_INTERVAL_MICROS = 20_000;

    /** Signs the token with which a tablet opens its rule set. */
    public interface TokenSource {
        String issueToken(int tablet, String ruleSet);
    }

    private final Fleet fleet;
    private final List<Route> routes;
    private final TokenSource tokens;
    private final Measurements measurements;
    private final Consumer<Observation> observations;
    private final EventLoopGroup eventLoops;
    private final Map<Integer, Tablet> tablets = new LinkedHashMap<>();

    public TabletGroup(
            Fleet fleet,
            List<SyncEndpoint> endpoints,
            TokenSource tokens,
            int threadCount,
            Measurements measurements,
            Consumer<Observation> observations) {
        this.fleet = fleet;
        this.routes = endpoints.stream().map(Route::new).toList();
        this.tokens = tokens;
        this.measurements = measurements;
        this.observations = observations;
        this.eventLoops = Transports.createEventLoops("bench-tablets", threadCount);
    }

    /** Adds an offline tablet, which a stream must serve. Not thread-safe: add all tablets before the run starts. */
    public Tablet addTablet(int index) {
        // Consecutive tablets go to different nodes, as behind a load balancer, so no node has a whole crew.
        var tablet = new Tablet(index, this, eventLoops.next(), routes.get(index % routes.size()));
        tablets.put(index, tablet);
        return tablet;
    }

    public Optional<Tablet> findTablet(int index) {
        return Optional.ofNullable(tablets.get(index));
    }

    public Collection<Tablet> getTablets() {
        return tablets.values();
    }

    /** Holds back the traffic between all tablets and a node until {@code untilMicros}. */
    public void blockNode(String nodeId, Action.Direction direction, long untilMicros) {
        routes.stream()
                .filter(route -> route.getEndpoint().nodeId().equals(nodeId))
                .forEach(route -> route.blockTraffic(direction, untilMicros));
    }

    /** Starts measuring how late the event loops run their timers, since that delay is part of every latency. */
    public void startDelayProbes() {
        eventLoops.forEach(this::scheduleDelayProbe);
    }

    private void scheduleDelayProbe(ScheduledExecutorService eventLoop) {
        long dueMicros = EpochClock.getMicros() + DELAY_PROBE_INTERVAL_MICROS;
        Runnable probe = () -> {
            measurements.recordValue(
                    SeriesNames.EVENT_LOOP_DELAY_MS, dueMicros, (EpochClock.getMicros() - dueMicros) / 1e3, 1);
            scheduleDelayProbe(eventLoop);
        };
        PeriodicTasks.scheduleOnce(eventLoop, probe, DELAY_PROBE_INTERVAL_MICROS, TimeUnit.MICROSECONDS);
    }

    /** A tablet keeps its load balancer, which chooses the node. */
    Route drawOtherRoute(Route route, RandomGenerator random) {
        if (fleet.getWorkload().client().usesLoadBalancer()) {
            return route;
        }
        return routes.get(new IndexRange(0, routes.size()).drawOtherIndex(routes.indexOf(route), random));
    }

    String issueToken(int tablet, String ruleSet) {
        return tokens.issueToken(tablet, ruleSet);
    }

    void addObservation(Observation observation) {
        observations.accept(observation);
    }

    void countFailure(String cause) {
        measurements.countFailure(cause);
    }

    Fleet getFleet() {
        return fleet;
    }

    Measurements getMeasurements() {
        return measurements;
    }

    @Override
    public void close() {
        if (!eventLoops.isShuttingDown()) {
            tablets.values().forEach(tablet -> tablet.endSession(Workload.CloseMode.GRACEFUL));
        }
        eventLoops.shutdownGracefully(0, 10, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
