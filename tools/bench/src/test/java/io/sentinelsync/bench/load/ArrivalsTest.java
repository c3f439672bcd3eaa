package io.sentinelsync.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.TestWorkloads;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.Shard;
import io.sentinelsync.bench.measure.Measurements;
import io.sentinelsync.bench.workload.OwnerScope;
import io.sentinelsync.bench.workload.Rate;
import io.sentinelsync.bench.workload.Selector;
import io.sentinelsync.bench.workload.Skew;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ArrivalsTest {
    private static final Rate RAMP = new Rate(List.of(new Rate.Point(0, 0), new Rate.Point(50, 400)));

    private final Fleet fleet = TestWorkloads.createFleet(TestWorkloads.SMALL);

    @Test
    void followsInterpolatedRate() {
        SortedMap<Double, Integer> arrivals = drawArrivals(Skew.UNIFORM, 1);

        assertThat(arrivals.headMap(25.0).size()).isCloseTo(2_500, within(200));
        assertThat(arrivals.subMap(25.0, 50.0).size()).isCloseTo(7_500, within(350));
        assertThat(arrivals.tailMap(50.0).size()).isCloseTo(20_000, within(600));
    }

    @Test
    void offersSameZipfLoadFromAnyShardCount() {
        var skew = new Skew(Skew.Model.ZIPF, 1, 0, 0, 0);
        SortedMap<Double, Integer> arrivals = drawArrivals(skew, 1);
        double harmonicNumber =
                IntStream.rangeClosed(1, 40).mapToDouble(rank -> 1.0 / rank).sum();

        assertThat(drawArrivals(skew, 3)).isEqualTo(arrivals);
        assertThat(computeShareOfHottest(arrivals.values(), 1)).isCloseTo(1 / harmonicNumber, within(0.01));
    }

    @Test
    void rotatesHotspot() {
        SortedMap<Double, Integer> arrivals = drawArrivals(new Skew(Skew.Model.HOTSPOT, 0, 0.1, 0.8, 10), 1);

        assertThat(computeShareOfHottest(arrivals.subMap(60.0, 70.0).values(), 4))
                .isCloseTo(0.8, within(0.03));
        assertThat(computeShareOfHottest(arrivals.values(), 4)).isLessThan(0.5);
    }

    private static double computeShareOfHottest(Collection<Integer> owners, int ownerCount) {
        return IntStream.range(0, 40)
                        .mapToObj(owner -> Collections.frequency(owners, owner))
                        .sorted(Comparator.reverseOrder())
                        .limit(ownerCount)
                        .mapToDouble(count -> count)
                        .sum()
                / owners.size();
    }

    /** Returns the owner of each arrival by time. The run lies in the past, so the scheduler does not wait. */
    private SortedMap<Double, Integer> drawArrivals(Skew skew, int shardCount) {
        SortedMap<Double, Integer> owners = new TreeMap<>();
        var measurements = new Measurements();
        measurements.setMeasuredPeriod(EpochClock.getMicros() - EpochClock.toMicros(100), 100);
        var scheduler = new Scheduler(measurements);
        for (int index = 0; index < shardCount; index++) {
            new Arrivals(fleet, Shard.create(index, shardCount, 40), Selector.ALL, OwnerScope.OWN, skew, 1)
                    .schedulePoisson(
                            scheduler, fleet.getWorkload(), RAMP, 1, (owner, second) -> owners.put(second, owner));
        }
        assertDoesNotThrow(() -> scheduler.runUntil(100));
        return owners;
    }
}
