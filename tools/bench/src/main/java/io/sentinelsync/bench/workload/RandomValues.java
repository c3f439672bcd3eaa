package io.sentinelsync.bench.workload;

import io.sentinelsync.simulator.RandomValue;
import io.sentinelsync.simulator.RandomValue.Component;
import io.sentinelsync.simulator.RandomValue.Distribution;
import java.util.List;

/** Parses random values. */
final class RandomValues {

    private RandomValues() {}

    static RandomValue readField(YamlValue entry, String key, double defaultValue) {
        return entry.readField(key, RandomValues::parse, RandomValue.createConstant(defaultValue));
    }

    static RandomValue parse(YamlValue value) {
        if (!value.isMap()) {
            return RandomValue.createConstant(value.asNumber());
        }
        Distribution distribution = value.getField("distribution").asEnum(Distribution.class);
        return switch (distribution) {
            case CONSTANT -> RandomValue.createConstant(value.getField("value").asNumber());
            case UNIFORM -> {
                double min = value.getField("min").asNumber();
                yield RandomValue.createUniform(
                        min, value.getField("max").asNumberWithin(min, Double.MAX_VALUE, "a number of at least min"));
            }
            case EXPONENTIAL, LOGNORMAL ->
                new RandomValue(
                        distribution,
                        value.getField("mean").asNumber(),
                        distribution == Distribution.LOGNORMAL
                                ? value.getField("sigma").asNumber()
                                : 0,
                        0,
                        value.readField("max", YamlValue::asPositiveNumber, 0.0),
                        List.of());
            case MIXTURE -> {
                List<Component> components = value.readList(
                        "components",
                        component -> new Component(
                                component.getField("weight").asNumber(), parse(component.getField("value"))));
                if (components.stream().noneMatch(component -> component.weight() > 0)) {
                    throw value.createError("a mixture needs a component with a weight above 0");
                }
                yield new RandomValue(distribution, 0, 0, 0, 0, components);
            }
        };
    }
}
