package io.sentinelsync.integration;

import static io.sentinelsync.integration.CommandResult.runProcess;

import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.localcluster.LocalClusterSettings;
import io.sentinelsync.localcluster.LocalClusterSettings.ProcessOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Selects the release that each service node of a local cluster runs from its next start. */
public final class NodeReleases {
    /** The earlier releases. bin/test builds each commit in advance. */
    public enum Release {
        VERSION_0_1("f8019b9", 1),
        VERSION_0_2("36bac1b", 2),
        VERSION_0_3("c0bc2ce", 3),
        VERSION_0_4("7764389", 4),
        VERSION_0_5("06f8aff", 5),
        VERSION_0_6("b3d1cfa", 6);

        private final String commit;
        private final int featureLevel;

        Release(String commit, int featureLevel) {
            this.commit = commit;
            this.featureLevel = featureLevel;
        }

        public FeatureLevel getFeatureLevel() {
            return new FeatureLevel(featureLevel);
        }

        /** Returns the directory of the release's jars. */
        Path buildLibraries() throws IOException {
            var build = new ProcessBuilder(
                    PROJECT_ROOT.resolve("bin/build-revision").toString(), commit);
            return Path.of(runProcess(build).getOutput(0).strip());
        }
    }

    private static final Path PROJECT_ROOT = Path.of(System.getProperty("project.root"));

    private final Path directory;
    private final Path previousLibraries;

    public NodeReleases(Path directory, Release previous) throws IOException {
        this.directory = directory;
        previousLibraries = previous.buildLibraries();
    }

    /** Makes every service node start with the previous release. */
    public LocalClusterSettings applyTo(LocalClusterSettings settings) {
        return settings.setNodeOptions(index -> {
            selectPrevious(index);
            return new ProcessOptions(
                    List.of(),
                    List.of("-Xmx768m", "-XX:ActiveProcessorCount=2"),
                    Map.of("CLASSPATH", getLink(index) + "/*"));
        });
    }

    public void selectPrevious(int nodeIndex) {
        replaceLink(nodeIndex, previousLibraries);
    }

    public void selectRelease(int nodeIndex, Release release) throws IOException {
        replaceLink(nodeIndex, release.buildLibraries());
    }

    public void selectCurrent(int nodeIndex) {
        replaceLink(nodeIndex, PROJECT_ROOT.resolve("tools/commands/target/lib"));
    }

    /** A running node is not affected, because the JVM resolves the links of its class path when it starts. */
    private void replaceLink(int nodeIndex, Path libraries) {
        try {
            Files.deleteIfExists(getLink(nodeIndex));
            Files.createSymbolicLink(getLink(nodeIndex), libraries);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path getLink(int nodeIndex) {
        return directory.resolve("libraries-" + nodeIndex);
    }
}
