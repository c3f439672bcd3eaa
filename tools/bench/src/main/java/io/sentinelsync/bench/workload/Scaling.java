package io.sentinelsync.bench.workload;

import java.util.Objects;

/** The multipliers that the parser applies, from the file's {@code scale_down} and the command line. */
record Scaling(
        double factor,
        double coldDataFactor,
        double hotDataFactor,
        double coldDataFallbackFactor,
        TimeCompression time) {
    static final Scaling FULL = new Scaling(1, 1, 1, 1, TimeCompression.NONE);

    static Scaling parse(YamlValue root, Overrides overrides) {
        Scaling declared = root.readField("scale_down", Scaling::parseScaleDown, FULL);
        if (overrides.scaleDown() && root.findField("scale_down").isEmpty()) {
            throw root.createError("--scale-down requires the field \"scale_down\"");
        }
        Scaling base = overrides.scaleDown() ? declared : FULL;
        return new Scaling(
                Objects.requireNonNullElse(overrides.scaleFactor(), base.factor),
                Objects.requireNonNullElse(overrides.coldDataFactor(), 1.0),
                Objects.requireNonNullElse(overrides.hotDataFactor(), 1.0),
                base.coldDataFallbackFactor,
                base.time);
    }

    private static Scaling parseScaleDown(YamlValue scaleDown) {
        return new Scaling(
                scaleDown.getField("factor").asPositiveNumber(),
                1,
                1,
                scaleDown.readField("cold_data_fallback_factor", YamlValue::asFraction, 1.0),
                scaleDown.readField(
                        "time_compression",
                        value -> new TimeCompression(
                                value.getField("window_s").asInterval(),
                                value.getField("factor").asPositiveNumber()),
                        TimeCompression.NONE));
    }

    int scaleCount(int count) {
        return Math.toIntExact(Math.max(1, Math.round(count * factor)));
    }

    /** Scales {@code documents_per_owner}. A hot collection that has documents keeps at least one for each owner. */
    int scaleDocumentCount(int count, OwnerScope scope, boolean isCold) {
        if (isCold) {
            return Math.toIntExact(Math.round(count * coldDataFactor));
        }
        boolean isScaled = count > 0 && scope != OwnerScope.GLOBAL && scope != OwnerScope.NONE;
        return isScaled ? Math.toIntExact(Math.max(1, Math.round(count * hotDataFactor))) : count;
    }

    /** Returns the factor of rates and counts for a collection of {@code scope}. */
    double getFactor(OwnerScope scope) {
        return scope == OwnerScope.GLOBAL ? 1 : factor;
    }
}
