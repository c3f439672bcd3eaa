package io.sentinelsync.simulation;

import com.google.common.collect.Iterables;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.replicator.index.IndexReader;
import io.sentinelsync.replicator.index.LocationCache;
import io.sentinelsync.replicator.log.AppliedState;
import io.sentinelsync.replicator.log.CheckpointHistory;
import io.sentinelsync.replicator.log.LogEntry;
import io.sentinelsync.replicator.log.Reason;
import io.sentinelsync.replicator.log.ScanPlan;
import io.sentinelsync.replicator.log.StagingState;
import io.sentinelsync.replicator.log.StreamProgress;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.stream.FeedEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The log and applied index of a stream, or of one of its shards, and its leaders. Unlike Raft, the log has no terms: it takes entries from every leader
 * that is still running, so only the predecessor rule (I3) fences them.
 */
final class ModelStream implements IndexReader {
    final StreamId id;
    final ShardId shardId;
    final ModelShardGroup group;
    final CheckpointHistory checkpoints = new CheckpointHistory(this);
    /** Every revision that was deployed, by its number. */
    final List<ModelRules> revisions;

    final PromiseChecker checker;
    final List<Reason> events = new ArrayList<>();
    final List<LogEntry> entries = new ArrayList<>();

    private final Simulation simulation;
    private final NavigableMap<Bytes, Bytes> index = new TreeMap<>();
    private final LocationCache locations;
    private AppliedState state = AppliedState.INITIAL;
    private long lastLogIndex;
    private ModelLeader leader;

    /** How often the stream has opened a cursor of its own on the source. */
    int directCursorCount;

    int compressedEntryCount;

    /** The metadata drops the revisions before this one, even if the log has lost their successors. */
    int oldestKnownRevision;

    /** Whether the log is from a backup, and no leader has published a checkpoint of its own since. */
    boolean isRecoveryUnverified;

    Consumer<FeedEntry> entryListener = entry -> {};
    Runnable electionListener = () -> {};
    private final List<Bytes> encodedEntries = new ArrayList<>();
    private boolean isStopped;

    ModelStream(Simulation simulation, ModelShardGroup group, ShardId shardId) {
        this.simulation = simulation;
        this.group = group;
        this.shardId = shardId;
        id = group.id;
        revisions = group.revisions;
        locations = new LocationCache(shardId.value());
        locations.setMaxBytes(512);
        checker = new PromiseChecker(simulation.source, revisions, shardId::ownsBucket);
        if (shardId.getCount() > 1) {
            electionListener = () -> ModelSupervisor.start(simulation, this);
        }
    }

    /** Returns the revisions that the metadata has. Those before the last checkpoint's are dropped at once. */
    List<ModelRules> listRules() {
        int published = group.checker == null ? state.head().rules().published() : group.checker.getPublishedRevision();
        return revisions.subList(Math.max(oldestKnownRevision, published), revisions.size());
    }

    ModelRules getLatestRules() {
        return Iterables.getLast(revisions);
    }

    /** Deploys a change in place that keeps every bucket name, as release 0.5.0 does during a rolling upgrade. */
    void changeRules(CollectionFilter collections, Map<String, Integer> masksByCollection) {
        addRevision(createRevision(collections, masksByCollection)
                .withBucketNames(getLatestRules().bucketNames(), false));
    }

    /** Deploys a change in place that renames each bucket which loses rows. */
    void changeRulesAndNames(CollectionFilter collections, Map<String, Integer> masksByCollection) {
        ModelRules latest = getLatestRules();
        ModelRules next = createRevision(collections, masksByCollection);
        addRevision(next.withBucketNames(
                simulation.defect == Defect.RULES_CHANGE_KEEPS_BUCKET_NAMES
                        ? latest.bucketNames()
                        : ModelBucketNames.matchNames(latest, next),
                latest.isChecked()));
    }

    /** Stages rules, which cancels the staging of others. */
    void stageRules(CollectionFilter collections, Map<String, Integer> masksByCollection, int failingOwnerMask) {
        ModelRules latest = getLatestRules();
        ModelRules next = createRevision(collections, masksByCollection)
                .withFailingOwners(failingOwnerMask)
                .createCopy(StreamId.generate(simulation.loop.getRandom()), revisions.size() + 1, null);
        addRevision(latest.createCopy(
                StreamId.generate(simulation.loop.getRandom()),
                revisions.size(),
                next.withBucketNames(ModelBucketNames.matchStagedNames(latest, next), latest.isChecked())));
    }

    void switchToStagedRules() {
        addRevision(getLatestRules().staged());
    }

    void cancelStaging() {
        addRevision(
                getLatestRules().createCopy(StreamId.generate(simulation.loop.getRandom()), revisions.size(), null));
    }

    /** Returns the logged progress of the latest revision's staging. */
    Optional<StagingState> findStagingState() {
        return StagingState.readFrom(this, getLatestRules().revision());
    }

    /** Returns whether every shard has completed the scan for the staged rules. */
    boolean isStagingComplete() {
        return group.shards.stream()
                .allMatch(shard -> shard.findStagingState()
                        .filter(staging -> staging.completedOpId() > 0)
                        .isPresent());
    }

    private ModelRules createRevision(CollectionFilter collections, Map<String, Integer> masksByCollection) {
        return new ModelRules(
                        StreamId.generate(simulation.loop.getRandom()),
                        revisions.size(),
                        collections,
                        getLatestRules().ownerMask(),
                        masksByCollection)
                .withFailingOwners(getLatestRules().failingOwnerMask());
    }

    /** The leader and each spool learn of {@code rules} after their own delays. */
    private void addRevision(ModelRules rules) {
        revisions.add(rules);
        simulation.spools.forEach(
                spool -> simulation.loop.scheduleTask(simulation.loop.drawDuration(500), spool::sendMetadata));
    }

    AppliedState getState() {
        return state;
    }

    StreamProgress getProgress() {
        return state.progress();
    }

    ScanPlan getScanPlan() {
        return ScanPlan.readFrom(this);
    }

    ModelLeader getLeader() {
        return leader;
    }

    /** Starts a leader without telling the previous one. */
    void electLeader() {
        if (!isStopped) {
            leader = new ModelLeader(simulation, this);
            electionListener.run();
        }
    }

    /** Ends the stream for good, as its deletion or the stop of all nodes does. */
    void stopStream() {
        isStopped = true;
        leader.crashLeader();
    }

    boolean isStopped() {
        return isStopped;
    }

    /** Commits the first {@code entryCount} entries of {@code original}. */
    void restoreLog(ModelStream original, int entryCount) {
        checker.unreportedChanges.addChanges(simulation.unreportedChanges);
        original.encodedEntries.subList(0, entryCount).forEach(this::commitEntry);
        isRecoveryUnverified = true;
    }

    /** Asks for a checkpoint that covers every write so far, and repeats the request as a gateway does. */
    long requestCheckpoint() {
        long nonce = simulation.loop.getRandom().nextLong();
        group.shards.forEach(shard -> shard.checker.recordRequest(nonce));
        sendRequest(new Stamp.CheckpointRequest(Simulation.RULE_SET, 1, nonce));
        return nonce;
    }

    /** Commits and applies an entry, and returns whether it was accepted. */
    boolean commitEntry(Bytes encoded) {
        LogEntry entry = LogEntry.decode(encoded);
        AppliedState next = AppliedState.acceptEntry(state.head(), ++lastLogIndex, entry, encoded);
        if (next == null || isStopped) {
            return false;
        }
        entry.indexChanges().forEach(change -> index.compute(change.key(), (key, previous) -> change.value()));
        entry.indexChanges().forEach(locations::applyChange);
        checkpoints.addEntry(entry);
        checkpoints.markApplied(next.head().checkpointId());
        boolean dropsRules =
                !next.head().rules().isChanging() && state.head().rules().isChanging();
        StreamProgress previousProgress = state.progress();
        state = next;
        if (dropsRules) {
            simulation.spools.forEach(ModelSpool::sendMetadata);
        }
        entries.add(entry);
        encodedEntries.add(encoded);
        compressedEntryCount += encoded.equals(entry.encode()) ? 0 : 1;
        if (next.head().hasIncompleteSnapshot() && !getScanPlan().ranges().isEmpty()) {
            checker.recordPendingScan(next.progress().highestCounter());
        }
        FeedEntry feedEntry = entry.toFeedEntry(next.head());
        checker.checkEntry(feedEntry, next.progress());
        ChangeCountChecker.checkEntry(
                simulation.source,
                revisions.get(next.progress().rules().applied()).getCursorFilter(),
                previousProgress,
                next.progress());
        FeedEntry delivered = group.introduceDefect(shardId, feedEntry);
        if (group.checker == null) {
            entry.requests().forEach(request -> checker.checkAnswer(request.nonce(), request.checkpointId()));
        } else if (group.shards.contains(this)) {
            group.checker.checkEntry(this, delivered);
        }
        entryListener.accept(delivered);
        return true;
    }

    /** Returns whether the whole stream has answered every request, and equals the source. */
    boolean hasConverged() {
        return checker.hasConverged() && (group.checker == null || group.checker.hasConverged());
    }

    @Override
    public Bytes readValue(Bytes key) {
        return index.get(key);
    }

    @Override
    public boolean isKnownUpdateInPlace(Bytes key, Bytes record) {
        return locations.isUpdateInPlace(key, record);
    }

    @Override
    public NavigableMap<Bytes, Bytes> readRange(Bytes start, Bytes end, int maxCount) {
        NavigableMap<Bytes, Bytes> range = new TreeMap<>();
        index.subMap(start, end).entrySet().stream()
                .limit(maxCount)
                .forEach(entry -> range.put(entry.getKey(), entry.getValue()));
        return range;
    }

    private void sendRequest(Stamp.CheckpointRequest request) {
        if (!group.shards.stream().allMatch(shard -> shard.checker.isAnswered(request.nonce()))) {
            simulation.sendStamp(request);
            simulation.loop.scheduleTask(Duration.ofSeconds(1), () -> sendRequest(request));
        }
    }
}
