package io.sentinelsync.bench.load;

import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.Shard;
import io.sentinelsync.bench.workload.Seeds;
import io.sentinelsync.bench.workload.Skew;
import io.sentinelsync.bench.workload.WriteOperation;
import io.sentinelsync.bench.workload.WritePattern;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;

/** Turns the arrivals of one writer or bulk write into source writes. Runs on the scheduler's thread. */
final class PatternWriter implements Arrivals.Handler {
    private final WritePattern pattern;
    private final Backend backend;
    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final SkewSampler keySampler;
    private final int baseDocumentCount;
    private final int[] sequentialOwners;
    private int sequentialOwnerIndex;
    private int sequentialDocumentIndex;

    PatternWriter(Fleet fleet, Shard shard, WritePattern pattern, Backend backend, Scheduler scheduler) {
        this.pattern = pattern;
        this.backend = backend;
        this.scheduler = scheduler;
        this.random = Seeds.createRandom(pattern.seed(), shard.index());
        this.keySampler = new SkewSampler(pattern.keySkew(), pattern.seed());
        this.baseDocumentCount = fleet.getCollection(pattern.collection()).documentsPerOwner();
        this.sequentialOwners = pattern.keySkew().model() == Skew.Model.SEQUENTIAL
                ? fleet.selectOwners(
                                pattern.selector(),
                                fleet.getCollection(pattern.collection()).scope(),
                                shard.tablets())
                        .toArray()
                : new int[0];
    }

    @Override
    public void handleArrival(int owner, double second) {
        for (long count = Math.max(1, pattern.burstSize().sampleCount(random)); count > 0; count--) {
            WriteOperation operation = pattern.operations().drawValue(random);
            if (sequentialOwners.length > 0 && operation != WriteOperation.INSERT) {
                writeNextInKeyOrder(operation, second);
            } else {
                writeDocument(
                        operation, owner, second, documentCount -> drawDocumentIndex(owner, documentCount, second));
            }
        }
    }

    private int drawDocumentIndex(int owner, int documentCount, double second) {
        int rankingOffset = Seeds.createRandom(pattern.seed(), owner).nextInt(baseDocumentCount + 1);
        return keySampler.drawIndex(documentCount, rankingOffset, second, random);
    }

    private void writeNextInKeyOrder(WriteOperation operation, double second) {
        if (sequentialDocumentIndex
                >= backend.countDocuments(pattern.collection(), sequentialOwners[sequentialOwnerIndex])) {
            sequentialOwnerIndex = (sequentialOwnerIndex + 1) % sequentialOwners.length;
            sequentialDocumentIndex = 0;
        }
        writeDocument(
                operation, sequentialOwners[sequentialOwnerIndex], second, documentCount -> sequentialDocumentIndex);
        if (operation == WriteOperation.UPDATE) {
            sequentialDocumentIndex++;
        }
    }

    private void writeDocument(WriteOperation operation, int owner, double second, IntUnaryOperator chooseIndex) {
        int collection = pattern.collection();
        int documentCount = backend.countDocuments(collection, owner);
        if (documentCount == 0) {
            backend.getWriter().submitWrite(backend.createInsertion(collection, owner));
            return;
        }
        long id = backend.getDocumentId(collection, owner, chooseIndex.applyAsInt(documentCount));
        int newOwner = backend.applyOperation(operation, collection, owner, id, random);
        if (newOwner != owner && random.nextDouble() < pattern.moveBackProbability()) {
            scheduler.scheduleTask(
                    second + pattern.moveBackAfterMillis().sample(random) / 1e3,
                    () -> backend.moveDocumentBack(collection, id, newOwner, owner));
        }
    }
}
