package io.sentinelsync.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks the links of all Markdown pages, and the paths of pages in code, messages and deployment files. */
class DocumentationTest {
    private static final Path REPOSITORY = Path.of("../..");
    private static final Set<String> GENERATED_DIRECTORIES = Set.of("target", "node_modules");
    private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^ *```.*?^ *```");
    private static final Pattern CODE_SPAN = Pattern.compile("`[^`\\n]*`");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\((?!https?:)([^)\\s]+)\\)");
    private static final Pattern PAGE_PATH = Pattern.compile(
            "(?<![\\w/-]|]\\()((?:docs|journal|deploy|service|testing|tools|workloads)/[\\w./-]+\\.md(?:#[\\w-]+)?)");

    @Test
    void relativeLinksHaveTargets() throws IOException {
        List<String> links = new ArrayList<>();
        List<String> brokenLinks = new ArrayList<>();
        for (Path page : listFiles(REPOSITORY)) {
            if (page.toString().endsWith(".md")) {
                for (String link : findMatches(
                        RELATIVE_LINK, CODE_SPAN.matcher(readProse(page)).replaceAll(""))) {
                    links.add(link);
                    if (!hasTarget(page.getParent(), link.startsWith("#") ? page.getFileName() + link : link)) {
                        brokenLinks.add(page + ": " + link);
                    }
                }
            }
        }
        assertThat(links).contains("docs/runbook.md");
        assertThat(brokenLinks).isEmpty();
    }

    @Test
    void pathsOfPagesHaveTargets() throws IOException {
        List<String> paths = new ArrayList<>();
        List<String> brokenPaths = new ArrayList<>();
        for (Path file : listFiles(REPOSITORY)) {
            // This charset decodes every file, also a binary one.
            for (String path : findMatches(PAGE_PATH, Files.readString(file, StandardCharsets.ISO_8859_1))) {
                paths.add(path);
                if (!hasTarget(REPOSITORY, path)) {
                    brokenPaths.add(file + ": " + path);
                }
            }
        }
        assertThat(paths).contains("docs/runbook.md#nocoordinator");
        assertThat(brokenPaths).isEmpty();
    }

    @Test
    void runbookHasSectionForEachAlert() throws IOException {
        List<String> alerts = findMatches(
                Pattern.compile("- alert: (\\w+)"), Files.readString(REPOSITORY.resolve("deploy/alerts.yaml")));

        assertThat(alerts)
                .isNotEmpty()
                .isSubsetOf(findMatches(HEADING, readProse(REPOSITORY.resolve("docs/runbook.md"))));
    }

    @Test
    void alertOnConditionHasItsLevel() throws IOException {
        String reference = Files.readString(REPOSITORY.resolve("docs/reference/error-codes.md"));
        List<String> checkedCodes = new ArrayList<>();
        for (String alert :
                Splitter.on("- alert: ").split(Files.readString(REPOSITORY.resolve("deploy/alerts.yaml")))) {
            for (String codes : findMatches(Pattern.compile("server_condition\\{code=~?\"([\\w|]+)\""), alert)) {
                String severity =
                        findMatches(Pattern.compile("severity: (\\w+)"), alert).get(0);
                List<String> selectedLevels = findMatches(Pattern.compile("level=\"(\\w+)\""), alert);
                for (String code : Splitter.on('|').split(codes)) {
                    String row = findMatches(Pattern.compile("(?m)^\\| `%s` \\|(.*)".formatted(code)), reference)
                            .get(0);
                    List<String> levels =
                            findMatches(Pattern.compile("\\b(critical|warning|info)\\b"), row.toLowerCase(Locale.ROOT));
                    assertThat(levels).as(code).contains(severity);
                    assertThat(selectedLevels.isEmpty() ? levels : selectedLevels)
                            .as(code)
                            .containsOnly(severity);
                    checkedCodes.add(code);
                }
            }
        }
        assertThat(checkedCodes).contains("STREAM_LAGGING", "STREAM_POSITION_EXPIRING");
    }

    private static boolean hasTarget(Path directory, String link) throws IOException {
        List<String> parts = Splitter.on('#').splitToList(link);
        Path target = directory.resolve(parts.get(0));
        return Files.exists(target)
                && (parts.size() == 1
                        || findMatches(HEADING, readProse(target)).stream()
                                .map(DocumentationTest::createAnchor)
                                .anyMatch(parts.get(1)::equals));
    }

    /** Derives the anchor as GitHub does. */
    private static String createAnchor(String heading) {
        return heading.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-');
    }

    private static String readProse(Path page) throws IOException {
        return CODE_BLOCK.matcher(Files.readString(page)).replaceAll("");
    }

    private static List<String> findMatches(Pattern pattern, String text) {
        return pattern.matcher(text).results().map(match -> match.group(1)).toList();
    }

    /** Lists the files below {@code directory}, except hidden ones and those that a build creates. */
    private static List<Path> listFiles(Path directory) throws IOException {
        List<Path> files = new ArrayList<>();
        try (Stream<Path> children = Files.list(directory)) {
            for (Path child : children.toList()) {
                String name = child.getFileName().toString();
                if (!name.startsWith(".") && !GENERATED_DIRECTORIES.contains(name)) {
                    files.addAll(Files.isDirectory(child) ? listFiles(child) : List.of(child));
                }
            }
        }
        return files;
    }
}
