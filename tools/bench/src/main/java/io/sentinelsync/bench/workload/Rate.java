package io.sentinelsync.bench.workload;

import java.util.List;
import java.util.random.RandomGenerator;

/** Operations per second over time: linear between points, constant before the first and after the last. */
public record Rate(List<Point> points) {
    /** The rate at one time. */
    public record Point(double second, double perSecond) {}

    /** Returns the time of the Poisson arrival after {@code second}, at {@code share} of the rate; infinite if none. */
    public double drawNextArrival(double second, double share, RandomGenerator random) {
        double remainingCount = random.nextExponential() / share;
        double time = second;
        Point previous = new Point(
                Math.min(second, points.get(0).second()), points.get(0).perSecond());
        for (Point next : points) {
            if (time < next.second()) {
                double slope = (next.perSecond() - previous.perSecond()) / (next.second() - previous.second());
                double rate = previous.perSecond() + slope * (time - previous.second());
                double segmentCount = (rate + next.perSecond()) / 2 * (next.second() - time);
                if (remainingCount < segmentCount) {
                    return time + 2 * remainingCount / (rate + Math.sqrt(rate * rate + 2 * slope * remainingCount));
                }
                remainingCount -= segmentCount;
                time = next.second();
            }
            previous = next;
        }
        return previous.perSecond() > 0 ? time + remainingCount / previous.perSecond() : Double.POSITIVE_INFINITY;
    }
}
