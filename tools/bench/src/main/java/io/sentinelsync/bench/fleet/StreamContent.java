package io.sentinelsync.bench.fleet;

import io.sentinelsync.bench.workload.Action;
import io.sentinelsync.bench.workload.OwnerScope;
import io.sentinelsync.bench.workload.Workload;
import io.sentinelsync.bench.workload.Workload.CollectionSpec;
import io.sentinelsync.bench.workload.Workload.StreamSpec;
import io.sentinelsync.simulator.DocumentGenerator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The documents and fields that one stream replicates. */
public final class StreamContent {
    private final int index;
    private final Workload workload;
    private final Documents documents;
    private final String ruleSet;
    private final IndexRange regions;
    /** For each collection, the bound below which a document's sample field must be; 0 if it is not replicated. */
    private final int[] sampleLimits;

    StreamContent(int index, Workload workload, Topology topology, Documents documents) {
        this.documents = documents;
        this.index = index;
        this.workload = workload;
        StreamSpec spec = workload.streams().get(index);
        this.ruleSet = workload.streams()
                .get(isMigrationCandidate(workload, index) ? findFirstVersion(workload, index) : index)
                .name();
        this.regions = topology.getRegions(spec.selector().regions());
        this.sampleLimits = new int[workload.collections().size()];
        for (int collection : spec.collections()) {
            if (workload.collections().get(collection).scope() != OwnerScope.NONE) {
                sampleLimits[collection] = (int) Math.max(
                        1,
                        Math.round(
                                spec.keepFractions().getOrDefault(collection, 1.0) * DocumentGenerator.SAMPLE_RANGE));
            }
        }
    }

    private static int findFirstVersion(Workload workload, int stream) {
        int predecessor = workload.streams().get(stream).replaces();
        return predecessor < 0 ? stream : findFirstVersion(workload, predecessor);
    }

    /**
     * A rule set runs two versions at most. Of three or more, those that no cutover names serve no tablet, so they become
     * rule sets of their own, which causes the same load.
     */
    private static boolean isMigrationCandidate(Workload workload, int stream) {
        int firstVersion = findFirstVersion(workload, stream);
        long versionCount = IntStream.range(0, workload.streams().size())
                .filter(other -> findFirstVersion(workload, other) == firstVersion)
                .count();
        return versionCount <= 2
                || Stream.concat(workload.preload().stream(), workload.actions().stream())
                        .anyMatch(action ->
                                action.parameters() instanceof Action.Cutover cutover && cutover.toStream() == stream);
    }

    public int getIndex() {
        return index;
    }

    public StreamSpec getSpec() {
        return workload.streams().get(index);
    }

    public String getName() {
        return getSpec().name();
    }

    /** Returns the name of the rule set, which is the name of its first version. */
    public String getRuleSet() {
        return ruleSet;
    }

    public IndexRange getRegions() {
        return regions;
    }

    int getSampleLimit(int collection) {
        return sampleLimits[collection];
    }

    public boolean includesCollection(int collection) {
        return sampleLimits[collection] > 0;
    }

    public boolean includesScope(OwnerScope scope) {
        for (int collection = 0; collection < sampleLimits.length; collection++) {
            if (includesCollection(collection) && getScope(collection) == scope) {
                return true;
            }
        }
        return false;
    }

    public List<Integer> getCollections(OwnerScope scope) {
        return getSpec().collections().stream()
                .filter(collection -> includesCollection(collection) && getScope(collection) == scope)
                .toList();
    }

    private OwnerScope getScope(int collection) {
        return workload.collections().get(collection).scope();
    }

    public boolean passesFilter(int collection, long id) {
        return documents.getGenerator(collection).getSample(id) < sampleLimits[collection];
    }

    public boolean includesDocument(long documentKey, int region) {
        int collection = Keys.getCollection(documentKey);
        return passesFilter(collection, Keys.getDocumentId(documentKey))
                && (regions.contains(region) || getScope(collection) == OwnerScope.GLOBAL);
    }

    /** Returns the workload's fields of {@code collection} that the stream does not omit. */
    public List<String> getFieldNames(int collection) {
        CollectionSpec spec = workload.collections().get(collection);
        return spec.fields().keySet().stream()
                .filter(field -> !getSpec().omittedFields().contains(spec.name() + "." + field))
                .toList();
    }

    public String formatDocumentKey(long documentKey) {
        return workload.collections().get(Keys.getCollection(documentKey)).name() + "/"
                + Keys.getDocumentId(documentKey);
    }
}
