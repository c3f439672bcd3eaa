package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.sentinelsync.replicator.ReplicatorError;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.protocol.ResourceLimits;
import io.sentinelsync.replicator.scan.WorkerLimits;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.RawBson;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.bson.BsonDocument;
import org.bson.BsonString;

/** Random writes, checkpoint requests and overlapping faults, followed by a phase without faults that must converge. */
final class RandomScenario {
    private static final List<String> COLLECTIONS = List.of("orders", "orders_2", "parts");
    private static final int DOCUMENTS_PER_COLLECTION = 10;
    private static final Duration FAULT_PHASE = Duration.ofSeconds(8);

    /** Long enough for a migration, a backup and a restore. */
    private static final Duration FAULT_PHASE_WITH_CLIENTS = Duration.ofSeconds(14);

    private static final Duration MAX_RECOVERY_TIME = Duration.ofSeconds(45);
    private static final int SEEDS_PER_IDLE_RUN = 250;
    private static final int SEEDS_PER_IDLE_RUN_WITH_SPOOLS = 1000;

    private final long seed;
    private final Simulation simulation;
    private final EventLoop loop;
    private final ModelSource source;

    /** Without such faults, any re-snapshot is a violation. */
    private final boolean losesHistory;

    private UnreportedChangeFaults unreportedChanges;
    private boolean hasClients;

    /** A mark can rescan its collection if the source has silent changes, or a new leader still assumes so. KeyRepairTest shows that others do not. */
    private boolean hasMarks;

    private ClusterFaults clusterFaults;
    private boolean isActive = true;

    RandomScenario(long seed, Defect defect, boolean hasSpools) {
        this.seed = seed;
        simulation = new Simulation(seed, defect);
        loop = simulation.loop;
        source = simulation.source;
        losesHistory = loop.drawChance(0.6);
        if (hasSpools) {
            simulation.segmentBytes = 100L << loop.getRandom().nextInt(6);
            simulation.startSpools();
        }
    }

    /** Makes the run also change rules in place, often while an earlier change is in progress. */
    RandomScenario withRulesChanges() {
        repeatWhileActive(loop.drawElement(List.of(1000, 4000)), this::changeRules);
        return this;
    }

    /** Makes the run also stage rules, cancel that, and replace the staged rules by others. */
    RandomScenario withStagedRules() {
        repeatWhileActive(
                loop.drawElement(List.of(800, 3000)), new StagingCommands(simulation, COLLECTIONS)::runCommand);
        return this;
    }

    /** Makes the run also drop, rename and replace collections without events, close to requests. */
    RandomScenario withUnreportedChanges() {
        unreportedChanges =
                new UnreportedChangeFaults(simulation, COLLECTIONS, DOCUMENTS_PER_COLLECTION, this::requestCheckpoints);
        repeatWhileActive(loop.drawElement(List.of(1000, 3000)), unreportedChanges::injectFault);
        return this;
    }

    RandomScenario withRenamesAfterOut() {
        withUnreportedChanges();
        repeatWhileActive(1000, unreportedChanges::injectRenameAfterOut);
        return this;
    }

    /** Makes the run also mark single documents, on either kind of source. Two thirds of the sources are sharded. */
    RandomScenario withMarks() {
        hasMarks = true;
        source.hasSilentChanges = unreportedChanges != null || loop.drawChance(0.33);
        repeatWhileActive(loop.drawElement(List.of(30, 300, 1500)), this::injectMark);
        return this;
    }

    /** Makes clients send the requests, through gateways, while an operator migrates, pauses and restores the streams. */
    RandomScenario withClients() {
        hasClients = true;
        return loop.drawChance(0.25) ? withUnreportedChanges() : this;
    }

    /** Divides the streams into shards. Now and then one shard's members all restart with an old log. */
    RandomScenario withShards() {
        simulation.shardCounts = List.of(2, 4, 4, 8);
        repeatWhileActive(loop.drawElement(List.of(1000, 5000)), this::injectShardFault);
        return this;
    }

    Simulation runScenario() {
        try {
            runPhases();
            return simulation;
        } finally {
            loop.coroutines.cancelCoroutines();
        }
    }

    private void runPhases() {
        RandomGenerator random = loop.getRandom();
        simulation.limits = new ResourceLimits(200L << random.nextInt(8), 4000L << random.nextInt(4));
        simulation.workerLimits = new WorkerLimits(
                4000L << random.nextInt(4), 1 + random.nextInt(4), loop.drawElement(List.of(0L, 0L, 10_000L)));
        // A quarter of the clusters reach feature level 6, and with it rounds, only late in the run.
        simulation.hasFeatureLevel6 = seed % 4 != 0 || hasShards();
        loop.scheduleTask(FAULT_PHASE.multipliedBy(3).dividedBy(4), () -> simulation.hasFeatureLevel6 = true);
        // A stream that waits for a reload publishes nothing for seconds, and so exposes no other fault.
        simulation.waitsForReloads = loop.drawChance(0.25);
        simulation.messageFaultProbability = loop.drawElement(List.of(0.0, 0.01, 0.05));
        source.maxRedeliveredEvents = loop.drawElement(List.of(0, 3, 30));
        source.maxReadLagCommits = loop.drawElement(List.of(0, 5, 100));
        source.splitLossProbability = loop.drawElement(List.of(0.0, 0.5));
        source.rangeDocumentCount = loop.drawElement(List.of(5, 5000));
        if (seed % 3 == 0) {
            // Workers then divide the ranges among further channels, down to single documents.
            source.rangeBoundaryProbability = 0.05;
            source.statisticsError = 100;
        }
        source.paddingBytes = loop.drawElement(List.of(0, 0, 0, 2000));
        // The last collection does not exist until a stream is running.
        for (int count = random.nextInt(40); count > 0; count--) {
            writeRandomDocument(COLLECTIONS.subList(0, 2));
        }
        startStreams();
        repeatWhileActive(loop.drawElement(List.of(20, 100, 1000)), () -> writeRandomDocument(COLLECTIONS));
        repeatWhileActive(400, this::editDocument);
        repeatWhileActive(2500, this::injectRecoverableFault);
        // Frequent faults of workers would keep the clients' streams in their first snapshots.
        repeatWhileActive(hasClients ? 20_000 : loop.drawElement(List.of(500, 5000)), this::injectWorkerFault);
        if (!simulation.spools.isEmpty()) {
            repeatWhileActive(loop.drawElement(List.of(500, 2500)), this::injectSpoolFault);
        }
        if (losesHistory) {
            repeatWhileActive(5000, this::injectHistoryLoss);
        }
        loop.runFor(hasClients ? FAULT_PHASE_WITH_CLIENTS : FAULT_PHASE);
        stopFaultsAndConverge();
        if (unreportedChanges != null) {
            // A request makes a stream check the source at once. It must also find a change without one.
            unreportedChanges.injectChange();
            simulation.awaitConvergenceWithoutRequest();
        }
        if (!hasClients
                && !hasShards()
                && seed % (simulation.spools.isEmpty() ? SEEDS_PER_IDLE_RUN : SEEDS_PER_IDLE_RUN_WITH_SPOOLS) == 0) {
            runIdleHours();
        }
    }

    private void startStreams() {
        if (hasClients) {
            if (hasShards()) {
                // A migration then also changes between one shard and several.
                simulation.shardCounts = List.of(1, 2, 4, 4);
            }
            clusterFaults = new ClusterFaults(simulation, !losesHistory);
            clusterFaults.startFaults((action, maxIntervalMillis) -> repeatWhileActive(maxIntervalMillis, action));
            return;
        }
        if (hasShards()) {
            simulation.addShardedStream(ModelDocument.ALL_OWNERS, loop.drawElement(simulation.shardCounts));
            return;
        }
        // Without a wildcard or an absent collection, a round's listing runs beside its bump.
        CollectionFilter filter =
                seed % 3 == 0 ? CollectionFilter.of(COLLECTIONS, List.of()) : ModelSource.ALL_COLLECTIONS;
        simulation.addStream(ModelDocument.ALL_OWNERS, filter);
        if (loop.drawChance(0.5)) {
            loop.scheduleTask(
                    loop.drawDuration(loop.drawChance(0.5) ? 200 : 4000), () -> simulation.addStream(1, filter));
        }
    }

    private void stopFaultsAndConverge() {
        isActive = false;
        Optional.ofNullable(unreportedChanges).ifPresent(UnreportedChangeFaults::cancelSteps);
        simulation.messageFaultProbability = 0;
        Optional.ofNullable(clusterFaults).ifPresent(ClusterFaults::awaitConvergence);
        if (simulation.streams.stream()
                .anyMatch(stream -> stream.getLatestRules().staged() != null)) {
            // A staged scan starts only after the recovery, so the rest of that deployment gets a limit of its own.
            assertRecovers(() -> {
                Map<ModelStream, Long> nonces = Maps.toMap(simulation.streams, ModelStream::requestCheckpoint);
                simulation.runUntil(() -> nonces.entrySet().stream()
                        .allMatch(request -> request.getKey().checker.isAnswered(request.getValue())));
            });
        }
        assertRecovers(simulation::awaitConvergence);
        boolean hasCause = losesHistory
                || (hasMarks && source.hasSilentChanges)
                || unreportedChanges != null
                || (hasClients && clusterFaults.hasRestoredNodes());
        if (!hasCause && countResnapshots() > 0) {
            throw new PromiseChecker.Violation("P5: resnapshotCount=%d has no cause".formatted(countResnapshots()));
        }
    }

    private void assertRecovers(Runnable wait) {
        long startNanos = loop.getNanos();
        wait.run();
        assertThat(Duration.ofNanos(loop.getNanos() - startNanos))
                .as("recovery time")
                .isLessThan(MAX_RECOVERY_TIME);
    }

    private void runIdleHours() {
        loop.runFor(MAX_RECOVERY_TIME);
        long resnapshotCount = countResnapshots();
        loop.runFor(Duration.ofHours(3));
        simulation.streams.forEach(this::crashLeader);
        writeRandomDocument(COLLECTIONS);
        simulation.awaitConvergence();
        assertThat(countResnapshots()).as("re-snapshots after three idle hours").isEqualTo(resnapshotCount);
    }

    private long countResnapshots() {
        return simulation.streams.stream()
                .mapToLong(stream -> stream.getProgress().resnapshotCount())
                .sum();
    }

    private void repeatWhileActive(long maxIntervalMillis, Runnable action) {
        loop.scheduleTask(loop.drawDuration(maxIntervalMillis), () -> {
            if (isActive) {
                action.run();
                repeatWhileActive(maxIntervalMillis, action);
            }
        });
    }

    private void writeRandomDocument(List<String> collections) {
        String collection = loop.drawElement(collections);
        int id = loop.getRandom().nextInt(DOCUMENTS_PER_COLLECTION);
        if (loop.drawChance(0.2)) {
            source.deleteDocument(collection, id);
        } else {
            source.putDocument(
                    collection, id, loop.getRandom().nextInt(ModelDocument.ALL_OWNERS + 1), loop.drawChance(0.03));
        }
    }

    private void injectMark() {
        String collection = loop.drawElement(COLLECTIONS);
        int id = loop.getRandom().nextInt(DOCUMENTS_PER_COLLECTION);
        int ownerMask = loop.getRandom().nextInt(ModelDocument.ALL_OWNERS + 1);
        List<Runnable> marks = List.of(
                () -> source.putWithMark(collection, id, ownerMask),
                () -> source.markDocument(collection, id),
                () -> source.moveDocument(collection, id, ownerMask, true),
                () -> source.moveDocument(collection, id, ownerMask, source.hasSilentChanges),
                () -> {
                    if (source.getLastCommit().findDocument(collection, id) != null) {
                        source.deleteDocument(collection, id);
                        source.markLastCommit(collection, id, null);
                    }
                });
        loop.drawElement(marks).run();
    }

    private void editDocument() {
        writeRandomDocument(COLLECTIONS);
        if (hasClients) {
            clusterFaults.requestCheckpoint();
        } else {
            loop.drawElement(simulation.streams).requestCheckpoint();
        }
    }

    private void requestCheckpoints() {
        if (hasClients) {
            clusterFaults.requestCheckpoint();
        } else {
            simulation.streams.forEach(ModelStream::requestCheckpoint);
        }
    }

    private void changeRules() {
        ModelStream stream = loop.drawElement(simulation.streams);
        // A node of the earlier release deploys the changes of every fourth stream.
        BiConsumer<CollectionFilter, Map<String, Integer>> deployment =
                stream.id.value() % 4 == 0 ? stream::changeRules : stream::changeRulesAndNames;
        if (loop.drawChance(0.3)) {
            ModelRules earlier = loop.drawElement(stream.revisions);
            deployment.accept(earlier.collections(), earlier.masksByCollection());
        } else {
            Map<String, Integer> masks = new HashMap<>(stream.getLatestRules().masksByCollection());
            masks.put(loop.drawElement(COLLECTIONS), loop.getRandom().nextInt(ModelDocument.ALL_OWNERS + 1));
            List<String> names = COLLECTIONS.stream()
                    .filter(collection -> loop.drawChance(0.7))
                    .toList();
            deployment.accept(
                    loop.drawChance(0.3) ? ModelSource.ALL_COLLECTIONS : CollectionFilter.of(names, List.of()), masks);
        }
        if (loop.drawChance(0.3)) {
            ModelWorker worker = loop.drawElement(simulation.workers);
            int revision = stream.getLatestRules().revision();
            applyTemporarily(isStale -> worker.lastKnownRevision = isStale ? revision - 1 : Integer.MAX_VALUE);
        }
    }

    private void injectRecoverableFault() {
        ModelStream stream = loop.drawElement(simulation.streams);
        List<Runnable> faults = List.of(
                () -> crashLeader(stream),
                () -> stream.getLeader().pauseLeader(loop.drawDuration(2000)),
                () -> deposePausedLeader(stream),
                () -> suspendStream(stream.getLeader()),
                source::closeCursors,
                this::failOverSource);
        loop.drawElement(faults).run();
    }

    private void injectWorkerFault() {
        ModelWorker worker = loop.drawElement(simulation.workers);
        if (loop.drawChance(0.5)) {
            worker.pauseWorker(loop.drawDuration(2000));
        } else {
            worker.crashWorker();
            loop.scheduleTask(loop.drawDuration(loop.drawChance(0.5) ? 5 : 3000), worker::startWorker);
        }
    }

    /** The source still has every event, so none of these faults may cause a re-snapshot. */
    private void injectSpoolFault() {
        ModelSpool spool = loop.drawElement(simulation.spools);
        List<Runnable> faults = List.of(
                () -> restartSpool(spool, () -> {}),
                () -> restartSpool(spool, spool.disk::losePower),
                () -> restartSpool(spool, spool.disk::eraseFiles),
                () -> simulation.spools.forEach(each -> restartSpool(each, each.disk::losePower)),
                () -> spool.pauseSpool(loop.drawDuration(2000)),
                () -> spool.disk.damageFiles(0.5),
                () -> applyTemporarily(isFaulty -> spool.disk.failsWrites = isFaulty),
                () -> applyTemporarily(isFaulty -> spool.maxBytes = isFaulty ? 200 : Long.MAX_VALUE),
                () -> applyTemporarily(isFaulty -> spool.refusesReads = isFaulty),
                () -> applyTemporarily(isFaulty -> spool.disk.failsReads = isFaulty),
                () -> applyTemporarily(isFaulty -> spool.setLag(isFaulty ? loop.drawDuration(3000) : Duration.ZERO)),
                () -> applyTemporarily(isFaulty -> {
                    spool.isCutOffFromSource = isFaulty;
                    Optional.ofNullable(spool.getCursor()).ifPresent(ModelSource.Cursor::closeCursor);
                }));
        loop.drawElement(faults).run();
    }

    private void restartSpool(ModelSpool spool, Runnable diskFault) {
        spool.crashSpool();
        diskFault.run();
        loop.scheduleTask(loop.drawDuration(loop.drawChance(0.5) ? 5 : 3000), spool::startSpool);
    }

    private void applyTemporarily(Consumer<Boolean> fault) {
        fault.accept(true);
        loop.scheduleTask(loop.drawDuration(3000), () -> fault.accept(false));
    }

    private void injectHistoryLoss() {
        ModelLeader leader = loop.drawElement(simulation.streams).getLeader();
        String collection = loop.drawElement(COLLECTIONS);
        List<Runnable> faults = List.of(
                source::invalidateTokens,
                this::skipOnResume,
                () -> skipInOpenCursor(leader),
                this::skipInReaderCursor,
                source::deleteSentinel,
                () -> source.rewriteSentinel(source.getLastCommit()),
                () -> source.rewriteSentinel(source.drawRecentCommit(30)),
                this::reinsertSentinel,
                () -> source.writeSentinel(RawBson.encodeDocument(new BsonDocument("counter", new BsonString("text")))),
                () -> source.overwriteCounter(counter -> counter / 2, true),
                () -> source.overwriteCounter(counter -> counter - 2, false),
                () -> source.overwriteCounter(counter -> 1L << 40, true),
                this::restoreBackup,
                () -> source.moveCollection(collection, null, true),
                () -> source.moveCollection(collection, loop.drawElement(List.of("parts", "renamed")), true),
                () -> source.putWithoutPostImage(
                        collection, loop.getRandom().nextInt(DOCUMENTS_PER_COLLECTION), ModelDocument.ALL_OWNERS),
                source::invalidateStreams,
                () -> changeSilently(() -> simulation.moveCollectionSilently(collection, null)),
                () -> changeSilently(() -> simulation.truncateCollection(collection)),
                () -> changeSilently(() ->
                        simulation.moveCollectionSilently(collection, loop.drawElement(List.of("parts", "renamed")))),
                leader::requestResnapshot);
        loop.drawElement(faults).run();
    }

    /** Only {@link #withMarks} has a source that reports all changes. */
    private void changeSilently(Runnable change) {
        if (source.hasSilentChanges) {
            change.run();
        }
    }

    private boolean hasShards() {
        return simulation.shardCounts.size() > 1;
    }

    /** Makes one shard fall behind, skip checkpoints or lose some, while the others continue. */
    private void injectShardFault() {
        ModelStream shard = loop.drawElement(simulation.streams);
        if (shard.isStopped() || shard.shardId.getCount() == 1) {
            return;
        }
        int keptEntryCount = Math.max(0, shard.entries.size() - loop.getRandom().nextInt(30));
        List<Runnable> faults = List.of(
                () -> shard.getLeader().pauseLeader(loop.drawDuration(1500)),
                shard.getLeader()::requestResnapshot,
                () -> shard.group.restoreShard(shard, keptEntryCount));
        (losesHistory ? loop.drawElement(faults) : faults.get(0)).run();
    }

    private void reinsertSentinel() {
        ModelSource.Commit original = source.getLastCommit();
        source.deleteSentinel();
        writeRandomDocument(COLLECTIONS);
        source.rewriteSentinel(original);
    }

    private void crashLeader(ModelStream stream) {
        stream.getLeader().crashLeader();
        loop.scheduleTask(loop.drawDuration(loop.drawChance(0.5) ? 5 : 1000), stream::electLeader);
    }

    private void deposePausedLeader(ModelStream stream) {
        stream.getLeader().pauseLeader(loop.drawDuration(2000));
        loop.scheduleTask(loop.drawDuration(1000), stream::electLeader);
    }

    private void suspendStream(ModelLeader leader) {
        leader.protocol.setSuspension(Reason.of(ReplicatorError.DISK_QUOTA_EXCEEDED, "The disk quota is exceeded."));
        loop.scheduleTask(loop.drawDuration(1000), () -> leader.protocol.setSuspension(null));
    }

    private void failOverSource() {
        source.outageCount++;
        source.closeCursors();
        loop.scheduleTask(loop.drawDuration(2000), () -> source.outageCount--);
    }

    private void skipOnResume() {
        source.skipsOnResume = true;
        source.closeCursors();
        loop.scheduleTask(loop.drawDuration(1000), () -> source.skipsOnResume = false);
    }

    private void skipInOpenCursor(ModelLeader leader) {
        leader.pauseLeader(Duration.ofSeconds(1));
        loop.scheduleTask(loop.drawDuration(1000), leader::skipEvents);
    }

    private void skipInReaderCursor() {
        if (!simulation.spools.isEmpty()) {
            ModelSpool spool = loop.drawElement(simulation.spools);
            spool.pauseSpool(Duration.ofSeconds(1));
            loop.scheduleTask(
                    loop.drawDuration(1000),
                    () -> Optional.ofNullable(spool.getCursor()).ifPresent(ModelSource.Cursor::skipEvents));
        }
    }

    private void restoreBackup() {
        if (loop.drawChance(0.7)) {
            simulation.writers.forEach(ModelSentinelWriter::restartWriter);
        }
        source.restoreBackup(source.drawRecentCommit(loop.drawElement(List.of(3, 30, 300))));
    }
}
