package io.sentinelsync.gateway.sync;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.reflect.Reflection;
import io.sentinelsync.cluster.metadata.Metadata;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.gateway.GatewayLimits;
import io.sentinelsync.gateway.model.ModelCluster;
import io.sentinelsync.gateway.model.ModelSource;
import io.sentinelsync.gateway.model.ModelStream;
import io.sentinelsync.stream.ObservedRequest;
import io.sentinelsync.stream.compression.RowDecompressor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** Runs two gateways' actors against a {@link ModelCluster} on one thread, with seeded delays and a virtual clock. */
final class Simulation {
    /** With this many cores, the slots can grow to each actor's largest batch. */
    private static final int DEFAULT_CORE_COUNT = 20;

    private record Task(long dueMillis, long sequence, Runnable action) {}

    final Random random;
    final ModelCluster cluster;
    final ModelSource source;
    final ModelStream firstStream;
    final SendBudget sendBudget = new SendBudget(1 << 20);
    final SendShares sendShares = new SendShares(sendBudget);
    final BucketBudget bucketBudget;
    final AdmissionSlots admissionSlots;
    long tickDelayNanos;
    final List<RuleSetActor> actors = new ArrayList<>();
    /** The time that a worker takes for a large bucket resolution. */
    long resolutionMillis = 5;

    /** Until this is set, a partial checkpoint fails the test. */
    boolean hasEnabledPartialCheckpoints;

    private final Queue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueMillis).thenComparingLong(Task::sequence));
    private long nowMillis;
    private long taskCount;

    Simulation(long seed) {
        this(seed, GatewayLimits.createDefault());
    }

    Simulation(long seed, GatewayLimits limits) {
        this(seed, limits, DEFAULT_CORE_COUNT);
    }

    Simulation(long seed, GatewayLimits limits, int coreCount) {
        admissionSlots = new AdmissionSlots(coreCount);
        bucketBudget = new BucketBudget(limits);
        random = new Random(seed);
        cluster = new ModelCluster(
                task -> scheduleTask(random.nextInt(random.nextInt(20) == 0 ? 600 : 10), task), random);
        source = cluster.getSource();
        firstStream = cluster.createStream();
        cluster.routeToStream(firstStream, 0);
        cluster.publishCheckpoint();
        for (int index = 0; index < 2; index++) {
            var environment = new SyncEnvironment(
                    cluster,
                    cluster,
                    cluster,
                    cluster::readLatest,
                    (stream, rules) -> CompletableFuture.completedFuture(
                            BucketResolver.fromRules(stream.compileRules(rules, "app"))),
                    streamId -> new RowDecompressor(streamId, createLaggingMetadata()),
                    task -> scheduleTask(resolutionMillis, task),
                    () -> MILLISECONDS.toNanos(nowMillis),
                    random::nextLong,
                    limits,
                    sendShares,
                    bucketBudget,
                    admissionSlots,
                    new PageCache(1 << 20),
                    failure -> {});
            var actor = RuleSetActor.start(
                    cluster.getRouting(),
                    cluster.getView(),
                    environment,
                    task -> scheduleTask(0, task),
                    task -> scheduleTask(1, task));
            cluster.subscribe(actor::updateRouting);
            actors.add(actor);
        }
        tickActors();
    }

    void enablePartialCheckpoints() {
        hasEnabledPartialCheckpoints = true;
        cluster.setPartialCheckpoints(true);
    }

    void scheduleTask(long delayMillis, Runnable action) {
        tasks.add(new Task(nowMillis + delayMillis, taskCount++, action));
    }

    void advanceTime(long millis) {
        cluster.notifyFeeds();
        long endMillis = nowMillis + millis;
        while (tasks.element().dueMillis() <= endMillis) {
            Task task = tasks.remove();
            nowMillis = task.dueMillis();
            task.action().run();
        }
        nowMillis = endMillis;
    }

    /** Runs long enough for every message in transit, and those that it causes, to arrive. */
    void deliverMessages() {
        advanceTime(4_000);
    }

    long publishCheckpoint() {
        long checkpointId = cluster.publishCheckpoint();
        deliverMessages();
        return checkpointId;
    }

    SimulatedClient connectClient(String userId) {
        var client = new SimulatedClient(this, userId);
        client.connectTo(actors.get(0));
        deliverMessages();
        return client;
    }

    /** Requests a checkpoint at the gateway that {@link #connectClient} does not use. */
    CompletableFuture<Long> requestCheckpoint(String userId) {
        CompletableFuture<Long> answer = actors.get(1).requestCheckpoint(ObservedRequest.computeUserKey(userId));
        advanceTime(1);
        return answer;
    }

    /** Returns the metadata as a node sees it whose local copy never receives a dictionary. */
    private Metadata createLaggingMetadata() {
        return Reflection.newProxy(
                Metadata.class,
                (proxy, method, arguments) ->
                        method.getName().equals("getView") ? MetadataView.EMPTY : method.invoke(cluster, arguments));
    }

    private void tickActors() {
        bucketBudget.onTimer();
        admissionSlots.onTimer(tickDelayNanos);
        actors.forEach(RuleSetActor::onTimer);
        scheduleTask(RuleSetActor.TICK_INTERVAL.toMillis(), this::tickActors);
    }
}
