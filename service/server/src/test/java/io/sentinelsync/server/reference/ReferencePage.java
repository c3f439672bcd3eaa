package io.sentinelsync.server.reference;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Compares the generated part of a page in docs/reference with the code, or rewrites it for bin/generate-reference. */
public final class ReferencePage {
    public static final Path REPOSITORY = Path.of("../..");

    private static final String START_MARKER =
            "<!-- bin/generate-reference writes the following part from the code. -->\n";
    private static final String END_MARKER = "<!-- End of the generated part. -->\n";
    private static final Pattern DOCS_PATH = Pattern.compile("docs/([a-z/-]+\\.md)(?:#([\\w-]+))?");

    private ReferencePage() {}

    public static void checkGeneratedPart(String fileName, String generatedPart) throws IOException {
        Path file = REPOSITORY.resolve("docs/reference").resolve(fileName);
        String page = Files.readString(file);
        assertThat(page).containsSubsequence(START_MARKER, END_MARKER);
        String expectedPage = page.substring(0, page.indexOf(START_MARKER) + START_MARKER.length()) + "\n"
                + generatedPart + "\n" + page.substring(page.indexOf(END_MARKER));
        if (Boolean.getBoolean("reference.update")) {
            Files.writeString(file, expectedPage);
        }
        assertThat(Files.readAllLines(file))
                .as("docs/reference/%s is outdated. Run bin/generate-reference.", fileName)
                .containsExactlyElementsOf(expectedPage.lines().toList());
    }

    /** Returns a Markdown table in which each path of a page in docs/ is a link. */
    public static String formatTable(List<String> header, List<List<String>> rows) {
        return formatRow(header)
                + "|---".repeat(header.size()) + "|\n"
                + rows.stream().map(ReferencePage::formatRow).collect(Collectors.joining());
    }

    private static String formatRow(List<String> cells) {
        return cells.stream()
                .map(cell -> DOCS_PATH
                        .matcher(cell.replace("|", "\\|"))
                        .replaceAll(match -> match.group(2) == null ? "[$1](../$1)" : "[$1#$2](../$1#$2)"))
                .collect(Collectors.joining(" | ", "| ", " |\n"));
    }
}
