package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.BackgroundBudget;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.ingest.protocol.SpoolMethods.ReadRequest;
import io.sentinelsync.replicator.protocol.ResourceLimits;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.source.ChangeEvent;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Only the window of a stream's reads limits how fast events leave a spool. The documents arrive at 10 MB/s, which is more
 * than the background budget of a contended node with one core.
 */
@ParameterizedClass(name = "seed={0}")
@MethodSource("listSeeds")
class SpoolFlowControlTest extends ScenarioTestBase {
    private static final int DOCUMENT_BYTES = 100_000;
    private static final int BACKLOG_DOCUMENT_COUNT = 400;

    /** How far a stream or a copy may be behind when the writes end. */
    private static final Duration MAX_LAG = Duration.ofSeconds(3);

    private final List<ModelSpool> spools = simulation.spools;
    private int writeCount;

    SpoolFlowControlTest(long seed) {
        super(seed);
        simulation.segmentBytes = 4 << 20;
        simulation.fetchBytes = 2 << 20;
        simulation.limits = new ResourceLimits(8 << 20, 8 << 20);
        simulation.startSpools();
    }

    @BeforeEach
    void awaitSteadyState() {
        loop.runFor(Duration.ofSeconds(15));
        source.paddingBytes = DOCUMENT_BYTES;
    }

    @Test
    void drainsBacklogWhileWritesExceedBudget() {
        spools.forEach(this::startContention);
        stream.getLeader().crashLeader();
        writeDocuments(BACKLOG_DOCUMENT_COUNT);

        stream.electLeader();
        writeDocuments(2 * BACKLOG_DOCUMENT_COUNT);

        assertThat(measureDuration(this::hasAppliedEveryWrite)).isLessThan(MAX_LAG);
        assertConvergesWithoutResnapshot();
    }

    @Test
    void copiesBacklogWhileWritesExceedBudget() {
        ModelSpool copy = spools.get(2);
        stream.getLeader().crashLeader();
        copy.crashSpool();
        writeDocuments(BACKLOG_DOCUMENT_COUNT);

        copy.startSpool();
        startContention(copy);
        writeDocuments(2 * BACKLOG_DOCUMENT_COUNT);

        assertThat(measureDuration(() -> copy.disk.getTotalBytes() >= (long) writeCount * DOCUMENT_BYTES))
                .isLessThan(MAX_LAG);
    }

    /** Each document exceeds a reply's limit by enough to end the chain, so the reads behind it are void. */
    @Test
    void appliesLargeDocumentsOnceDuringBacklog() {
        source.paddingBytes = 900_000;
        stream.getLeader().crashLeader();
        writeDocuments(30);

        stream.electLeader();

        assertConvergesWithoutResnapshot();
        assertThat(listNewOperations()).hasSize(writeCount);
    }

    @Test
    void endsReplyAtLastSentinelEventAndSendsLaterEventsInNextReply() {
        stream.getLeader().crashLeader();
        // No request for a bump arrives, so the test writes the only sentinel events.
        simulation.dropsStamps = true;
        loop.runFor(Duration.ofSeconds(1));
        // A bump in flight has ended by now. Without an acknowledgement, its writer would repeat it for good.
        simulation.messageFaultProbability = 1;
        ModelSpool reader = spools.get(0);
        SentinelId start = writeBump();
        source.putDocument(ORDERS, 1, FIRST_OWNER, false);
        SentinelId next = writeBump();
        source.putDocument(ORDERS, 2, FIRST_OWNER, false);
        loop.runFor(Duration.ofMillis(900));

        StreamId rulesId = stream.getLatestRules().id();
        var first = reader.readEvents(new ReadRequest(rulesId, start, null, 1 << 20, ++simulation.lastReadId, 0));
        simulation.runUntil(first::isDone);
        var second = reader.readEvents(
                new ReadRequest(rulesId, next, first.join().nextOffset(), 1 << 20, ++simulation.lastReadId, 0));
        simulation.runUntil(second::isDone);

        assertThat(first.join().events()).hasSize(3).last().isInstanceOf(ChangeEvent.SentinelChange.class);
        assertThat(second.join().events()).first().isInstanceOf(ChangeEvent.DocumentChange.class);
    }

    private SentinelId writeBump() {
        source.repeatLastBump();
        return SentinelDocument.parseId(source.getLastCommit().sentinel);
    }

    private void startContention(ModelSpool spool) {
        // The budget falls only while it is in use.
        spool.getBudget().chargeBytes(BackgroundBudget.Work.REPAIR, 0, loop.getNanos());
        spool.getBudget().recordDelays(Duration.ofSeconds(1).toNanos(), 0, loop.getNanos());
        loop.scheduleTask(Duration.ofNanos(BackgroundBudget.SAMPLE_PERIOD_NANOS), () -> startContention(spool));
    }

    private void writeDocuments(int count) {
        for (int index = 0; index < count; index++) {
            source.putDocument(ORDERS, writeCount++ % DOCUMENT_COUNT, FIRST_OWNER, false);
            simulation.sendStamp(new Stamp.CheckpointRequest("another rule set", 1, loop.getNanos()));
            loop.runFor(Duration.ofMillis(10));
        }
    }

    private boolean hasAppliedEveryWrite() {
        return listNewEntries().stream()
                        .mapToInt(entry -> entry.operations().size())
                        .sum()
                == writeCount;
    }

    private Duration measureDuration(BooleanSupplier isFinished) {
        long startNanos = loop.getNanos();
        simulation.runUntil(isFinished);
        return Duration.ofNanos(loop.getNanos() - startNanos);
    }
}
