package io.sentinelsync.rules.plan;

import io.sentinelsync.rules.plan.Plan.BucketSource;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A change from the rules that clients are served to rules whose rows a background scan adds beside theirs. Each prefix that
 * both plans have must have identical queries; see {@link PrefixMatcher#matchIdenticalPrefixes}.
 */
public record StagedChange(Plan served, Plan staged) {
    /** Returns the queries of the prefixes that only {@code staged} has. */
    public Plan getAdditions() {
        return createPlan(listSources(staged, served, false));
    }

    /** Returns the queries of both plans. It grants nothing. */
    public Plan getUnion() {
        return createPlan(served.sources(), listSources(staged, served, false));
    }

    /**
     * Returns why the change cannot be staged, if so. Of a row's versions in several buckets, a client shows the one with the
     * latest operation. The scan writes the new buckets last and leaves the others as they are, so {@code staged} must have that order.
     */
    public Optional<String> findObstacle() {
        if (!served.transcoder().equals(staged.transcoder())) {
            return Optional.of("the format of values changes, which affects every bucket");
        }
        var difference = new PlanDifference(
                createPlan(listSources(served, staged, true), listSources(staged, served, false)), staged);
        // The name of a wildcard stands for the collections that no longer pattern matches.
        return staged.sources().stream()
                .map(source -> source.query().collections().name())
                .distinct()
                .filter(difference::affectsCollection)
                .findFirst()
                .map(
                        "queries of collection=%s give one row different columns, and a changed query precedes an unchanged one or unchanged ones are reordered"
                                ::formatted);
    }

    /** Returns the queries of {@code plan} whose prefix {@code other} has too or, unless {@code areShared}, lacks. */
    private static List<BucketSource> listSources(Plan plan, Plan other, boolean areShared) {
        Set<String> otherPrefixes =
                other.sources().stream().map(BucketSource::prefix).collect(Collectors.toSet());
        return plan.sources().stream()
                .filter(source -> otherPrefixes.contains(source.prefix()) == areShared)
                .toList();
    }

    private Plan createPlan(List<BucketSource> sources) {
        return createPlan(sources, List.of());
    }

    private Plan createPlan(List<BucketSource> first, List<BucketSource> second) {
        return new Plan(Stream.concat(first.stream(), second.stream()).toList(), List.of(), served.transcoder());
    }
}
