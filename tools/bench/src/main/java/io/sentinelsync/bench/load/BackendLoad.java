package io.sentinelsync.bench.load;

import io.sentinelsync.bench.fleet.Documents;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.IndexRange;
import io.sentinelsync.bench.fleet.Memberships;
import io.sentinelsync.bench.fleet.Shard;
import io.sentinelsync.bench.fleet.Topology;
import io.sentinelsync.bench.workload.Action;
import io.sentinelsync.bench.workload.OwnerScope;
import io.sentinelsync.bench.workload.Seeds;
import io.sentinelsync.bench.workload.Workload;
import io.sentinelsync.bench.workload.WritePattern;
import io.sentinelsync.simulator.DocumentGenerator;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;

/** Schedules one shard's part of the writers, bulk writes and membership changes. */
public record BackendLoad(Fleet fleet, Shard shard, Backend backend, Scheduler scheduler) {
    public void scheduleWriter(Workload.Writer writer) {
        WritePattern pattern = writer.pattern();
        createArrivals(pattern)
                .schedulePoisson(
                        scheduler,
                        fleet.getWorkload(),
                        writer.rate(),
                        1 / getMeanBurstSize(pattern),
                        createHandler(pattern));
    }

    /** Schedules the writes of {@code action}, if it makes any. */
    public void scheduleAction(Action action) {
        if (action.parameters() instanceof Action.BulkWrite bulkWrite) {
            WritePattern pattern = bulkWrite.pattern();
            long count = Math.round(bulkWrite.count() / getMeanBurstSize(pattern));
            DoubleStream times = LongStream.range(0, count)
                    .mapToDouble(index -> action.atSeconds() + action.overSeconds() * index / count);
            createArrivals(pattern).scheduleAll(scheduler, times, createHandler(pattern));
        } else if (action.parameters() instanceof Action.MembershipChange change) {
            scheduleMembershipChange(action, change);
        }
    }

    private static double getMeanBurstSize(WritePattern pattern) {
        return Math.max(1, pattern.burstSize().computeMean());
    }

    private Arrivals createArrivals(WritePattern pattern) {
        return new Arrivals(
                fleet,
                shard,
                pattern.selector(),
                fleet.getCollection(pattern.collection()).scope(),
                pattern.ownerSkew(),
                pattern.seed());
    }

    private PatternWriter createHandler(WritePattern pattern) {
        return new PatternWriter(fleet, shard, pattern, backend, scheduler);
    }

    private void scheduleMembershipChange(Action action, Action.MembershipChange change) {
        Topology topology = fleet.getTopology();
        OwnerScope movedScope = change.scope() == OwnerScope.CREW ? OwnerScope.OWN : OwnerScope.CREW;
        fleet.selectOwners(action.selector(), movedScope, shard.tablets()).forEach(movedOwner -> {
            SplittableRandom random = Seeds.createRandom(action.seed(), movedOwner);
            IndexRange tablets = topology.getMembers(movedScope, movedOwner);
            int origin = topology.getOwner(change.scope(), tablets.start());
            IndexRange destinations = change.scope() == OwnerScope.CREW
                    ? topology.getOwnersInSameRegion(OwnerScope.CREW, origin)
                    : topology.getRegions(change.destinationRegions());
            var fields = new BsonDocument(
                    Memberships.TARGET_FIELD, new BsonInt32(destinations.drawOtherIndex(origin, random)));
            String collection = Memberships.getCollectionName(change.scope());
            scheduler.scheduleTask(
                    action.atSeconds() + action.overSeconds() * random.nextDouble(),
                    () -> tablets.stream()
                            .mapToObj(tablet ->
                                    Write.createUpdate(collection, Memberships.getDocumentId(tablet, 0), fields))
                            .forEach(backend.getWriter()::submitWrite));
        });
    }

    /** Inserts the shard's membership documents of {@code scope}. Those that exist stay as they are. */
    public void insertMemberships(OwnerScope scope) {
        shard.tablets().stream().forEach(tablet -> {
            IntList targets = fleet.getInitialSubscriptions(scope, tablet);
            for (int index = 0; index < targets.size(); index++) {
                BsonDocument fields = new BsonDocument(DocumentGenerator.OWNER_FIELD, new BsonInt32(tablet))
                        .append(
                                DocumentGenerator.REGION_FIELD,
                                new BsonInt32(fleet.getTopology().getRegion(OwnerScope.OWN, tablet)))
                        .append(DocumentGenerator.VERSION_FIELD, new BsonInt64(Documents.INITIAL_VERSION))
                        .append(Memberships.TARGET_FIELD, new BsonInt32(targets.getInt(index)));
                backend.getWriter()
                        .submitWrite(Write.createInsertion(
                                Memberships.getCollectionName(scope),
                                Memberships.getDocumentId(tablet, index),
                                fields));
            }
        });
    }
}
