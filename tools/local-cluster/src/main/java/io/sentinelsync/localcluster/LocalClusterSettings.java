package io.sentinelsync.localcluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sentinelsync.simulator.BaseData;
import io.sentinelsync.simulator.SourceBehavior;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Describes a local cluster to create. Service nodes are named node-1, node-2, ... and simulator nodes source-1, ....
 * Callbacks receive the zero-based node index.
 */
public final class LocalClusterSettings {
    /**
     * How to start one JVM.
     *
     * @param commandPrefix a command that executes the JVM in its own process, such as taskset
     */
    public record ProcessOptions(List<String> commandPrefix, List<String> jvmOptions, Map<String, String> environment) {
        public static ProcessOptions ofJvmOptions(String... jvmOptions) {
            return new ProcessOptions(List.of(), List.of(jvmOptions), Map.of());
        }
    }

    /** Local nodes share one machine, so each sizes its heap and thread pools for a part of it. */
    private static final ProcessOptions DEFAULT_OPTIONS = ProcessOptions.ofJvmOptions(
            "-Xmx1g",
            "-XX:ActiveProcessorCount=" + Math.min(4, Runtime.getRuntime().availableProcessors()));

    final Path directory;
    final List<BiConsumer<Integer, ObjectNode>> configEditors = new ArrayList<>();
    int nodeCount = 3;
    int basePort;
    boolean usesClusterTls;

    @Nullable
    String sourceUri;

    String database = "app";
    int sourceNodeCount = 3;
    int sourceVoterCount = 3;
    SourceBehavior sourceBehavior = SourceBehavior.createDefault();
    BaseData baseData = BaseData.EMPTY;
    List<String> recordedFields = List.of();
    Function<Integer, ProcessOptions> nodeOptions = index -> DEFAULT_OPTIONS;
    Function<Integer, ProcessOptions> sourceOptions = index -> DEFAULT_OPTIONS;

    public LocalClusterSettings(Path directory) {
        this.directory = directory.toAbsolutePath().normalize();
    }

    public LocalClusterSettings setNodeCount(int count) {
        nodeCount = count;
        return this;
    }

    /** Assigns three consecutive ports to each node from {@code port}, service nodes first. By default, ports are random. */
    public LocalClusterSettings setBasePort(int port) {
        basePort = port;
        return this;
    }

    /** Sets whether the service nodes use mutual TLS between each other. */
    public LocalClusterSettings setUsesClusterTls(boolean usesTls) {
        usesClusterTls = usesTls;
        return this;
    }

    public LocalClusterSettings setDatabase(String name) {
        database = name;
        return this;
    }

    /** Uses a running source instead of the simulator. */
    public LocalClusterSettings setSourceUri(String uri) {
        sourceUri = uri;
        sourceNodeCount = 0;
        return this;
    }

    public LocalClusterSettings setSourceNodes(int count, int voterCount) {
        sourceNodeCount = count;
        sourceVoterCount = voterCount;
        return this;
    }

    public LocalClusterSettings setSourceBehavior(SourceBehavior behavior) {
        sourceBehavior = behavior;
        return this;
    }

    public LocalClusterSettings setBaseData(BaseData data) {
        baseData = data;
        return this;
    }

    public LocalClusterSettings setRecordedFields(List<String> fields) {
        recordedFields = List.copyOf(fields);
        return this;
    }

    public LocalClusterSettings setNodeOptions(Function<Integer, ProcessOptions> options) {
        nodeOptions = options;
        return this;
    }

    public LocalClusterSettings setSourceOptions(Function<Integer, ProcessOptions> options) {
        sourceOptions = options;
        return this;
    }

    /** Edits each service node's configuration before it is written, for example its roles, addresses or source URI. */
    public LocalClusterSettings addConfigEditor(BiConsumer<Integer, ObjectNode> editor) {
        configEditors.add(editor);
        return this;
    }
}
