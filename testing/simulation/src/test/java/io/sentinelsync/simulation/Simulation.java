package io.sentinelsync.simulation;

import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.ingest.protocol.StreamFilter;
import io.sentinelsync.replicator.ReplicatorSettings;
import io.sentinelsync.replicator.protocol.ResourceLimits;
import io.sentinelsync.replicator.scan.WorkerLimits;
import io.sentinelsync.sentinel.Registration;
import io.sentinelsync.sentinel.RoundReport;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.sentinel.service.SimulatedUpdater;
import io.sentinelsync.source.CollectionFilter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The streams of one rule set and two sentinel writers, on a model source, in virtual time. */
final class Simulation {
    static final String RULE_SET = "default";
    static final ReplicatorSettings SETTINGS = ReplicatorSettings.createDefault(Path.of("unused"), "database");

    private static final Duration TIMEOUT = Duration.ofMinutes(30);

    final EventLoop loop;
    final ModelSource source;
    final ModelMetadata metadata;

    /** Every change without events. Unlike a stream's checker, it ends no exemption at a rescan or an answer. */
    final UnreportedChanges unreportedChanges;

    final List<ModelSentinelWriter> writers = new ArrayList<>();

    /** Has an element for each shard of a stream. */
    final List<ModelStream> streams = new ArrayList<>();

    final List<ModelSpool> spools = new ArrayList<>();
    final List<ModelWorker> workers = new ArrayList<>();

    /** Small enough that a run fills many segments. */
    long segmentBytes = 1000;

    /** The size of a leader's fetches, or 0 for small random ones. */
    long fetchBytes;

    /** Small enough that a snapshot takes many chunks and entries. */
    ResourceLimits limits = new ResourceLimits(1000, 4000);

    WorkerLimits workerLimits = new WorkerLimits(4000, 2, 0);

    long lastReadId;

    Duration chunkDelay = Duration.ZERO;
    double messageFaultProbability;
    boolean hasFeatureLevel6 = true;

    /** Applies only together with {@link #hasFeatureLevel6}. */
    boolean hasFeatureLevel7 = true;

    boolean waitsForReloads = true;
    boolean dropsStamps;
    boolean dropsBarriers;
    boolean dropsRegistrations;
    boolean dropsReports;
    RoundReport lastReport;
    Runnable beforeStagedPoll = () -> {};

    /** Each stream that an operator deploys has one of these numbers of shards. */
    List<Integer> shardCounts = List.of(1);

    long checkpointLowerBound;
    Defect defect;

    Simulation(long seed, Defect defect) {
        this.defect = defect;
        loop = new EventLoop(seed);
        source = new ModelSource(loop);
        source.hasSilentChanges = defect != Defect.ANSWER_WITHOUT_CATALOG_CHECK;
        source.hidesMissingKeys = defect == Defect.CHECK_IGNORES_REFERENCE_KEYS;
        metadata = new ModelMetadata(loop);
        unreportedChanges = new UnreportedChanges(source);
        writers.add(new ModelSentinelWriter(this));
        writers.add(new ModelSentinelWriter(this));
    }

    ReplicatorSettings getSettings() {
        return new ReplicatorSettings(
                SETTINGS.directory(),
                SETTINGS.database(),
                SETTINGS.fetchInterval(),
                SETTINGS.checkpointInterval(),
                SETTINGS.keepaliveInterval(),
                SETTINGS.stallTimeout(),
                SETTINGS.collectionPollInterval(),
                waitsForReloads ? SETTINGS.maxReloadWait() : Duration.ZERO,
                SETTINGS.reloadExemptCollections(),
                SETTINGS.memoryBytes(),
                SETTINGS.threadCount(),
                SETTINGS.scanBytesPerSecond(),
                SETTINGS.maxLogBytes(),
                SETTINGS.diskQuotaBytes());
    }

    /** Until this is called, every stream reads the source itself. */
    void startSpools() {
        for (String name : List.of("first", "second", "third")) {
            spools.add(new ModelSpool(this, new NodeId(name)));
        }
        spools.forEach(ModelSpool::startSpool);
    }

    Map<StreamId, StreamFilter> listStreamFilters() {
        Map<StreamId, StreamFilter> filters = new LinkedHashMap<>();
        for (ModelStream stream : streams) {
            for (ModelRules rules : stream.listRules()) {
                ModelRules compiled = defect == Defect.SPOOL_KEEPS_FIRST_RULES ? stream.revisions.get(0) : rules;
                filters.put(rules.id(), compiled.createFilter(stream.id, stream.shardId.getCount()));
            }
        }
        return filters;
    }

    ModelStream addStream(int ownerMask) {
        return addStream(ownerMask, ModelSource.ALL_COLLECTIONS);
    }

    ModelStream addStream(int ownerMask, CollectionFilter collections) {
        return addShards(ownerMask, collections, 1).shards.get(0);
    }

    /** Starts a stream with several shards, whose leaders need its record in the metadata. */
    ModelShardGroup addShardedStream(int ownerMask, int shardCount) {
        ModelShardGroup group = addShards(ownerMask, ModelSource.ALL_COLLECTIONS, shardCount);
        metadata.commitUpdate((latest, changes) -> changes.put(
                StreamRecord.TABLE.getKey(group.id),
                new StreamRecord(group.id, RULE_SET, 1, "rules", false).withShardCount(shardCount)));
        return group;
    }

    int countStreams() {
        return (int) streams.stream().map(stream -> stream.id).distinct().count();
    }

    ModelShardGroup addShards(int ownerMask, CollectionFilter collections, int shardCount) {
        while (workers.size() < 2) {
            workers.add(new ModelWorker(this, new NodeId("worker" + workers.size())));
        }
        var rules = new ModelRules(StreamId.generate(loop.getRandom()), 0, collections, ownerMask, Map.of());
        var group = new ModelShardGroup(this, rules, shardCount);
        streams.addAll(group.shards);
        spools.forEach(ModelSpool::sendMetadata);
        group.shards.forEach(ModelStream::electLeader);
        return group;
    }

    /** Returns the worker that leaders treat as that of their own node. It crashes independently of them. */
    ModelWorker getWorkerOfLeaders() {
        return workers.get(0);
    }

    /** Returns 100 ms after the last bump of a keepalive, so that none interleaves with the next steps of a scenario. */
    void waitForGapBetweenKeepalives() {
        ModelSource.Commit start = source.getLastCommit();
        runUntil(() -> !source.getLastCommit().equals(start));
        ModelSource.Commit last;
        do {
            last = source.getLastCommit();
            loop.runFor(Duration.ofMillis(100));
        } while (!source.getLastCommit().equals(last));
    }

    boolean drawMessageFault() {
        return loop.drawChance(messageFaultProbability);
    }

    /** A faulty message is lost, or reaches the second writer, which then bumps at the same time as the first. */
    void sendStamp(Stamp stamp) {
        if (!dropsStamps && !(dropsBarriers && stamp instanceof Stamp.Barrier) && !drawMessageFault()) {
            ModelSentinelWriter writer = writers.get(drawMessageFault() ? 1 : 0);
            loop.sendMessage(() -> writer.submitStamp(stamp));
        }
    }

    /** A faulty report is lost. Any report can arrive after its bump's event, or after later reports. */
    void sendReport(NodeId recipient, RoundReport report) {
        lastReport = report;
        if (!dropsReports && !drawMessageFault()) {
            loop.sendMessage(() -> streams.forEach(stream -> stream.getLeader().receiveReport(recipient, report)));
        }
    }

    /** Sends {@code registration} to both writers, either of which can miss it. Completes when it is due at the first. */
    CompletableFuture<Void> sendRegistration(Registration registration) {
        var arrival = new CompletableFuture<Void>();
        for (ModelSentinelWriter writer : writers) {
            loop.sendMessage(() -> {
                if (!dropsRegistrations && !drawMessageFault()) {
                    writer.registerExpectation(registration);
                }
                if (writer.equals(writers.get(0))) {
                    arrival.complete(null);
                }
            });
        }
        return arrival;
    }

    /** Renames {@code collection} over {@code target}, or drops it if {@code target} is null, with no event. */
    void moveCollectionSilently(String collection, String target) {
        if (source.getLastCommit().collections.containsKey(collection)) {
            source.moveCollection(collection, target, false);
            Stream.of(collection, target).filter(Objects::nonNull).distinct().forEach(this::exemptCollection);
        }
    }

    void truncateCollection(String collection) {
        source.truncateCollection(collection);
        exemptCollection(collection);
    }

    /** Tells every stream's checker that the source's last commit changed {@code collection} without events. */
    void exemptCollection(String collection) {
        unreportedChanges.recordChange(source.getLastCommit(), collection);
        streams.forEach(stream -> stream.checker.exemptCollection(collection));
    }

    /** The caller is a leader's fetch, which cannot block here, so the metadata's update commits at once. */
    SentinelEpoch adoptLostCounters(SentinelDocument event) {
        return new SimulatedUpdater(writers.get(0).store, metadata.createImmediateCopy(), loop::getInstant)
                .adoptLostCounters(event)
                .join();
    }

    void runUntil(BooleanSupplier condition) {
        if (!loop.runUntil(condition, TIMEOUT)) {
            throw new PromiseChecker.Violation("Liveness: " + describeStreams());
        }
    }

    /** Runs until every stream has answered every request, a new one included, and equals the source. */
    void awaitConvergence() {
        streams.forEach(ModelStream::requestCheckpoint);
        awaitConvergenceWithoutRequest();
    }

    void awaitConvergenceWithoutRequest() {
        long deadlineNanos = loop.getNanos() + TIMEOUT.toNanos();
        while (!streams.stream().allMatch(ModelStream::hasConverged)) {
            if (loop.getNanos() > deadlineNanos) {
                streams.forEach(stream -> stream.checker.checkFinalRows());
                throw new PromiseChecker.Violation("Liveness: " + describeStreams());
            }
            loop.runFor(Duration.ofMillis(100));
        }
    }

    String describeStreams() {
        return streams.stream()
                .map(stream -> "%s %s %s"
                        .formatted(
                                stream.getProgress(),
                                stream.getLeader().protocol.getHealth(loop.getNanos()),
                                stream.getScanPlan()))
                .collect(Collectors.joining("\n"));
    }
}
