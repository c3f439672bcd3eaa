package io.sentinelsync.core;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Explains errors in YAML files whose cause an editor does not show. */
public final class YamlHints {
    /** A space other than U+0020 in the indentation, or after the dash of an item or the colon of a key. */
    private static final Pattern IRREGULAR_SEPARATOR = Pattern.compile("[ -]*+(?:[\\w.-]++:)?[\\p{Zs}&&[^ ]]");

    private YamlHints() {}

    /** Returns a remark to append to an error about {@code yaml}, or the empty string if no line has such a space. */
    public static String describeIrregularSpace(String yaml) {
        List<String> lines = yaml.lines().toList();
        return IntStream.range(0, lines.size())
                .filter(index -> IRREGULAR_SEPARATOR.matcher(lines.get(index)).lookingAt())
                .mapToObj(
                        index -> " (line %d has a non-breaking or other Unicode space where YAML needs an ordinary one)"
                                .formatted(index + 1))
                .findFirst()
                .orElse("");
    }
}
