package io.sentinelsync.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.integration.NodeReleases.Release;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Passes every JSON record from each earlier release to this one, and back to the release that can run beside it. */
class JsonCompatibilityIT {
    private static final Path CURRENT_LIBRARIES =
            Path.of(System.getProperty("project.root"), "tools/commands/target/lib");

    @ParameterizedTest
    @EnumSource
    void decodesEveryRecordWithAllRequiredFields(Release release) throws Exception {
        try (var current = new ReleaseRecords(CURRENT_LIBRARIES);
                var earlier = new ReleaseRecords(release.buildLibraries())) {
            List<String> failures = listFailures("upgrade", earlier, current);
            if (release.getFeatureLevel().isAtLeast(FeatureLevel.MINIMUM)) {
                failures.addAll(listFailures("downgrade", current, earlier));
            }
            assertThat(failures).isEmpty();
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
