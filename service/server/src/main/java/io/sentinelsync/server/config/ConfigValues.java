package io.sentinelsync.server.config;

import static java.util.Objects.requireNonNull;

import io.sentinelsync.core.Address;
import java.math.BigDecimal;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts the text of configuration scalars. Errors omit the text, which can be a secret. */
public final class ConfigValues {
    private static final Pattern QUANTITY = Pattern.compile("([0-9][0-9_]*(?:\\.[0-9]+)?) ?([a-z]*)");
    private static final Map<String, Long> MILLIS_PER_UNIT =
            Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
    private static final Map<String, Long> BYTES_PER_UNIT = Map.of(
            "",
            1L,
            "b",
            1L,
            "kb",
            1_000L,
            "mb",
            1_000_000L,
            "gb",
            1_000_000_000L,
            "tb",
            1_000_000_000_000L,
            "kib",
            1L << 10,
            "mib",
            1L << 20,
            "gib",
            1L << 30,
            "tib",
            1L << 40);
    private static final Map<Class<?>, Function<String, Object>> PARSERS = Map.of(
            String.class, text -> text,
            Path.class, text -> Path.of(text).toAbsolutePath(),
            URI.class, ConfigValues::parseUrl,
            Address.class, Address::parse,
            Duration.class, ConfigValues::parseDuration,
            int.class,
                    text -> Math.toIntExact(
                            parseQuantity(text, BYTES_PER_UNIT, "a whole number, or a size such as 4MiB")),
            long.class, text -> parseQuantity(text, BYTES_PER_UNIT, "a whole number, or a size such as 500MB or 4GiB"),
            double.class, Double::valueOf,
            boolean.class, text -> parseChoice(text, List.of(true, false)));

    private ConfigValues() {}

    public static Duration parseDuration(String text) {
        return Duration.ofMillis(parseQuantity(text, MILLIS_PER_UNIT, "a duration such as 50ms, 5s, 10m, 2h or 30d"));
    }

    @SuppressWarnings("unchecked") // Each parser returns its key's type, boxed if primitive.
    static <T> T parseValue(String text, Class<T> type) {
        return type.isEnum()
                ? parseChoice(text, List.of(type.getEnumConstants()))
                : (T) requireNonNull(PARSERS.get(type), type.getName()).apply(text);
    }

    private static <T> T parseChoice(String text, List<T> choices) {
        return choices.stream()
                .filter(choice -> choice.toString().equalsIgnoreCase(text))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "Expected one of %s.".formatted(choices.toString().toLowerCase(Locale.ROOT))));
    }

    private static URI parseUrl(String text) {
        try {
            return new URI(text);
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException("Expected a URL: " + e.getReason(), e);
        }
    }

    private static long parseQuantity(String text, Map<String, Long> units, String expectation) {
        Matcher matcher = QUANTITY.matcher(text.strip().toLowerCase(Locale.ROOT));
        Long unit = matcher.matches() ? units.get(matcher.group(2)) : null;
        if (unit == null) {
            throw new IllegalArgumentException("Expected %s.".formatted(expectation));
        }
        return new BigDecimal(matcher.group(1).replace("_", ""))
                .multiply(BigDecimal.valueOf(unit))
                .longValueExact();
    }
}
