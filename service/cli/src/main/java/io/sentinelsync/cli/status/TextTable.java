package io.sentinelsync.cli.status;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats rows in left-aligned columns. A null cell is shown as a hyphen. */
public final class TextTable {
    private final List<List<String>> rows = new ArrayList<>();

    public TextTable(String... headers) {
        rows.add(List.of(headers));
    }

    public void addRow(@Nullable Object... cells) {
        rows.add(Stream.of(cells)
                .map(cell -> escapeControls(Objects.toString(cell, "-")))
                .toList());
    }

    /** Replaces control characters, so that a client's text cannot add lines or terminal commands to the output. */
    public static String escapeControls(String text) {
        return CharMatcher.javaIsoControl().replaceFrom(text, ' ');
    }

    @Override
    public String toString() {
        String format = IntStream.range(0, rows.get(0).size())
                .mapToObj(column -> "%-"
                        + rows.stream()
                                .mapToInt(row -> row.get(column).length())
                                .max()
                                .orElse(1) + "s")
                .collect(Collectors.joining("  "));
        return rows.stream()
                .map(row -> format.formatted(row.toArray()).stripTrailing() + "\n")
                .collect(Collectors.joining());
    }
}
