package io.sentinelsync.simulation;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;

/** Short sequences of drops, renames and {@code $out}s without events, mixed with the requests and scans that they can race with. */
final class UnreportedChangeFaults {
    private static final String STAGING_COLLECTION = "staging";

    private final Simulation simulation;
    private final EventLoop loop;
    private final ModelSource source;
    private final List<String> collections;
    private final int documentCount;
    private final Runnable requester;
    private final Queue<Runnable> steps = new ArrayDeque<>();

    UnreportedChangeFaults(Simulation simulation, List<String> collections, int documentCount, Runnable requester) {
        this.requester = requester;
        this.simulation = simulation;
        this.collections = collections;
        this.documentCount = documentCount;
        loop = simulation.loop;
        source = simulation.source;
    }

    /** Runs up to seven steps on one collection, unless an earlier sequence is still running. */
    void injectFault() {
        if (!steps.isEmpty()) {
            return;
        }
        String collection = loop.drawElement(collections);
        if (loop.drawChance(0.3)) {
            steps.add(this::startResnapshot);
        }
        for (int count = loop.getRandom().nextInt(1, 3); count > 0; count--) {
            steps.add(() -> changeCollection(collection));
            if (loop.drawChance(0.7)) {
                steps.add(() -> requester.run());
            }
        }
        scheduleStep();
    }

    /** The stream can take an update in the renamed collection as proof that the truncated one still had the key. */
    void injectRenameAfterOut() {
        if (steps.isEmpty()) {
            String collection = loop.drawElement(collections);
            steps.add(() -> {
                simulation.truncateCollection(collection);
                requester.run();
            });
            steps.add(() -> {
                putDocuments(STAGING_COLLECTION, 0, documentCount);
                simulation.moveCollectionSilently(STAGING_COLLECTION, collection);
                loop.scheduleTask(loop.drawDuration(3), () -> putDocuments(collection));
            });
            scheduleStep();
        }
    }

    /** Changes one collection, and sends no request. */
    void injectChange() {
        changeCollection(loop.drawElement(collections));
    }

    void cancelSteps() {
        steps.clear();
    }

    /** A step follows after about the delay of a message, or directly after a stream's next read of some kind. */
    private void scheduleStep() {
        var hasRun = new AtomicBoolean();
        Runnable runStep = () -> {
            if (!hasRun.getAndSet(true) && !steps.isEmpty()) {
                steps.remove().run();
                if (!steps.isEmpty()) {
                    scheduleStep();
                }
            }
        };
        Runnable afterRead = () -> {
            if (!hasRun.get()) {
                loop.scheduleTask(Duration.ZERO, runStep);
            }
        };
        List<Runnable> triggers = List.of(
                () -> loop.sendMessage(runStep),
                () -> source.beforeCheck = afterRead,
                () -> source.beforeChunkRead = afterRead,
                () -> source.beforePoll = afterRead);
        loop.drawElement(triggers).run();
        loop.scheduleTask(loop.drawDuration(300), runStep);
    }

    private void changeCollection(String collection) {
        List<Runnable> changes = List.of(
                () -> simulation.truncateCollection(collection),
                () -> simulation.truncateCollection(collection),
                () -> simulation.moveCollectionSilently(collection, null),
                () -> simulation.moveCollectionSilently(collection, loop.drawElement(collections)),
                () -> renameStagingOver(collection));
        loop.drawElement(changes).run();
        // After a truncation these writes are the result of `$out`, which can have only new keys or repeat old ones.
        if (loop.drawChance(0.6)) {
            putDocuments(collection);
        }
    }

    private void renameStagingOver(String collection) {
        putDocuments(STAGING_COLLECTION);
        simulation.moveCollectionSilently(STAGING_COLLECTION, collection);
    }

    private void putDocuments(String collection) {
        boolean writesAllKeys = loop.drawChance(0.3);
        int firstId = writesAllKeys ? 0 : loop.getRandom().nextInt(2 * documentCount);
        int count = writesAllKeys ? documentCount : loop.getRandom().nextInt(1, documentCount);
        putDocuments(collection, firstId, count);
    }

    private void putDocuments(String collection, int firstId, int count) {
        for (int id = firstId; id < firstId + count; id++) {
            source.putDocument(collection, id, loop.getRandom().nextInt(1, ModelDocument.ALL_OWNERS + 1), false);
        }
    }

    private void startResnapshot() {
        loop.drawElement(simulation.streams).getLeader().requestResnapshot();
    }
}
