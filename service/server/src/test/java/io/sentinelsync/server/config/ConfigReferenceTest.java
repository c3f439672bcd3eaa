package io.sentinelsync.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import io.sentinelsync.server.reference.ReferenceComment;
import io.sentinelsync.server.reference.ReferencePage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

class ConfigReferenceTest {
    private static final ImmutableMap<String, Long> MILLIS_PER_UNIT =
            ImmutableMap.of("d", 86_400_000L, "h", 3_600_000L, "m", 60_000L, "s", 1_000L, "ms", 1L);
    private static final ImmutableMap<String, Long> BYTES_PER_UNIT = ImmutableMap.of(
            "TiB", 1L << 40, "GiB", 1L << 30, "MiB", 1L << 20, "GB", 1_000_000_000L, "MB", 1_000_000L, "", 1L);

    @Test
    void pageHasEveryKeyWithItsDefault() throws IOException {
        ConfigSection root = NodeConfigTest.readMinimalSections();
        List<String> keys = NodeConfigTest.listKeys(root);
        List<ReferenceComment> comments =
                ReferenceComment.parseComments(ReferenceComment.readSources(Path.of("")), "[a-z]+\\.[a-z_.]+");
        assertThat(comments)
                .extracting(ReferenceComment::name)
                .as("each key needs a comment `// section.key: Description.` where it is read")
                .containsExactlyInAnyOrderElementsOf(keys);

        ReferencePage.checkGeneratedPart(
                "configuration.md",
                ReferencePage.formatTable(
                        List.of("Key", "Default", "Meaning"),
                        comments.stream()
                                .sorted(Comparator.comparing(comment -> keys.indexOf(comment.name())))
                                .map(comment -> List.of(
                                        "`" + comment.name() + "`",
                                        describeDefault(root, comment),
                                        comment.description()))
                                .toList()));
    }

    /** A default that depends on the machine or on another key must be described in the comment's note. */
    private static String describeDefault(ConfigSection root, ReferenceComment comment) {
        return comment.note()
                .or(() -> root.findDefault(comment.name()).map(value -> "`" + formatValue(comment.name(), value) + "`"))
                .orElse("none");
    }

    private static String formatValue(String key, Object value) {
        if (value instanceof Duration duration) {
            return formatQuantity(duration.toMillis(), MILLIS_PER_UNIT);
        }
        if (value instanceof Number number && key.contains("bytes") && number.longValue() > 0) {
            return formatQuantity(number.longValue(), BYTES_PER_UNIT);
        }
        return value.toString().toLowerCase(Locale.ROOT);
    }

    private static String formatQuantity(long quantity, ImmutableMap<String, Long> descendingUnits) {
        return descendingUnits.entrySet().stream()
                .filter(unit -> quantity % unit.getValue() == 0)
                .map(unit -> quantity / unit.getValue() + unit.getKey())
                .findFirst()
                .orElseThrow();
    }
}
