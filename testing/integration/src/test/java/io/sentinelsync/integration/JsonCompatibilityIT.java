package io.sentinelsync.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import io.sentinelsync.integration.NodeReleases.Release;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Passes every JSON record between this release and each earlier one, in both directions. */
class JsonCompatibilityIT {
    private static final Path CURRENT_LIBRARIES =
            Path.of(System.getProperty("project.root"), "tools/commands/target/lib");

    @ParameterizedTest
    @EnumSource
    void decodesEveryRecordWithAllRequiredFields(Release release) throws Exception {
        try (var current = new ReleaseRecords(CURRENT_LIBRARIES);
                var earlier = new ReleaseRecords(release.buildLibraries())) {
            List<String> failures = listFailures("upgrade", earlier, current);
            failures.addAll(listFailures("downgrade", current, earlier));
            if (release == Release.VERSION_0_1) {
                // This release reads only a single audience. A deployment refuses any other token policy at its level.
                assertThat(failures)
                        .hasSize(2)
                        .allSatisfy(failure ->
                                assertThat(failure).startsWith("downgrade").contains("[\"audience\"]"));
            } else {
                assertThat(failures).isEmpty();
            }
        }
    }

    private static List<String> listFailures(String direction, ReleaseRecords writer, ReleaseRecords reader) {
        List<String> failures = new ArrayList<>();
        List<String> comparedNames = new ArrayList<>();
        for (Class<?> writtenType : writer.listTypes()) {
            for (Class<?> readType : reader.findVersions(writtenType, writer)) {
                comparedNames.add(readType.getSimpleName());
                try {
                    reader.listMissingFields(writer.encodeSample(writtenType), readType)
                            .forEach(path -> failures.add("%s: %s is null%n".formatted(direction, path)));
                } catch (ReflectiveOperationException e) {
                    failures.add(
                            "%s: %s: %s%n".formatted(direction, writtenType.getName(), Throwables.getRootCause(e)));
                }
            }
        }
        assertThat(comparedNames).contains("CopySession", "StreamRecord", "NodeReport", "Manifest");
        return failures;
    }
}
