package io.sentinelsync.simulation;

import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.stream.feed.InMemoryBucketFeed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Adds gateways and clients to a {@link Simulation}, and runs the streams that the metadata lists. */
final class ModelCluster {
    /** The disks of all nodes at one moment: the metadata, and the length of each stream's log. */
    record Backup(MetadataView metadata, Map<ModelStream, Integer> entryCounts) {}

    private static final int USER_COUNT = 4;
    private static final Duration MAX_RECOVERY_TIME = Duration.ofSeconds(60);

    /** A counter can lead the clock by 2 s, and no restore of real machines is faster than that. */
    private static final Duration MIN_DOWNTIME = Duration.ofSeconds(3);

    final Simulation simulation;
    final ModelOperator operator;
    final List<ModelClient> clients = new ArrayList<>();

    /** The running gateways, by the node whose metadata and sentinel service they use. */
    final Map<ModelSentinelWriter, ModelGateway> gateways = new LinkedHashMap<>();

    /** The probability that a client's connection ends after a line. */
    double disconnectProbability;

    private final EventLoop loop;

    /** Includes the deleted streams, which a gateway with a stale copy of the metadata still follows. */
    private final Map<StreamId, ModelShardGroup> streams = new LinkedHashMap<>();

    private final Map<ShardId, ModelStorage> storages = new LinkedHashMap<>();
    private boolean isRunning = true;
    private boolean hasRestoredLogs;

    ModelCluster(Simulation simulation) {
        this.simulation = simulation;
        loop = simulation.loop;
        operator = new ModelOperator(this);
        operator.createRuleSet();
        // The first user has two clients.
        for (int index = 0; index <= USER_COUNT; index++) {
            int user = index % USER_COUNT;
            clients.add(new ModelClient(this, "user" + user, List.of(1, 2, 6, 7).get(user)));
        }
        handleTimer();
    }

    boolean isRunning() {
        return isRunning;
    }

    boolean hasRestoredLogs() {
        return hasRestoredLogs;
    }

    RuleSetRecord getRouting() {
        return simulation
                .metadata
                .getLatestView()
                .get(RuleSetRecord.TABLE.getKey(Simulation.RULE_SET))
                .orElseThrow();
    }

    ModelShardGroup getGroup(StreamId streamId) {
        return streams.get(streamId);
    }

    /** Returns the first shard of the stream. */
    ModelStream getStream(StreamId streamId) {
        return getGroup(streamId).shards.get(0);
    }

    ModelStorage getStorage(ShardId shardId) {
        return storages.get(shardId);
    }

    /** Returns null while no gateway runs. */
    ModelGateway drawGateway() {
        return gateways.isEmpty() ? null : loop.drawElement(List.copyOf(gateways.values()));
    }

    /** Starts a stream, and returns the record that the caller must commit at once. */
    StreamRecord createStream(int ownerMask) {
        List<Integer> counts = simulation.shardCounts;
        int shardCount = counts.size() == 1 ? counts.get(0) : loop.drawElement(counts);
        ModelShardGroup group = simulation.addShards(ownerMask, ModelSource.ALL_COLLECTIONS, shardCount);
        streams.put(group.id, group);
        group.shards.forEach(this::attachStream);
        group.restoreListener = this::attachStream;
        if (shardCount == 1) {
            ModelSupervisor.start(simulation, group.shards.get(0));
        }
        return new StreamRecord(group.id, Simulation.RULE_SET, streams.size(), "rules " + streams.size(), false)
                .withShardCount(shardCount);
    }

    /** The next timer starts another gateway. */
    void crashGateway(ModelGateway gateway) {
        gateway.crashGateway();
        gateways.values().remove(gateway);
        clients.forEach(client -> client.observeCrash(gateway));
    }

    /**
     * Runs until every client has every answer and equals the source. It sends no request, which would hide a lost answer.
     *
     * @param recoveryStep is called periodically while the nodes run, and returns false if it must be called again
     */
    void awaitConvergence(BooleanSupplier recoveryStep) {
        long deadlineNanos = loop.getNanos() + MAX_RECOVERY_TIME.toNanos();
        while (!isRunning || !recoveryStep.getAsBoolean() || !clients.stream().allMatch(ModelClient::hasConverged)) {
            if (loop.getNanos() > deadlineNanos) {
                throw new PromiseChecker.Violation(
                        "Liveness: %s %s %s".formatted(clients, getRouting(), simulation.describeStreams()));
            }
            loop.runFor(Duration.ofMillis(500));
        }
    }

    Backup createBackup() {
        Map<ModelStream, Integer> entryCounts = new LinkedHashMap<>();
        MetadataView metadata = simulation.metadata.getLatestView();
        for (StreamRecord record : metadata.list(StreamRecord.TABLE)) {
            getGroup(record.id()).shards.forEach(shard -> entryCounts.put(shard, shard.entries.size()));
        }
        return new Backup(metadata, entryCounts);
    }

    /** Stops all nodes, runs {@code whileStopped}, and starts them again with the disks of {@code backup}. */
    void restoreNodes(Backup backup, Runnable whileStopped) {
        stopNodes(whileStopped, () -> {
            simulation.metadata.restoreView(backup.metadata());
            startWriters();
            simulation.streams.clear();
            backup.entryCounts().forEach((original, entryCount) -> original.group.restoreShard(original, entryCount));
            isRunning = true;
        });
    }

    /** Destroys all nodes, runs {@code whileStopped}, and founds a cluster that restores an export of {@code exported}. */
    void replaceCluster(MetadataView exported, Runnable whileStopped) {
        stopNodes(whileStopped, () -> {
            simulation.metadata.foundCluster();
            startWriters();
            operator.takeOverSource(SentinelEpoch.readFrom(exported), () -> {
                simulation.streams.clear();
                operator.createRuleSet();
                isRunning = true;
            });
        });
    }

    private void stopNodes(Runnable whileStopped, Runnable onRestart) {
        isRunning = false;
        List.copyOf(gateways.values()).forEach(this::crashGateway);
        simulation.streams.forEach(ModelStream::stopStream);
        simulation.writers.forEach(writer -> writer.store.disconnect());
        simulation.metadata.disconnectCopies();
        // The last writes of the stopped nodes are still in transit.
        loop.scheduleTask(Duration.ofSeconds(1), whileStopped);
        loop.scheduleTask(MIN_DOWNTIME.plus(loop.drawDuration(500)), onRestart);
    }

    private void startWriters() {
        simulation.writers.replaceAll(stopped -> new ModelSentinelWriter(simulation));
    }

    private void attachStream(ModelStream stream) {
        var storage = new ModelStorage();
        ModelStorage replaced = storages.put(stream.shardId, storage);
        if (replaced != null) {
            hasRestoredLogs = true;
            storage.feeds.addAll(replaced.feeds);
            storage.feeds.forEach(InMemoryBucketFeed::signalEntries);
        }
        stream.entryListener = storage::appendEntry;
        stream.electionListener = () -> ModelSupervisor.start(simulation, stream);
    }

    private void handleTimer() {
        if (isRunning) {
            operator.advanceRuleSet();
            deleteUnlistedStreams();
            for (ModelSentinelWriter node : simulation.writers) {
                if (node.metadata
                        .getView()
                        .get(RuleSetRecord.TABLE.getKey(Simulation.RULE_SET))
                        .isPresent()) {
                    gateways.computeIfAbsent(node, unused -> new ModelGateway(this, node));
                }
            }
        }
        loop.scheduleTask(ModelOperator.STEP_PERIOD, this::handleTimer);
    }

    private void deleteUnlistedStreams() {
        for (ModelStream stream : List.copyOf(simulation.streams)) {
            if (!getRouting().listStreams().contains(stream.id)) {
                stream.stopStream();
                simulation.streams.remove(stream);
            }
        }
    }
}
