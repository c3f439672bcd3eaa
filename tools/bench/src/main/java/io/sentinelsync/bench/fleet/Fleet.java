package io.sentinelsync.bench.fleet;

import com.google.common.collect.Iterables;
import io.sentinelsync.bench.workload.Action;
import io.sentinelsync.bench.workload.ActionKind;
import io.sentinelsync.bench.workload.OwnerScope;
import io.sentinelsync.bench.workload.Seeds;
import io.sentinelsync.bench.workload.Selector;
import io.sentinelsync.bench.workload.Workload;
import io.sentinelsync.bench.workload.Workload.Cohort;
import io.sentinelsync.bench.workload.Workload.CollectionSpec;
import io.sentinelsync.bench.workload.Workload.StreamSpec;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The tablets, owners and streams of a workload. Every process derives the same ones from the seed. Immutable. */
public final class Fleet {
    private final Workload workload;
    private final Topology topology;
    private final Documents documents;
    private final List<StreamContent> views;
    private final Map<String, Integer> collectionIndexes = new HashMap<>();
    private final int[] cohortIndexes;

    public Fleet(Workload workload) {
        this.workload = workload;
        this.topology = new Topology(workload.population(), workload.seed());
        this.documents = new Documents(workload, topology);
        this.views = IntStream.range(0, workload.streams().size())
                .mapToObj(index -> new StreamContent(index, workload, topology, documents))
                .toList();
        workload.collections()
                .forEach(collection -> collectionIndexes.put(collection.name(), collectionIndexes.size()));
        this.cohortIndexes = assignCohorts(workload, topology);
    }

    /** Gives each tablet the cohort that is furthest below its share, then shuffles each region. */
    private static int[] assignCohorts(Workload workload, Topology topology) {
        int[] assignments = new int[topology.getTablets().size()];
        double[] deficits = new double[workload.cohorts().size()];
        for (int tablet = 0; tablet < assignments.length; tablet++) {
            for (int cohort = 0; cohort < deficits.length; cohort++) {
                deficits[cohort] += workload.cohorts().get(cohort).fraction();
                if (deficits[cohort] > deficits[assignments[tablet]]) {
                    assignments[tablet] = cohort;
                }
            }
            deficits[assignments[tablet]]--;
        }
        var random = new Random(Seeds.deriveSeed(workload.seed(), "cohorts"));
        for (int region = 0; region < workload.population().regionCount(); region++) {
            IndexRange tablets = topology.getMembers(OwnerScope.REGION, region);
            IntArrays.shuffle(assignments, tablets.start(), tablets.end(), random);
        }
        return assignments;
    }

    public static String getUserId(int tablet) {
        return "tablet-" + tablet;
    }

    public Workload getWorkload() {
        return workload;
    }

    public Topology getTopology() {
        return topology;
    }

    public Documents getDocuments() {
        return documents;
    }

    public List<StreamContent> getViews() {
        return views;
    }

    public StreamContent getView(int stream) {
        return views.get(stream);
    }

    public Cohort getCohort(int tablet) {
        return workload.cohorts().get(cohortIndexes[tablet]);
    }

    public CollectionSpec getCollection(int collection) {
        return workload.collections().get(collection);
    }

    /** Returns the names of the workload's collections and of the membership collections. */
    public List<String> getSourceCollectionNames() {
        return Stream.concat(
                        workload.collections().stream().map(CollectionSpec::name),
                        Memberships.SCOPES.stream().map(Memberships::getCollectionName))
                .toList();
    }

    /** Returns the index of a workload collection, or -1. */
    public int findCollection(String name) {
        return collectionIndexes.getOrDefault(name, -1);
    }

    /** Returns whether {@code selector} matches an owner. A crew or region is in a cohort if any member is. */
    public boolean isSelected(Selector selector, OwnerScope scope, int owner) {
        if (scope == OwnerScope.GLOBAL) {
            return true;
        }
        return (selector.cohorts().isEmpty() || hasMemberIn(topology.getMembers(scope, owner), selector.cohorts()))
                && topology.getRegions(selector.regions()).contains(topology.getRegion(scope, owner))
                && (selector.fraction() == 1
                        || Seeds.createRandom(selector.seed(), owner).nextDouble() < selector.fraction());
    }

    private boolean hasMemberIn(IndexRange members, List<String> cohortNames) {
        for (int tablet = members.start(); tablet < members.end(); tablet++) {
            if (cohortNames.contains(getCohort(tablet).name())) {
                return true;
            }
        }
        return false;
    }

    /** Returns the matching owners whose first tablet is in {@code tablets}, in ascending order. */
    public IntStream selectOwners(Selector selector, OwnerScope scope, IndexRange tablets) {
        return topology.getOwners(scope, tablets).stream().filter(owner -> isSelected(selector, scope, owner));
    }

    /** Returns the first stream that serves {@code tablet} before any cutover, or -1. */
    public int getInitialStream(int tablet) {
        for (int stream = 0; stream < views.size(); stream++) {
            StreamSpec spec = workload.streams().get(stream);
            if (spec.replaces() < 0 && isSelected(spec.selector(), OwnerScope.OWN, tablet)) {
                return stream;
            }
        }
        return -1;
    }

    /** Returns the events and faults that start before the end of the run. */
    public List<Action> getScheduledActions() {
        return workload.actions().stream()
                .filter(action -> action.atSeconds() < workload.durationSeconds())
                .toList();
    }

    /** Returns the streams that may serve tablets after the last cutover and {@code stop_stream}. */
    public BitSet getFinalStreams() {
        var streams = new BitSet();
        views.forEach(view -> streams.set(view.getIndex(), view.getSpec().replaces() < 0));
        for (Action action : Iterables.concat(workload.preload(), getScheduledActions())) {
            if (action.parameters() instanceof Action.Cutover cutover) {
                streams.set(cutover.fromStream(), cutover.percent() < 100);
                streams.set(cutover.toStream(), cutover.percent() > 0);
            } else if (action.kind() == ActionKind.STOP_STREAM) {
                action.streams().forEach(streams::clear);
            }
        }
        return streams;
    }

    /** Returns the crews or the region to which a tablet is subscribed at first, starting with its own. */
    public IntList getInitialSubscriptions(OwnerScope scope, int tablet) {
        int owner = topology.getOwner(scope, tablet);
        if (scope != OwnerScope.CREW) {
            return IntList.of(owner);
        }
        IndexRange crews = topology.getOwnersInSameRegion(scope, owner);
        int count = (int) getCohort(tablet).subscribedCrews().sampleCount(Seeds.createRandom(workload.seed(), tablet));
        return IntArrayList.toList(IntStream.range(0, Math.min(count, crews.size()))
                .map(offset -> crews.start() + (owner - crews.start() + offset) % crews.size()));
    }

    /** Creates a test for the owner keys whose documents a tablet of {@code shard} can ever be entitled to. */
    public LongPredicate createReadableOwnerFilter(Shard shard) {
        IndexRange tablets = shard.tablets();
        var regions = new IndexRange(
                topology.getOwner(OwnerScope.REGION, tablets.start()),
                topology.getOwner(OwnerScope.REGION, tablets.end() - 1) + 1);
        IndexRange crews = topology.getOwnersInRegions(OwnerScope.CREW, regions);
        boolean hasRegionChanges = Stream.concat(workload.preload().stream(), workload.actions().stream())
                .anyMatch(action -> action.parameters() instanceof Action.MembershipChange change
                        && change.scope() == OwnerScope.REGION);
        return ownerKey -> switch (Keys.getScope(ownerKey)) {
            case OWN -> tablets.contains(Keys.getOwner(ownerKey));
            case CREW -> crews.contains(Keys.getOwner(ownerKey));
            case REGION -> hasRegionChanges || regions.contains(Keys.getOwner(ownerKey));
            case GLOBAL -> true;
            case NONE -> false;
        };
    }

    /** Returns the owner of a document in the base data, or -1 if the base data does not have it. */
    public int getBaseOwner(int collection, long id) {
        return id < documents.getGenerator(collection).getDocumentCount()
                ? (int) (id / getCollection(collection).documentsPerOwner())
                : -1;
    }

    /** Returns the number of base documents that one owner has in all collections of {@code scope}. */
    public int countBaseDocuments(OwnerScope scope) {
        int count = 0;
        for (CollectionSpec collection : workload.collections()) {
            count += collection.scope() == scope ? collection.documentsPerOwner() : 0;
        }
        return count;
    }

    /** Returns the key of an owner's base document; {@code ordinal} is below {@link #countBaseDocuments}. */
    public long getBaseDocumentKey(long ownerKey, int ordinal) {
        int remainder = ordinal;
        for (int collection = 0; ; collection++) {
            CollectionSpec spec = getCollection(collection);
            int count = spec.scope() == Keys.getScope(ownerKey) ? spec.documentsPerOwner() : 0;
            if (remainder < count) {
                return Keys.createDocumentKey(collection, (long) Keys.getOwner(ownerKey) * count + remainder);
            }
            remainder -= count;
        }
    }
}
