package io.sentinelsync.bench.access;

import io.sentinelsync.bench.check.Commit;
import io.sentinelsync.bench.check.CommitLog;
import io.sentinelsync.simulator.CommitPage;
import io.sentinelsync.simulator.CommitRecord;
import io.sentinelsync.simulator.SimulatorControl;
import java.util.Set;
import java.util.function.Consumer;
import org.bson.codecs.BsonDocumentCodec;

/** The commit order from the simulator's control port. */
final class SimulatorCommitLog implements CommitLog {
    private static final BsonDocumentCodec CODEC = new BsonDocumentCodec();

    private final SimulatorControl control;
    private final Set<String> collections;
    private long lastIndex;

    SimulatorCommitLog(SimulatorControl control, Set<String> collections) {
        this.control = control;
        this.collections = collections;
    }

    @Override
    public void readNewCommits(Consumer<Commit> consumer) {
        CommitPage page;
        do {
            page = control.readCommitPage(lastIndex);
            for (CommitRecord commit : page.records()) {
                lastIndex = commit.index();
                if (collections.contains(commit.collection())) {
                    consumer.accept(Target.createCommit(
                            lastIndex,
                            commit.collection(),
                            commit.kind() == CommitRecord.Kind.DELETE,
                            commit.fields().decode(CODEC)));
                }
            }
        } while (!page.complete());
    }

    @Override
    public void close() {}
}
