package io.sentinelsync.integration;

import static io.sentinelsync.integration.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import java.io.File;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the launcher without jars: the JVM prints its options and then finds no main class. */
class LauncherTest {
    private static final String FOUR_GIBIBYTES = "-XX:InitialHeapSize=" + (4L << 30);

    @TempDir
    Path directory;

    @Test
    void nodeCommitsItsHeapUpToFourGibibytes() throws IOException {
        assertThat(listOptions("-Xmx10g", "node", "--config", "node.yaml"))
                .contains(FOUR_GIBIBYTES, "-XX:GCTimeRatio=1");
        assertThat(listOptions("-Xmx3g", "node", "--config=node.yaml")).contains("-XX:InitialHeapSize=" + (3L << 30));
    }

    @Test
    void explicitInitialHeapAndOtherCommandsKeepTheDefaults() throws IOException {
        assertThat(listOptions("-Xmx10g -Xms32m", "node", "--config", "node.yaml"))
                .contains("-XX:InitialHeapSize=" + (32 << 20))
                .doesNotContain("-XX:MinHeapFreeRatio=0");
        assertThat(listOptions("-Xmx10g", "node", "add", "--config", "node.yaml"))
                .doesNotContain(FOUR_GIBIBYTES);
    }

    @Test
    void nodeDefersRefinementWhereJvmHasTheOption() throws IOException {
        assertThat(listOptions("-Xms32m", "node", "--config", "node.yaml")
                        .contains("-XX:G1ConcRefinementGreenZone=1024"))
                .isEqualTo(Runtime.version().feature() < 20);
    }

    @Test
    void newerJavaDoesNotLoadZstdClassesThatFindFunctionsOfRocksDb() throws IOException, URISyntaxException {
        String binding = "com/github/luben/zstd/ZstdBinding.class";
        String version = Files.readAllLines(Path.of("..", "..", "bin", "jvm.options")).stream()
                .filter(option -> option.startsWith("-Djdk.util.jar.version="))
                .map(option -> option.substring(option.indexOf('=') + 1))
                .findFirst()
                .orElse("25");

        assertThat(hasZstdEntry(binding, "25")).isTrue();
        assertThat(hasZstdEntry(binding, version)).isFalse();
    }

    @Test
    void doctorDoesNotCommitHeapOfNode() throws IOException {
        assertThat(listOptions("-Xms256m -Xmx256m", "doctor", "--config", "node.yaml"))
                .doesNotContain("-XX:InitialHeapSize=" + (256 << 20))
                .contains("-XX:MaxHeapSize=" + (256 << 20));
    }

    @Test
    void joiningNodeKeepsItsInitialHeap() throws IOException {
        assertThat(listOptions("-Xms256m -Xmx256m", "node", "add", "--config", "node.yaml"))
                .contains("-XX:InitialHeapSize=" + (256 << 20));
    }

    private static boolean hasZstdEntry(String name, String javaVersion) throws IOException, URISyntaxException {
        var file = new File(
                Zstd.class.getProtectionDomain().getCodeSource().getLocation().toURI());
        try (var jar = new JarFile(file, false, JarFile.OPEN_READ, Runtime.Version.parse(javaVersion))) {
            return jar.getEntry(name) != null;
        }
    }

    private List<String> listOptions(String javaOptions, String... arguments) throws IOException {
        Path bin = Files.createDirectories(directory.resolve("bin"));
        for (String name : List.of("sentinel-sync", "jvm.options")) {
            Files.write(bin.resolve(name), Files.readAllBytes(Path.of("..", "..", "bin", name)));
        }
        var launcher = new ProcessBuilder(
                Lists.asList("bash", bin.resolve("sentinel-sync").toString(), arguments));
        launcher.environment().put("JAVA_OPTS", javaOptions + " -XX:-AlwaysPreTouch -XX:+PrintCommandLineFlags");
        return Splitter.onPattern("\\s")
                .splitToList(runProcess(launcher.redirectErrorStream(true)).getOutput(1));
    }
}
