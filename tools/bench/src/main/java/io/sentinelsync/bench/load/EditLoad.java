package io.sentinelsync.bench.load;

import io.sentinelsync.bench.check.Observation.BatchAcknowledged;
import io.sentinelsync.bench.check.Observation.RequestKind;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.Keys;
import io.sentinelsync.bench.fleet.Shard;
import io.sentinelsync.bench.fleet.StreamContent;
import io.sentinelsync.bench.measure.Counter;
import io.sentinelsync.bench.measure.Measurements;
import io.sentinelsync.bench.tablet.Tablet;
import io.sentinelsync.bench.tablet.TabletGroup;
import io.sentinelsync.bench.workload.OwnerScope;
import io.sentinelsync.bench.workload.Seeds;
import io.sentinelsync.bench.workload.Workload.Edit;
import io.sentinelsync.bench.workload.WriteOperation;
import io.sentinelsync.core.Futures;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;

/** Makes the tablets' edits: source writes, then a checkpoint request. Runs on the scheduler's thread. */
public record EditLoad(
        Fleet fleet,
        Shard shard,
        Backend backend,
        Scheduler scheduler,
        TabletGroup tablets,
        Measurements measurements) {
    private static final int MAX_DOCUMENT_DRAWS = 100;

    public void scheduleEdits(Edit edit) {
        var arrivals = new Arrivals(fleet, shard, edit.selector(), OwnerScope.OWN, edit.ownerSkew(), edit.seed());
        var keySampler = new SkewSampler(edit.keySkew(), edit.seed());
        SplittableRandom random = Seeds.createRandom(edit.seed(), shard.index());
        IntPredicate canEdit =
                index -> tablets.findTablet(index).filter(Tablet::isInSession).isPresent();
        arrivals.schedulePoisson(scheduler, fleet.getWorkload(), edit.rate(), 1, (owner, second) -> {
            int index = canEdit.test(owner) ? owner : arrivals.drawReplacement(canEdit, second, random);
            measurements.addCount(index < 0 ? Counter.EDITS_WITHOUT_TABLET : Counter.EDITS, 1);
            tablets.findTablet(index).ifPresent(tablet -> submitEdit(edit, tablet, second, keySampler, random));
        });
    }

    private void submitEdit(Edit edit, Tablet tablet, double second, SkewSampler keySampler, RandomGenerator random) {
        Tablet.Slice slice = tablet.getSlice();
        List<CompletableFuture<BatchAcknowledged>> acknowledgements = new ArrayList<>();
        for (long count = edit.writesPerEdit().sampleCount(random); count > 0; count--) {
            Optional<Integer> choice = edit.collectionWeights()
                    .drawValue(random, index -> !findOwners(slice, index).isEmpty());
            if (choice.isEmpty()) {
                break;
            }
            int collection = choice.get();
            IntList owners = findOwners(slice, collection);
            int owner = owners.getInt(random.nextInt(owners.size()));
            Write write = createVisibleWrite(
                    slice.view(), collection, owner, size -> keySampler.drawIndex(size, 0, second, random), random);
            CompletableFuture<BatchAcknowledged> acknowledgement =
                    backend.getWriter().submitEdit(write);
            acknowledgements.add(acknowledgement);
            if (random.nextDouble() < edit.concurrentWriteProbability()) {
                WriteOperation operation = edit.concurrentWriteOperations().drawValue(random);
                Futures.onSuccess(
                        acknowledgement,
                        unused -> scheduler.scheduleNow(
                                () -> backend.applyOperation(operation, collection, owner, write.id(), random)));
            }
        }
        RequestKind kind = random.nextDouble() < edit.disconnectAfterRequestProbability()
                ? RequestKind.INTERRUPTED_EDIT
                : RequestKind.EDIT;
        requestAfterWrites(tablet, kind, acknowledgements, second);
    }

    /** Uploads up to {@code count} updates of the tablet's own documents, followed by one checkpoint request. */
    void uploadQueuedWrites(Tablet tablet, long count, double second, RandomGenerator random) {
        StreamContent view = tablet.getSlice().view();
        List<Integer> ownCollections = view.getCollections(OwnerScope.OWN);
        List<Integer> activeCollections = ownCollections.stream()
                .filter(index -> !fleet.getCollection(index).isCold())
                .toList();
        List<Integer> collections = activeCollections.isEmpty() ? ownCollections : activeCollections;
        List<CompletableFuture<BatchAcknowledged>> acknowledgements = new ArrayList<>();
        while (!collections.isEmpty() && acknowledgements.size() < count) {
            int collection = collections.get(random.nextInt(collections.size()));
            acknowledgements.add(backend.getWriter()
                    .submitEdit(createVisibleWrite(view, collection, tablet.getIndex(), random::nextInt, random)));
        }
        requestAfterWrites(tablet, RequestKind.QUEUED_WRITES, acknowledgements, second);
    }

    private IntList findOwners(Tablet.Slice slice, int collection) {
        IntList owners = new IntArrayList();
        for (long ownerKey : slice.ownerKeys()) {
            if (slice.view().includesCollection(collection)
                    && Keys.getScope(ownerKey)
                            == fleet.getCollection(collection).scope()) {
                owners.add(Keys.getOwner(ownerKey));
            }
        }
        return owners;
    }

    /** Creates an update of a document that passes the stream's filter, or an insertion if none is found. */
    private Write createVisibleWrite(
            StreamContent view, int collection, int owner, IntUnaryOperator chooseIndex, RandomGenerator random) {
        int documentCount = backend.countDocuments(collection, owner);
        for (int attempt = 0; documentCount > 0 && attempt < MAX_DOCUMENT_DRAWS; attempt++) {
            long id = backend.getDocumentId(collection, owner, chooseIndex.applyAsInt(documentCount));
            if (view.passesFilter(collection, id)) {
                return backend.createUpdate(collection, id, random);
            }
        }
        return backend.createInsertion(collection, owner);
    }

    private void requestAfterWrites(
            Tablet tablet,
            RequestKind kind,
            List<CompletableFuture<BatchAcknowledged>> acknowledgements,
            double second) {
        Futures.onSuccess(CompletableFuture.allOf(acknowledgements.toArray(CompletableFuture<?>[]::new)), unused -> {
            LongList writeTags = new LongArrayList();
            long startMicros = scheduler.toMicros(second);
            for (CompletableFuture<BatchAcknowledged> acknowledgement : acknowledgements) {
                writeTags.add(acknowledgement.join().writeTag());
                startMicros = Math.max(startMicros, acknowledgement.join().timeMicros());
            }
            int collection = acknowledgements.isEmpty()
                    ? -1
                    : acknowledgements.get(0).join().collection();
            tablet.requestCheckpoint(kind, writeTags, collection, startMicros);
        });
    }
}
