package io.sentinelsync.bench.fleet;

import io.sentinelsync.bench.workload.Interval;
import io.sentinelsync.bench.workload.OwnerScope;
import io.sentinelsync.bench.workload.Seeds;
import io.sentinelsync.bench.workload.Workload.Population;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** Assigns tablets to crews and regions. Each crew and each region is a range of consecutive tablets. */
public final class Topology {
    /** The first tablet of each region or crew, followed by the tablet count. Strictly increasing. */
    private final int[] regionStarts;

    private final int[] crewStarts;

    Topology(Population population, long seed) {
        int regionCount = population.regionCount();
        regionStarts = new int[regionCount + 1];
        for (int region = 1; region <= regionCount; region++) {
            long start = Math.round(
                    population.tablets() * sumWeights(population.regionWeights(), (double) region / regionCount));
            regionStarts[region] = (int) Math.min(
                    Math.max(start, regionStarts[region - 1] + 1L), population.tablets() - (regionCount - region));
        }
        var random = new SplittableRandom(Seeds.deriveSeed(seed, "crews"));
        IntList starts = new IntArrayList();
        for (int region = 0; region < regionCount; region++) {
            int tablet = regionStarts[region];
            while (tablet < regionStarts[region + 1]) {
                starts.add(tablet);
                tablet += (int) Math.max(1, population.crewSize().sampleCount(random));
            }
        }
        starts.add(population.tablets());
        crewStarts = starts.toIntArray();
    }

    /** Returns the share of tablets in the first {@code regionFraction} of the regions. */
    private static double sumWeights(List<Double> weights, double regionFraction) {
        double includedWeight = 0;
        double totalWeight = 0;
        for (int block = 0; block < weights.size(); block++) {
            includedWeight += weights.get(block) * Math.min(1, Math.max(0, regionFraction * weights.size() - block));
            totalWeight += weights.get(block);
        }
        return includedWeight / totalWeight;
    }

    public IndexRange getTablets() {
        return new IndexRange(0, regionStarts[regionStarts.length - 1]);
    }

    public IndexRange getRegions(Interval fractions) {
        return new IndexRange(findFirstRegion(fractions.start()), findFirstRegion(fractions.end()));
    }

    private int findFirstRegion(double fraction) {
        double roundingTolerance = 1e-9;
        return (int) Math.ceil(fraction * (regionStarts.length - 1) - roundingTolerance);
    }

    /** Returns the tablets that make up an owner. */
    public IndexRange getMembers(OwnerScope scope, int owner) {
        return switch (scope) {
            case OWN, NONE -> new IndexRange(owner, owner + 1);
            case CREW -> new IndexRange(crewStarts[owner], crewStarts[owner + 1]);
            case REGION -> new IndexRange(regionStarts[owner], regionStarts[owner + 1]);
            case GLOBAL -> getTablets();
        };
    }

    /** Returns the owner to which {@code tablet} belongs before any membership change. */
    public int getOwner(OwnerScope scope, int tablet) {
        return countOwnersBefore(scope, tablet + 1) - 1;
    }

    public int getRegion(OwnerScope scope, int owner) {
        return getOwner(OwnerScope.REGION, getMembers(scope, owner).start());
    }

    /** Returns the owners whose first tablet is in {@code tablets}. */
    public IndexRange getOwners(OwnerScope scope, IndexRange tablets) {
        return new IndexRange(countOwnersBefore(scope, tablets.start()), countOwnersBefore(scope, tablets.end()));
    }

    public IndexRange getOwnersInRegions(OwnerScope scope, IndexRange regions) {
        return scope == OwnerScope.GLOBAL
                ? new IndexRange(0, 1)
                : getOwners(scope, new IndexRange(regionStarts[regions.start()], regionStarts[regions.end()]));
    }

    public IndexRange getOwnersInSameRegion(OwnerScope scope, int owner) {
        int region = getRegion(scope, owner);
        return getOwnersInRegions(scope, new IndexRange(region, region + 1));
    }

    private int countOwnersBefore(OwnerScope scope, int tablet) {
        return switch (scope) {
            case OWN, NONE -> tablet;
            case CREW -> countValuesBelow(crewStarts, tablet);
            case REGION -> countValuesBelow(regionStarts, tablet);
            case GLOBAL -> Math.min(tablet, 1);
        };
    }

    private static int countValuesBelow(int[] values, int bound) {
        int match = Arrays.binarySearch(values, bound);
        return match >= 0 ? match : -match - 1;
    }
}
