package io.sentinelsync.sentinel.service;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.GenerationRecord;
import io.sentinelsync.cluster.metadata.Generations;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.PausedStreams;
import io.sentinelsync.cluster.metadata.ProgressGeneration;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.RulesHold;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.cluster.metadata.StreamRules;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelEpoch;
import io.sentinelsync.sentinel.SentinelGenerations;
import io.sentinelsync.sentinel.identity.AllGenerations;
import io.sentinelsync.sentinel.identity.GenerationGuard;
import io.sentinelsync.sentinel.identity.OwnershipGuard;
import io.sentinelsync.sentinel.identity.SourceTakeover;
import io.sentinelsync.sentinel.protocol.SentinelOwner;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SentinelStore;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nodes whose metadata is restored, stale or current, beside the sentinel that has recorded it. */
class GenerationGuardTest {
    private static final long CLUSTER_ID = 1;

    private final FakeSentinelStore.Database database = new FakeSentinelStore.Database();
    private final Node original = new Node(CLUSTER_ID, new FakeMetadata());
    private Instant now = Instant.parse("2027-01-01T00:00:00Z");
    private MetadataView backup;

    @BeforeEach
    void deployAndBackUp() {
        original.writeBump();
        original.setVoters("a");
        original.deployRules("north");
        original.deployRules("south");
        original.recordChanges();
        backup = original.metadata.getView();
    }

    @Test
    void servesAfterRestoreOfBackupThatLacksNoChange() {
        original.writeBump();
        Node restored = startFromBackup();
        assertThat(restored.findRefusalCode("north")).isEqualTo("METADATA_UNVERIFIED");

        restored.guard.refreshState();

        assertThat(restored.findRefusalCode("north")).isNull();
        assertThat(restored.getLowerBound()).isZero();
    }

    @Test
    void withholdsOldCheckpointsAfterRestoreOfBackupThatLacksProgress() {
        original.metadata.update(ProgressGeneration::incrementGeneration);
        long lostId = original.writeBump().getCheckpointId();
        Node restored = startFromBackup();

        restored.guard.refreshState();
        assertThat(restored.findRefusalCode("north")).isEqualTo("METADATA_UNVERIFIED");
        restored.guard.refreshState();

        assertThat(restored.findRefusalCode("north")).isNull();
        assertThat(restored.getLowerBound()).isEqualTo(lostId);
        assertThat(restored.writeBump().getCheckpointId()).isGreaterThan(restored.getLowerBound());
    }

    @Test
    void holdsOnlyRuleSetWhoseBackupIsFromTheMiddleOfAChange() {
        original.metadata.update((metadataView, changes) -> {
            StreamId id = metadataView
                    .get(RuleSetRecord.TABLE.getKey("north"))
                    .orElseThrow()
                    .activeStream();
            StreamRecord stream =
                    metadataView.get(StreamRecord.TABLE.getKey(id)).orElseThrow();
            var next = new StreamRules(new StreamId(9), 1, 2, "later rules", Map.of());
            changes.put(
                    StreamRecord.TABLE.getKey(id),
                    stream.withHistory(stream.getHistoryOrInitial().withRevision(next, false)));
        });
        backup = original.metadata.getView();
        original.metadata.update(ProgressGeneration::incrementGeneration);
        original.writeBump();
        Node restored = startFromBackup();

        restored.guard.refreshState();
        restored.guard.refreshState();

        assertThat(restored.findRefusalCode("north")).isEqualTo("RULES_OUTDATED");
        assertThat(restored.findRefusalCode("south")).isNull();
    }

    @Test
    void withholdsNoCheckpointAfterPowerLossAlthoughCopyOfMetadataLacksProgress() {
        original.metadata.update(ProgressGeneration::incrementGeneration);
        original.writeBump();
        original.metadata.staleCopy = backup;
        var restarted = new Node(CLUSTER_ID, original.metadata);
        original.metadata.hasQuorum = false;
        restarted.writeBump();
        original.metadata.hasQuorum = true;

        restarted.guard.refreshState();
        original.metadata.staleCopy = null;
        restarted.guard.refreshState();

        assertThat(restarted.findRefusalCode("north")).isNull();
        assertThat(restarted.getLowerBound()).isZero();
    }

    /** The sentinel equals that after a power loss before which the stream lagged by one bump. */
    @Test
    @ExpectedToFail(
            value =
                    "Nothing records the checkpoints that were published since the last increment of the progress generation.",
            withExceptions = AssertionError.class)
    void withholdsOldCheckpointsAfterRestoreOfBackupOfCurrentProgressGeneration() {
        original.metadata.update(ProgressGeneration::incrementGeneration);
        backup = original.metadata.getView();
        long lostId = original.writeBump().getCheckpointId();
        Node restored = startFromBackup();

        restored.guard.refreshState();
        restored.guard.refreshState();

        checkState(restored.findRefusalCode("north") == null, "The rule set is not served.");
        assertThat(restored.getLowerBound()).isGreaterThanOrEqualTo(lostId);
    }

    @Test
    void holdsEachRuleSetBeforeFirstBumpAfterRestore() {
        original.deployRules("north");
        original.recordChanges();
        Node restored = startFromBackup();
        List<String> codesAtWrite = new ArrayList<>();
        restored.store.beforeWrite = () ->
                codesAtWrite.addAll(List.of(restored.findRefusalCode("north"), restored.findRefusalCode("south")));

        restored.writeBump();

        assertThat(codesAtWrite).containsExactly("RULES_OUTDATED", "RULES_OUTDATED");
        assertThat(restored.getGenerations()).isEqualTo(readSentinel()).isEqualTo(new Generations(2, 0));
        assertThat(restored.eventCodes).containsExactly("RULES_OUTDATED");
    }

    @Test
    void namesHoldBeforeComparisonOfProgressHasEnded() {
        original.metadata.update(ProgressGeneration::incrementGeneration);
        original.deployRules("north");
        original.recordChanges();
        Node restored = startFromBackup();

        restored.guard.refreshState();

        assertThat(restored.generations.isVerified()).isFalse();
        assertThat(restored.findRefusalCode("north")).isEqualTo("RULES_OUTDATED");
    }

    @Test
    void keepsGenerationsWhenRestoredClusterRepairsSentinelOfLaterEpoch() {
        original.updater.reportDamage(1, "Damaged.");
        original.deployRules("north");
        original.recordChanges();
        long lostEpoch = database.getLastEvent().epoch();
        Node restored = startFromBackup();
        List<Generations> replaced = new ArrayList<>();
        restored.store.beforeWrite = () -> replaced.add(readSentinel());

        assertThat(restored.writeBump().epoch()).isGreaterThan(lostEpoch);

        assertThat(replaced).hasSizeGreaterThan(2).containsOnly(new Generations(2, 0));
        assertThat(restored.findRefusalCode("south")).isEqualTo("RULES_OUTDATED");
    }

    @Test
    void neitherHoldsNorLowersGenerationsWhileWritersCopyIsStale() {
        original.deployRules("north");
        original.setVoters("a", "b", "c");
        original.recordChanges();
        original.metadata.staleCopy = backup;
        var staleWriter = new Node(CLUSTER_ID, original.metadata);

        staleWriter.writeBump();
        staleWriter.guard.refreshState();

        assertThat(readSentinel()).isEqualTo(new Generations(2, 1));
        assertThat(staleWriter.guard.findRefusal()).isEmpty();
        assertThat(original.metadata.readLatest().join().list(RulesHold.TABLE)).isEmpty();
        assertThat(staleWriter.eventCodes).isEmpty();
    }

    @Test
    void keepsWritingAndServingWithStaleCopyAndWithoutMetadataQuorum() {
        Node isolated = startFromBackup();
        isolated.writeBump();
        isolated.metadata.hasQuorum = false;
        original.deployRules("north");
        original.setVoters("a", "b", "c");
        original.recordChanges();

        isolated.guard.readSentinel();
        isolated.writeBump();

        assertThat(isolated.findRefusalCode("north")).isNull();
        assertThat(readSentinel()).isEqualTo(new Generations(2, 1));
    }

    @Test
    void readsSentinelForNoBumpOnceVerified() {
        original.deployRules("north");
        int readCount = original.store.readCount.get();

        original.recordChanges();

        assertThat(readSentinel().rules()).isEqualTo(2);
        assertThat(original.store.readCount).hasValue(readCount);
    }

    @Test
    void detectsRestoreAlthoughMoreDeploymentsFollowedItWhileSourceWasUnreachable() {
        original.deployRules("south");
        original.recordChanges();
        Node restored = startFromBackup();
        for (int index = 0; index < 3; index++) {
            restored.deployRules("north");
            assertThatThrownBy(() -> restored.generations.incrementPending().join())
                    .hasMessageContaining("may be from a backup");
        }

        restored.writeBump();

        assertThat(restored.findRefusalCode("south")).isEqualTo("RULES_OUTDATED");
    }

    @Test
    void refusesClientsOfRunningNodeWhoseClusterIsRestored() {
        original.deployRules("north");
        original.recordChanges();

        original.metadata.restoreBackup(backup);

        assertThat(original.findRefusalCode("north")).isEqualTo("METADATA_UNVERIFIED");
        original.guard.refreshState();
        assertThat(original.findRefusalCode("north")).isEqualTo("RULES_OUTDATED");
    }

    @Test
    void refusesClientsOfRunningNodeWhoseClusterHasLostOnlyProgress() {
        original.metadata.update(ProgressGeneration::incrementGeneration);
        long lostId = original.writeBump().getCheckpointId();
        assertThat(original.findRefusalCode("north")).isNull();

        original.metadata.restoreBackup(backup);

        assertThat(original.findRefusalCode("north")).isEqualTo("METADATA_UNVERIFIED");
        await().until(() -> {
            original.guard.refreshState();
            return original.findRefusalCode("north") == null;
        });
        assertThat(original.getLowerBound()).isEqualTo(lostId);
    }

    @Test
    void acceptsPeersVerificationOnlyForMetadataThatHasReachedIt() {
        Node restored = startFromBackup();

        restored.generations
                .acceptPeerVerification(new AllGenerations(new Generations(2, 0), 0))
                .join();
        restored.generations
                .acceptPeerVerification(new AllGenerations(new Generations(1, 0), 1))
                .join();
        assertThat(restored.findRefusalCode("north")).isEqualTo("METADATA_UNVERIFIED");

        restored.generations
                .acceptPeerVerification(new AllGenerations(new Generations(1, 0), 0))
                .join();
        assertThat(restored.findRefusalCode("north")).isNull();
    }

    @Test
    void refusesFounderWithDiskFromBeforeGrowthUntilItHasMetOtherMembers() {
        original.setVoters("a", "b", "c");
        original.recordChanges();
        Bytes sentinel = database.getSentinel();
        Node founder = startFromBackup();

        assertThatThrownBy(founder::writeBump).hasMessageContaining("membershipGeneration=1");

        assertThat(database.getSentinel()).isEqualTo(sentinel);
        assertThat(founder.findRefusalCode("north")).isEqualTo("MEMBERSHIP_OUTDATED");
        assertThat(founder.generations.findVerifiedGenerations()).isEmpty();

        founder.metadata.restoreBackup(original.metadata.getView());
        founder.writeBump();
        assertThat(founder.findRefusalCode("north")).isNull();
    }

    @Test
    void keepsRefusingFounderAfterSentinelIsDeleted() {
        original.setVoters("a", "b", "c");
        original.recordChanges();
        Node founder = startFromBackup();
        founder.guard.refreshState();
        database.restoreSentinel(null);

        founder.guard.refreshState();

        assertThatThrownBy(founder::writeBump).hasMessageContaining("membershipGeneration=1");
        assertThat(database.getSentinel()).isNull();
    }

    @Test
    void endsMembershipWaitByTakeoverWhichKeepsHoldsAndStopsOtherMembers() {
        original.setVoters("a", "b", "c");
        original.deployRules("north");
        original.recordChanges();
        long lostId = database.getLastEvent().getCheckpointId();
        Node founder = startFromBackup();
        assertThatThrownBy(() -> founder.takeOverSource(original::writeBump)).hasMessageContaining("is running");

        founder.takeOverSource(() -> {});
        founder.writeBump();

        assertThat(founder.findRefusalCode("north")).isEqualTo("RULES_OUTDATED");
        assertThat(founder.getLowerBound()).isGreaterThan(lostId);
        assertThatThrownBy(original::writeBump).hasMessageContaining("membershipGeneration=2");
    }

    @ParameterizedTest(name = "hasSameRules={0}")
    @ValueSource(booleans = {true, false})
    void holdsAtTakeoverFromSuccessorUnlessItHasDeployedSameRules(boolean hasSameRules) {
        var successor = new Node(2, new FakeMetadata());
        successor.takeOverSource(() -> {});
        assertThat(readSentinel()).isEqualTo(new Generations(1, 0));
        successor.writeBump();
        for (StreamRecord stream : backup.list(StreamRecord.TABLE)) {
            successor.deployRules(stream.ruleSet(), hasSameRules ? stream.rulesText() : "narrower rules");
        }
        successor.recordChanges();
        assertThat(successor.findRefusalCode("north")).isNull();
        Node restored = startFromBackup();

        restored.takeOverSource(() -> {});
        restored.writeBump();

        assertThat(readSentinel()).isEqualTo(new Generations(2, 0));
        assertThat(restored.findRefusalCode("north")).isEqualTo(hasSameRules ? null : "RULES_OUTDATED");
    }

    @Test
    void writesNoDamageAfterAdoptingEditedGenerationAtLimit() {
        BsonDocument edited =
                BsonDocument.parse(RawBson.wrapDocument(database.getSentinel()).toJson());
        database.restoreSentinel(
                RawBson.encodeDocument(edited.append(SentinelStore.RULES_GENERATION_FIELD, new BsonInt64(1L << 53))));
        original.guard.refreshState();
        original.deployRules("north");

        original.recordChanges();

        assertThat(original.writeBump().epoch()).isOne();
    }

    @ParameterizedTest(name = "isDeleted={0}")
    @ValueSource(booleans = {true, false})
    void withholdsOldCheckpointIfSentinelOfTakeoverIsLostWhileClusterIsStopped(boolean isDeleted) {
        long oldId = database.getLastEvent().getCheckpointId();
        var successor = new Node(2, new FakeMetadata());
        successor.takeOverSource(() -> {});
        database.restoreSentinel(isDeleted ? null : RawBson.encodeDocument(BsonDocument.parse("{_id: 'sentinel'}")));
        Node restarted = startFromBackup();

        restarted.guard.refreshState();
        assertThat(restarted.findRefusalCode("north")).isEqualTo("METADATA_UNVERIFIED");
        long newId = restarted.writeBump().getCheckpointId();

        assertThat(restarted.findRefusalCode("north")).isNull();
        assertThat(restarted.getLowerBound()).isGreaterThan(oldId).isLessThan(newId);
    }

    @Test
    @ExpectedToFail(
            value = "A restarted node cannot tell this from a deletion of the sentinel in a running cluster.",
            withExceptions = AssertionError.class)
    void holdsBackupWhoseSentinelIsMissing() {
        original.deployRules("north");
        original.recordChanges();
        database.restoreSentinel(null);
        Node restored = startFromBackup();

        restored.writeBump();

        assertThat(restored.findRefusalCode("north")).isEqualTo("RULES_OUTDATED");
    }

    @Test
    void keepsServingLastCheckpointIfSentinelIsDeletedWhileClusterRuns() {
        database.restoreSentinel(null);

        original.guard.refreshState();
        assertThat(original.findRefusalCode("north")).isNull();
        original.writeBump();

        assertThat(original.getLowerBound()).isZero();
        assertThat(readSentinel()).isEqualTo(new Generations(1, 0));
    }

    @Test
    @ExpectedToFail(
            value = "The state equals that after a power loss at the time of the backup.",
            withExceptions = AssertionError.class)
    void holdsRestoreThatIncludesSentinel() {
        Bytes sentinelBackup = database.getSentinel();
        original.deployRules("north");
        original.recordChanges();
        database.restoreSentinel(sentinelBackup);
        Node restored = startFromBackup();

        restored.writeBump();

        assertThat(restored.findRefusalCode("north")).isEqualTo("RULES_OUTDATED");
    }

    @ParameterizedTest
    @ValueSource(strings = {"'text'", "-1", "1.5", "9223372036854775807"})
    void repairsDamagedGenerationWithoutHold(String value) {
        BsonDocument damaged =
                BsonDocument.parse(RawBson.wrapDocument(database.getSentinel()).toJson());
        damaged.putAll(BsonDocument.parse("{%s: %s}".formatted(SentinelStore.RULES_GENERATION_FIELD, value)));
        database.restoreSentinel(RawBson.encodeDocument(damaged));
        original.guard.refreshState();

        assertThat(original.writeBump().epoch()).isEqualTo(2);

        assertThat(readSentinel()).isEqualTo(new Generations(1, 0));
        assertThat(original.findRefusalCode("north")).isNull();
    }

    @Test
    void writesNoGenerationAtLevel5AndHoldsOnlyBackupOfThatLevelAfterUpgrade() {
        database.restoreSentinel(null);
        var upgraded = new Node(CLUSTER_ID, new FakeMetadata(FeatureLevel.LEVEL_5));
        upgraded.writeBump();
        upgraded.deployRules("north");
        upgraded.recordChanges();
        assertThat(RawBson.wrapDocument(database.getSentinel())).doesNotContainKey("rulesGeneration");
        backup = upgraded.metadata.getView();

        upgraded.metadata.update((metadataView, changes) -> changes.put(FeatureLevel.KEY, FeatureLevel.LEVEL_6));
        upgraded.setVoters("a", "b", "c");
        upgraded.recordChanges();
        upgraded.guard.refreshState();
        assertThat(upgraded.findRefusalCode("north")).isNull();

        Node restored = startFromBackup();
        restored.writeBump();
        assertThat(restored.findRefusalCode("north")).isEqualTo("RULES_OUTDATED");
    }

    @Test
    void servesNoBackupOfLevel5WhileTheSentinelCannotBeRead() {
        original.metadata.update((metadataView, changes) -> changes.put(FeatureLevel.KEY, FeatureLevel.LEVEL_5));
        backup = original.metadata.getView();
        Node restored = startFromBackup();
        restored.store.beforeRead = () -> {
            throw new IllegalStateException("The source is down.");
        };

        restored.guard.refreshState();

        assertThat(restored.findRefusalCode("north")).isEqualTo("METADATA_UNVERIFIED");
    }

    @Test
    @ExpectedToFail(
            value =
                    "The sentinel counts no command that leaves the rules unchanged, so its loss is neither held nor reported.",
            withExceptions = AssertionError.class)
    void reportsPauseThatMetadataHasLost() {
        StreamId streamId =
                backup.get(RuleSetRecord.TABLE.getKey("north")).orElseThrow().activeStream();
        original.metadata.update(
                (metadataView, changes) -> PausedStreams.setPaused(metadataView, changes, streamId, true));
        original.recordChanges();
        Node restored = startFromBackup();

        restored.guard.refreshState();
        restored.guard.refreshState();

        checkState(restored.generations.isVerified(), "The metadata was not compared with the sentinel.");
        assertThat(restored.eventCodes).isNotEmpty();
    }

    private Node startFromBackup() {
        var metadata = new FakeMetadata();
        metadata.restoreBackup(backup);
        return new Node(CLUSTER_ID, metadata);
    }

    private Generations readSentinel() {
        return SentinelGenerations.readFrom(database.getSentinel());
    }

    private final class Node {
        final FakeSentinelStore store = new FakeSentinelStore(database);
        final FakeMetadata metadata;
        final List<String> eventCodes = new ArrayList<>();
        final EventLog eventLog = (code, shardId, message) -> eventCodes.add(code.name());
        final OwnershipGuard guard;
        final GenerationGuard generations;
        final SentinelUpdater updater;

        Node(long clusterId, FakeMetadata metadata) {
            this.metadata = metadata;
            guard = new OwnershipGuard(store, metadata, eventLog, new SentinelOwner(clusterId));
            generations = guard.getGenerationGuard();
            updater = new SentinelUpdater(store, metadata, eventLog, guard, () -> now);
        }

        void deployRules(String ruleSet) {
            deployRules(ruleSet, "rules at " + metadata.getView().getVersion());
        }

        void deployRules(String ruleSet, String text) {
            var shardId = new ShardId(ruleSet.hashCode());
            metadata.update((metadataView, changes) -> {
                changes.put(
                        StreamRecord.TABLE.getKey(shardId),
                        new StreamRecord(shardId.getStreamId(), ruleSet, 1, text, false));
                changes.put(
                        RuleSetRecord.TABLE.getKey(ruleSet),
                        new RuleSetRecord(
                                ruleSet, TokenPolicy.ofAudience(ruleSet), shardId.getStreamId(), null, 0, 0, 0));
                GenerationRecord.markRulesChanged(metadataView, changes);
            });
        }

        void setVoters(String... names) {
            List<NodeId> voters = Stream.of(names).map(NodeId::new).toList();
            metadata.update((metadataView, changes) -> changes.put(
                    GenerationRecord.KEY,
                    GenerationRecord.readFrom(metadataView).withVoters(voters)));
        }

        void recordChanges() {
            generations.incrementPending().join();
            writeBump();
        }

        SentinelDocument writeBump() {
            await().pollInSameThread().pollInterval(Duration.ofMillis(1)).until(() -> updater.writeBump(List.of()));
            return database.getLastEvent();
        }

        void takeOverSource(Runnable ownerActivity) {
            new SourceTakeover(store, metadata, eventLog, guard, () -> now, () -> {
                        ownerActivity.run();
                        now = now.plus(SourceTakeover.OBSERVATION_INTERVAL);
                    })
                    .takeOverSource(SentinelEpoch.NONE, false);
        }

        String findRefusalCode(String ruleSet) {
            return generations
                    .findClientRefusal(ruleSet)
                    .map(ServiceException::getCode)
                    .orElse(null);
        }

        Generations getGenerations() {
            return Generations.readFrom(metadata.getView());
        }

        long getLowerBound() {
            return metadata.getView().list(RuleSetRecord.TABLE).get(0).checkpointLowerBound();
        }
    }
}
