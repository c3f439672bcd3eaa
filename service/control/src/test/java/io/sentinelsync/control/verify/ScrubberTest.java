package io.sentinelsync.control.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sentinelsync.cluster.metadata.FakeMetadata;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.StreamRecord;
import io.sentinelsync.core.ErrorCode;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.stream.RulesRevisions;
import io.sentinelsync.stream.StreamState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks I14 and the schedule against a {@link ScrubModel} with a simulated clock. */
class ScrubberTest {
    private static final String RULES = """
            config: {edition: 3}
            streams:
              own:
                auto_subscribe: true
                queries:
                  - SELECT _id AS id, version FROM jobs WHERE owner = auth.user_id()
                  - SELECT _id AS id, version FROM parts WHERE owner = auth.user_id()
            """;
    private static final StreamRecord PLAIN = new StreamRecord(new StreamId(1), "plain", 1, RULES, false);
    private static final StreamRecord SHARDED =
            new StreamRecord(new StreamId(2), "sharded", 1, RULES, false).withShardCount(4);
    private static final List<String> COLLECTIONS = List.of("jobs", "parts");
    private static final ScrubSchedule SCHEDULE = new ScrubSchedule(ScrubSchedule.DEFAULT_INTERVAL, 0);
    private static final long INTERVAL_MILLIS = SCHEDULE.interval().toMillis();
    private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

    private final FakeMetadata metadata = new FakeMetadata();
    private final MeterRegistry meters = new SimpleMeterRegistry();
    private final List<ErrorCode> events = new ArrayList<>();
    private ScrubModel model;
    private Scrubber scrubber;
    private long nowMillis = 100 * INTERVAL_MILLIS;

    static IntStream listSeeds() {
        return IntStream.range(0, 20);
    }

    /** Few keys and values make a document return to an earlier value between two reads. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void repairsOmittedEventButNoConcurrentWriteOrOutdatedRead(int seed) throws InterruptedException {
        var random = new Random(seed);
        startScrubber(random, 12);
        model.maxChunkDocumentCount = 5;
        model.saveOutdatedState();
        model.outdatedReadProbability = 0.05;
        model.beforeCall = () -> model.writeDocument(
                COLLECTIONS.get(random.nextInt(2)),
                2 * random.nextInt(8),
                random.nextInt(4) == 0 ? null : "user-" + random.nextInt(3),
                random.nextInt(2),
                true);

        runPass();
        runPass();
        assertThat(model.subscriptionCount).isPositive();
        assertThat(model.rescans).isEmpty();

        // An outdated index can equal the source, or an outdated source the index, and so hide a difference for one
        // pass.
        model.outdatedReadProbability = 0;
        String collection = COLLECTIONS.get(random.nextInt(2));
        model.writeDocument(collection, 1 + 2 * random.nextInt(6), random.nextBoolean() ? null : "user-9", 7, false);
        runPass();

        assertThat(model.rescans).containsExactly("1/" + collection, "2/" + collection);
        assertThat(model.wholeRescans).isEmpty();
        assertThat(model.hasConverged()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"'Field name: a string is not valid UTF-8.',0", "The row is too large.,2"})
    void ignoresOnlyRejectionsThatStreamsRepairAfterUpgrade(String cause, int rescanCount) throws InterruptedException {
        startScrubber(new Random(0), 10);
        model.publishCheckpoint();
        model.rejectDocument("parts", 4, cause);

        runPass();

        assertThat(model.rescans).hasSize(rescanCount);
    }

    @ParameterizedTest
    @CsvSource({"-1,user-0", "0,", "4,other", "5,", "9,", "10,user-0"})
    void findsOmittedInsertMoveOrDeleteAtEitherEndOfChunk(int id, String owner) throws InterruptedException {
        startScrubber(new Random(0), 10);
        model.maxChunkDocumentCount = 5;
        model.writeDocument("parts", id, owner, 0, false);

        runPass();

        assertThat(model.rescans).containsExactly("1/parts", "2/parts");
        assertThat(meters.counter("sentinelsync.scrubber.differences").count()).isEqualTo(2);
    }

    /** The source yields one small chunk for a range in which the index has several pages, until it applies the deletes. */
    @Test
    void comparesEveryIndexPageOfChunk() throws InterruptedException {
        startScrubber(new Random(0), 1);
        IntStream.range(1, 2000).forEach(id -> model.writeDocument("jobs", id, "x".repeat(900), 0, true));
        model.publishCheckpoint();
        IntStream.range(1, 2000).forEach(id -> model.writeDocument("jobs", id, null, 0, id < 1999));

        runPass();

        assertThat(model.rescans).containsExactly("1/jobs", "2/jobs");
    }

    @Test
    void readsEachDocumentOnceForAllStreamsAndEvenlyAcrossRestarts() throws InterruptedException {
        startScrubber(new Random(0), 10_000);
        long startMillis = nowMillis;

        for (int hour = 1; hour <= 169; hour++) {
            long endMillis = startMillis + hour * HOUR_MILLIS;
            runUntil(() -> nowMillis >= endMillis);
            scrubber = createScrubber();
            assertThat(model.readDocumentCount)
                    .as("hour=%d", hour)
                    .isBetween(Math.min(20_000, 20_000L * hour / 168) - 2000, 20_000L * hour / 168);
        }

        assertThat(readStatus().lastCompletedAt()).isNotNull();
        assertThat(model.readDocumentCount).isEqualTo(20_000);
        assertThat(model.subscriptionCount).isZero();
    }

    @Test
    void rescansCollectionOnceAlthoughItKeepsDifferingAndCoordinatorChanges() throws InterruptedException {
        startScrubber(new Random(0), 10);
        model.maxChunkDocumentCount = 2;
        model.writeDocument("jobs", 0, "other", 0, false);
        model.writeDocument("jobs", 1, "other", 0, false);
        runUntil(() -> model.rescans.size() == 2);

        scrubber = createScrubber();
        model.writeDocument("jobs", 9, "other", 0, false);
        runPass();
        assertThat(model.rescans).hasSize(2);

        runPass();
        assertThat(model.hasConverged()).isTrue();
    }

    @Test
    void repairsOneDocumentInEachPassAndRescansCollectionAtSecond() throws InterruptedException {
        startScrubber(new Random(0), 10);
        model.maxChunkDocumentCount = 2;
        for (int version = 1; version <= 2; version++) {
            model.writeDocument("parts", 0, "other", version, false);
            runPass();
            assertThat(model.hasConverged()).isTrue();
        }
        assertThat(model.wholeRescans).isEmpty();

        List.of(0, 5, 9).forEach(id -> model.writeDocument("jobs", id, "other", 0, false));
        runPass();

        assertThat(model.wholeRescans).containsExactly("1/jobs", "2/jobs");
        assertThat(model.hasConverged()).isTrue();
    }

    /** The re-snapshot skips the events of the drop and the reload, and finds no difference. */
    @Test
    void requestsNothingForDocumentThatWasDroppedAndReloadedMeanwhile() throws InterruptedException {
        startScrubber(new Random(0), 3);
        model.writeDocument("jobs", 0, null, 0, false);
        var isReloaded = new AtomicInteger();
        model.beforeCall = () -> {
            if (model.readDocumentCount > 2 && isReloaded.getAndIncrement() == 0) {
                model.writeDocument("jobs", 0, "user-0", 0, false);
                model.shards.values().forEach(shard -> shard.resnapshotCount++);
            }
        };

        runPass();

        assertThat(model.subscriptionCount).isPositive();
        assertThat(model.rescans).isEmpty();
    }

    @Test
    void waitsForChangeOfRulesAndThenComparesSameRange() throws InterruptedException {
        startScrubber(new Random(0), 3);
        model.writeDocument("jobs", 0, null, 0, false);
        model.shards.values().forEach(shard -> shard.revisions = new RulesRevisions(1, 1));
        runUntil(() -> readStatus().failure() != null);
        assertThat(readStatus().failure()).contains("changing in place");
        assertThat(model.rescans).isEmpty();

        model.shards.values().forEach(shard -> shard.revisions = RulesRevisions.INITIAL);
        runPass();

        assertThat(model.rescans).containsExactly("1/jobs", "2/jobs");
        assertThat(readStatus().skippedRangeCount()).isZero();
        assertThat(readStatus().failure()).isNull();
    }

    @Test
    void leavesFirstSnapshotAlone() throws InterruptedException {
        startScrubber(new Random(0), 3);
        model.writeDocument("jobs", 7, "user-0", 0, false);
        model.shards.get(SHARDED.getShard(1)).state = StreamState.SNAPSHOTTING;

        runPass();

        assertThat(model.rescans).containsExactly("1/jobs");
        assertThat(events).isEmpty();
    }

    @Test
    void continuesWithoutStalledStreamAndUnreadableCollectionAndReportsThem() throws InterruptedException {
        startScrubber(new Random(0), 3);
        model.stalledStreams.add(PLAIN.id());
        model.unreadableCollections.add("jobs");
        model.writeDocument("parts", 0, null, 0, false);

        runPass();

        assertThat(model.rescans).containsExactly("2/parts");
        assertThat(readStatus().skippedRangeCount()).isEqualTo(2);
        assertThat(events).containsExactly(VerificationError.SCRUB_INCOMPLETE);
    }

    @Test
    void skipsNothingDuringOutageOfSource() throws InterruptedException {
        startScrubber(new Random(0), 3);
        model.writeDocument("parts", 0, null, 0, false);
        runUntil(() -> model.readDocumentCount > 0);
        model.isSourceAvailable = false;
        long endMillis = nowMillis + 24 * HOUR_MILLIS;
        runUntil(() -> nowMillis >= endMillis);

        model.isSourceAvailable = true;
        runPass();

        assertThat(model.rescans).containsExactly("1/parts", "2/parts");
        assertThat(events).isEmpty();
    }

    /** At its usual rate, the pass would follow the end of the queue forever. */
    @Test
    void passesCollectionThatGrowsFasterThanUsualRate() throws InterruptedException {
        startScrubber(new Random(0), 10);
        model.maxChunkDocumentCount = 5;
        model.writeDocument("parts", 0, null, 0, false);
        var nextId = new AtomicInteger(10);
        long startMillis = nowMillis;
        model.beforeCall = () -> {
            while (nextId.get() < (nowMillis - startMillis) / HOUR_MILLIS) {
                model.writeDocument("jobs", nextId.getAndIncrement(), "user-0", 0, true);
            }
        };

        runPass();

        assertThat(model.rescans).containsExactly("1/parts", "2/parts");
        assertThat(nowMillis - startMillis).isLessThan(INTERVAL_MILLIS + HOUR_MILLIS);
    }

    /** The queue gains more than one chunk in the time of each read, so no rate would reach its end. */
    @Test
    void passesQueueThatGrowsFasterThanAnyRate() throws InterruptedException {
        startScrubber(new Random(0), 10);
        model.maxChunkDocumentCount = 5;
        model.writeDocument("jobs", 9, null, 0, false);
        model.writeDocument("parts", 0, null, 0, false);
        var nextId = new AtomicInteger(10);

        runUntil(() -> {
            assertThat(nextId.get()).as("keys of the queue").isLessThan(20_000);
            IntStream.range(0, 6).forEach(unused -> {
                model.writeDocument("jobs", nextId.get(), "user-0", 0, true);
                model.writeDocument("jobs", Math.max(10, nextId.getAndIncrement() - 30), null, 0, true);
            });
            return readStatus().lastCompletedAt() != null;
        });

        assertThat(model.rescans).containsExactlyInAnyOrder("1/jobs", "2/jobs", "1/parts", "2/parts");
        assertThat(events).isEmpty();
    }

    @Test
    void reportsQueueThatGrowsBelowItsLastKeyAndComparesLaterCollections() throws InterruptedException {
        startScrubber(new Random(0), 10);
        model.maxChunkDocumentCount = 5;
        model.writeDocument("jobs", Integer.MAX_VALUE, "user-0", 0, true);
        model.writeDocument("parts", 0, null, 0, false);
        var nextId = new AtomicInteger(10);

        runUntil(() -> {
            assertThat(nextId.get()).as("keys of the queue").isLessThan(20_000);
            IntStream.range(0, 6).forEach(unused -> {
                model.writeDocument("jobs", nextId.get(), "user-0", 0, true);
                model.writeDocument("jobs", Math.max(10, nextId.getAndIncrement() - 30), null, 0, true);
            });
            return readStatus().lastCompletedAt() != null;
        });

        assertThat(model.rescans).containsExactly("1/parts", "2/parts");
        assertThat(events).containsExactly(VerificationError.SCRUB_INCOMPLETE);
    }

    @Test
    void comparesWholeCollectionWhoseStatisticsAreLost() throws InterruptedException {
        startScrubber(new Random(0), 5_000);
        model.hasLostStatistics = true;
        model.writeDocument("parts", 4_999, null, 0, false);

        runPass();

        assertThat(model.rescans).containsExactly("1/parts", "2/parts");
        assertThat(events).isEmpty();
    }

    @Test
    void readsFewerDocumentsIfSourceTimesOut() throws InterruptedException {
        startScrubber(new Random(0), 300);
        model.maxTimelyDocumentCount = 20;
        model.writeDocument("parts", 299, null, 0, false);

        runPass();

        assertThat(model.rescans).containsExactly("1/parts", "2/parts");
        assertThat(events).isEmpty();
    }

    @Test
    void endsPassWithinIntervalAfterClockWasSetBack() throws InterruptedException {
        startScrubber(new Random(0), 3);
        nowMillis -= 50 * INTERVAL_MILLIS;
        long startMillis = nowMillis;

        runPass();

        assertThat(nowMillis - startMillis).isLessThan(INTERVAL_MILLIS + HOUR_MILLIS);
    }

    @Test
    void callsNoNodeOfPreviousRelease() throws InterruptedException {
        metadata.update((latest, changes) -> changes.put(FeatureLevel.KEY, FeatureLevel.LEVEL_5));
        startScrubber(new Random(0), 3);

        assertThat(scrubber.runStep(nowMillis + 2 * INTERVAL_MILLIS)).isEqualTo(Long.MAX_VALUE);
        assertThat(readStatus()).isNull();
    }

    @Test
    void limitsRateOfLatePass() {
        ScrubProgress progress = ScrubProgress.startFirstPass(0).withSchedule(0, 1_000_000_000);

        assertThat(SCHEDULE.computeDueMillis(progress)).isEqualTo(1209);
        assertThat(SCHEDULE.computeMinPeriodMillis(progress, 2000, 4_000_000)).isEqualTo(500);
        assertThat(SCHEDULE.computeMinPeriodMillis(progress.withSchedule(0, 10_000_000_000L), 2000, 4_000_000))
                .isEqualTo(60);
        assertThat(new ScrubSchedule(SCHEDULE.interval(), 1_000_000).computeMinPeriodMillis(progress, 2000, 4_000_000))
                .isEqualTo(4000);
    }

    private void startScrubber(Random random, int documentCount) throws InterruptedException {
        List<StreamRecord> streams = List.of(PLAIN, SHARDED);
        metadata.update((latest, changes) ->
                streams.forEach(stream -> changes.put(StreamRecord.TABLE.getKey(stream.id()), stream)));
        model = new ScrubModel(random, streams);
        for (String collection : COLLECTIONS) {
            IntStream.range(0, documentCount)
                    .forEach(id -> model.writeDocument(collection, id, "user-" + id % 3, 0, true));
        }
        model.publishCheckpoint();
        scrubber = createScrubber();
        scrubber.runStep(nowMillis);
    }

    private Scrubber createScrubber() {
        return new Scrubber(
                metadata,
                (code, streamId, message) -> events.add(code),
                meters,
                model.createSource(),
                model.createFeeds(),
                model,
                ScrubModel.DATABASE,
                SCHEDULE);
    }

    private void runPass() throws InterruptedException {
        var startedAt = readStatus().startedAt();
        runUntil(() -> readStatus().lastCompletedAt() != null
                && !readStatus().startedAt().equals(startedAt));
    }

    /** Fails if {@code condition} does not hold within two intervals. */
    private void runUntil(BooleanSupplier condition) throws InterruptedException {
        long deadlineMillis = nowMillis + 2 * INTERVAL_MILLIS;
        while (!condition.getAsBoolean()) {
            assertThat(nowMillis).isLessThan(deadlineMillis);
            nowMillis = Math.max(nowMillis + 1, Math.min(scrubber.runStep(nowMillis), nowMillis + HOUR_MILLIS / 4));
        }
    }

    private ScrubStatus readStatus() {
        return ScrubStatus.readFrom(metadata.getView());
    }
}
