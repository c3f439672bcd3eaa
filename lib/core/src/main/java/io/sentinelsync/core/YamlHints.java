package io.sentinelsync.core;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Explains errors in YAML files whose cause an editor does not show. */
public final class YamlHints {
    /** A space other than U+0020 in the indentation, or after the dash of an item or the colon of a key. */
    private static final Pattern IRREGULAR_SEPARATOR = Pattern.compile("[ -]*+(?:[\\w.-]++:)?[\\p{Zs}&&[^ ]]");

    /** The parser takes an unquoted value that starts with * for an alias, and one that starts with ! for a tag. */
    private static final Pattern ALIAS_OR_TAG_NAME = Pattern.compile("(?s)(undefined alias|tag handle|for the tag) .*");

    private YamlHints() {}

    /** Returns the parser's {@code problem} without the name of an alias or a tag, which can be a secret. */
    public static String redactProblem(String problem) {
        return ALIAS_OR_TAG_NAME.matcher(problem).replaceFirst("$1 (quote a value that starts with * or !)");
    }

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
