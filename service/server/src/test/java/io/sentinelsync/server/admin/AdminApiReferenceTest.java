package io.sentinelsync.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.server.reference.ReferenceComment;
import io.sentinelsync.server.reference.ReferencePage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class AdminApiReferenceTest {
    private static final String METHOD = "(?:GET|PUT|POST|DELETE)";
    private static final Pattern ROUTE_REGISTRATION = Pattern.compile("\\.add\\w+\\(\\s*\"(" + METHOD + " /[^\"]*)\"");

    @Test
    void pageHasEveryRoute() throws IOException {
        String sources = ReferenceComment.readSources(Path.of(""));
        List<ReferenceComment> comments = ReferenceComment.parseComments(sources, METHOD + " /\\S*");
        // The literal of a route that is registered once for each action ends before the action.
        assertThat(comments.stream()
                        .map(comment -> comment.name().replaceFirst("\\?.*|:action$", ""))
                        .collect(Collectors.toSet()))
                .as("each route needs a comment `// METHOD /path (command): Description.` where it is added")
                .hasSameElementsAs(ROUTE_REGISTRATION
                        .matcher(sources)
                        .results()
                        .map(match -> match.group(1))
                        .toList());

        ReferencePage.checkGeneratedPart(
                "admin-api.md",
                ReferencePage.formatTable(
                        List.of("Request", "Command", "Effect"),
                        comments.stream()
                                .map(comment -> List.of(
                                        "`" + comment.name() + "`",
                                        comment.note().orElse(""),
                                        comment.description()))
                                .toList()));
    }
}
