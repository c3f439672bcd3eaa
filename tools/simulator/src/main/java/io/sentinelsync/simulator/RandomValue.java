package io.sentinelsync.simulator;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A non-negative random variable. Its JSON form is a number or an object with {@code distribution} and its parameters.
 *
 * @param mean the arithmetic mean before clamping, or the constant
 * @param sigma the standard deviation of a lognormal value's logarithm
 * @param max the upper bound; 0 leaves a lognormal or exponential value unbounded
 */
public record RandomValue(
        Distribution distribution, double mean, double sigma, double min, double max, List<Component> components) {
    public static final RandomValue ZERO = createConstant(0);

    /** The shape of a random value. */
    public enum Distribution {
        @JsonProperty("constant")
        CONSTANT,
        @JsonProperty("uniform")
        UNIFORM,
        @JsonProperty("exponential")
        EXPONENTIAL,
        @JsonProperty("lognormal")
        LOGNORMAL,
        @JsonProperty("mixture")
        MIXTURE
    }

    /** One alternative of a mixture. Weights need not sum to 1. */
    public record Component(double weight, RandomValue value) {}

    public RandomValue(
            @Nullable Distribution distribution,
            double mean,
            double sigma,
            double min,
            double max,
            @Nullable List<Component> components) {
        if (distribution == null) {
            throw new IllegalArgumentException("A random value must be a number or have a distribution.");
        }
        this.distribution = distribution;
        this.mean = mean;
        this.sigma = sigma;
        this.min = min;
        this.max = max;
        this.components = components == null ? List.of() : List.copyOf(components);
        checkArgument(mean >= 0 && sigma >= 0, "mean=%s and sigma=%s must not be negative.", mean, sigma);
        checkArgument(0 <= min && min <= max, "Expected 0 <= min <= max, found min=%s, max=%s.", min, max);
        checkArgument(
                distribution != Distribution.MIXTURE || !this.components.isEmpty(), "A mixture needs components.");
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static RandomValue createConstant(double value) {
        return new RandomValue(Distribution.CONSTANT, value, 0, 0, 0, List.of());
    }

    public static RandomValue createUniform(double min, double max) {
        return new RandomValue(Distribution.UNIFORM, 0, 0, min, max, List.of());
    }

    public static RandomValue createLognormal(double mean, double sigma, double max) {
        return new RandomValue(Distribution.LOGNORMAL, mean, sigma, 0, max, List.of());
    }

    public double sample(RandomGenerator random) {
        return switch (distribution) {
            case CONSTANT -> mean;
            case UNIFORM -> min + (max - min) * random.nextDouble();
            case EXPONENTIAL -> clampToMax(mean * random.nextExponential());
            case LOGNORMAL -> clampToMax(mean * StrictMath.exp(sigma * random.nextGaussian() - sigma * sigma / 2));
            case MIXTURE -> selectComponent(random).sample(random);
        };
    }

    /** Draws an integer. Both bounds of a uniform value are inclusive. */
    public long sampleCount(RandomGenerator random) {
        return switch (distribution) {
            case UNIFORM -> random.nextLong((long) min, (long) max + 1);
            case MIXTURE -> selectComponent(random).sampleCount(random);
            case CONSTANT, EXPONENTIAL, LOGNORMAL -> Math.round(sample(random));
        };
    }

    /** Returns the expected value, ignoring clamping. */
    public double computeMean() {
        return switch (distribution) {
            case CONSTANT, EXPONENTIAL, LOGNORMAL -> mean;
            case UNIFORM -> (min + max) / 2;
            case MIXTURE ->
                components.stream()
                                .mapToDouble(component ->
                                        component.weight() * component.value().computeMean())
                                .sum()
                        / sumWeights();
        };
    }

    private double clampToMax(double value) {
        return max > 0 ? Math.min(value, max) : value;
    }

    private double sumWeights() {
        double sum = 0;
        for (Component component : components) {
            sum += component.weight();
        }
        return sum;
    }

    private RandomValue selectComponent(RandomGenerator random) {
        double remainingWeight = random.nextDouble() * sumWeights();
        for (Component component : components) {
            remainingWeight -= component.weight();
            if (remainingWeight < 0) {
                return component.value();
            }
        }
        return components.get(components.size() - 1).value();
    }
}
