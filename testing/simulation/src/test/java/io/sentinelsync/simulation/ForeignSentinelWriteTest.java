package io.sentinelsync.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Another program writes the sentinel, so that two events have one identity. The events between them must not be lost. */
@ParameterizedClass(name = "seed={0}")
@MethodSource("listSeeds")
class ForeignSentinelWriteTest extends ScenarioTestBase {
    enum ForeignWrite {
        SAME_COUNTER,
        OLDER_COUNTER,
        DELETE_AND_INSERT,
        LAST_TWO_WRITES
    }

    private int writeCount;

    ForeignSentinelWriteTest(long seed) {
        super(seed);
        simulation.startSpools();
    }

    @BeforeEach
    void awaitSpools() {
        loop.runFor(Duration.ofSeconds(10));
        simulation.runUntil(() -> stream.getLeader().usesSpools());
    }

    @ParameterizedTest
    @EnumSource
    void resnapshotsAfterWriteWhileNodesAreStopped(ForeignWrite write) {
        stream.getLeader().crashLeader();
        simulation.spools.forEach(ModelSpool::crashSpool);
        writeSentinelAfterDocuments(write);

        simulation.spools.forEach(ModelSpool::startSpool);
        loop.runFor(loop.drawDuration(3000));
        stream.electLeader();

        assertResnapshotsToSource();
    }

    @ParameterizedTest
    @EnumSource
    void resnapshotsAfterWriteUnderLoad(ForeignWrite write) {
        writeRandomBacklog();
        writeSentinelAfterDocuments(write);
        writeRandomBacklog();

        assertResnapshotsToSource();
    }

    @ParameterizedTest
    @EnumSource
    void resnapshotsAfterWriteInBacklog(ForeignWrite write) {
        stream.getLeader().crashLeader();
        writeRandomBacklog();
        writeSentinelAfterDocuments(write);
        writeRandomBacklog();
        loop.runFor(loop.drawDuration(ModelSource.RETENTION.multipliedBy(2).toMillis()));

        stream.electLeader();

        assertResnapshotsToSource();
    }

    /** The new reader has seen only the second of the two events, so it cannot tell that the identity is repeated. */
    @ParameterizedTest
    @EnumSource
    void resnapshotsAfterWriteThatIsFirstEventOfNewReader(ForeignWrite write) {
        stream.getLeader().crashLeader();
        simulation.spools.forEach(ModelSpool::crashSpool);
        loop.runFor(Duration.ofSeconds(2));
        writeDocuments(20);
        ModelSpool spool = simulation.spools.get(0);
        ModelSource.Cursor previous = spool.getCursor();
        spool.disk.eraseFiles();
        spool.startSpool();
        simulation.runUntil(() -> !previous.equals(spool.getCursor()));
        writeSentinelAfterDocuments(write);
        writeRandomBacklog();

        simulation.spools.forEach(ModelSpool::startSpool);
        stream.electLeader();

        assertResnapshotsToSource();
    }

    private void writeSentinelAfterDocuments(ForeignWrite write) {
        ModelSource.Commit last = findLastSentinelWrite(source.getLastCommit());
        ModelSource.Commit older = findLastSentinelWrite(last.parent);
        writeDocuments(20);
        switch (write) {
            case SAME_COUNTER -> source.rewriteSentinel(last);
            case OLDER_COUNTER -> source.rewriteSentinel(older);
            case DELETE_AND_INSERT -> {
                source.deleteSentinel();
                source.rewriteSentinel(last);
            }
            case LAST_TWO_WRITES -> {
                source.rewriteSentinel(older);
                source.rewriteSentinel(last);
            }
        }
    }

    private static ModelSource.Commit findLastSentinelWrite(ModelSource.Commit commit) {
        return commit.isSentinelWrite ? commit : findLastSentinelWrite(commit.parent);
    }

    private void writeRandomBacklog() {
        for (int count = loop.getRandom().nextInt(30); count > 0; count--) {
            writeDocuments(1);
            stream.requestCheckpoint();
            loop.runFor(loop.drawDuration(100));
        }
    }

    private void writeDocuments(int count) {
        for (int index = 0; index < count; index++) {
            source.putDocument(ORDERS, writeCount++ % DOCUMENT_COUNT, FIRST_OWNER, false);
        }
    }

    private void assertResnapshotsToSource() {
        simulation.awaitConvergence();
        assertThat(stream.getProgress().resnapshotCount()).isPositive();
        simulation.runUntil(() -> stream.getLeader().usesSpools());
    }
}
