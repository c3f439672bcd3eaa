package io.sentinelsync.server.reference;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A line comment of the form {@code NAME (note): description}. The note is optional, and further lines continue it. */
public record ReferenceComment(String name, Optional<String> note, String description) {
    /** Returns the concatenated production sources of {@code module}, ordered by path. */
    public static String readSources(Path module) throws IOException {
        var sources = new StringBuilder();
        try (Stream<Path> files = Files.walk(module.resolve("src/main/java"))) {
            for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
                sources.append(Files.readString(file));
            }
        }
        return sources.toString();
    }

    /** Returns the comments in {@code sources} whose name matches {@code nameRegex}. */
    public static List<ReferenceComment> parseComments(String sources, String nameRegex) {
        // Joins a comment's lines, up to the next line that starts with a name.
        String joined = sources.replaceAll("\\n *// (?!(?:%s)(?:: | \\())".formatted(nameRegex), " ");
        return Pattern.compile("(?m)^ *// (%s)(?: \\((.+?)\\))?: (.+)$".formatted(nameRegex))
                .matcher(joined)
                .results()
                .map(match -> new ReferenceComment(match.group(1), Optional.ofNullable(match.group(2)), match.group(3)))
                .toList();
    }
}
