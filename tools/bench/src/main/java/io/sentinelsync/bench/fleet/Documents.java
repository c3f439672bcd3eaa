package io.sentinelsync.bench.fleet;

import io.sentinelsync.bench.workload.Interval;
import io.sentinelsync.bench.workload.OwnerScope;
import io.sentinelsync.bench.workload.Workload;
import io.sentinelsync.bench.workload.Workload.CollectionSpec;
import io.sentinelsync.simulator.BaseData;
import io.sentinelsync.simulator.DocumentGenerator;
import io.sentinelsync.simulator.SeededCollection;
import java.util.List;

/** The generated documents of a workload. */
public final class Documents {
    /** The version of a base or newly inserted document. */
    public static final int INITIAL_VERSION = 0;
    /** Stands for the version of a document that a bucket does not contain. */
    public static final int ABSENT_VERSION = -1;

    private final BaseData baseData;
    private final List<DocumentGenerator> generators;

    Documents(Workload workload, Topology topology) {
        baseData = new BaseData(
                workload.seed(),
                workload.collections().stream()
                        .map(collection -> describeCollection(collection, topology))
                        .toList());
        generators = workload.collections().stream()
                .map(collection -> baseData.createGenerator(collection.name()))
                .toList();
    }

    private static SeededCollection describeCollection(CollectionSpec collection, Topology topology) {
        List<Integer> ownerCounts = collection.scope() == OwnerScope.GLOBAL
                ? List.of(1)
                : topology.getRegions(Interval.ALL_REGIONS).stream()
                        .mapToObj(region -> topology.getOwnersInRegions(
                                        collection.scope(), new IndexRange(region, region + 1))
                                .size())
                        .toList();
        return new SeededCollection(
                collection.name(),
                ownerCounts,
                collection.documentsPerOwner(),
                collection.sizeBytes(),
                collection.fields(),
                collection.compressionRatio());
    }

    public BaseData getBaseData() {
        return baseData;
    }

    public DocumentGenerator getGenerator(int collection) {
        return generators.get(collection);
    }
}
