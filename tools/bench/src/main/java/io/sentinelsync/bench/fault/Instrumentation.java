package io.sentinelsync.bench.fault;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sentinelsync.bench.workload.Action;
import io.sentinelsync.bench.workload.ActionKind;
import io.sentinelsync.bench.workload.Workload;
import io.sentinelsync.core.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a local cluster must be started with for its workload's faults. Both parts cost time, so a workload without
 * such faults gets neither.
 */
public final class Instrumentation implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Instrumentation.class);

    private final Path directory;
    private final boolean tracksWrites;
    private final boolean hasPartitions;
    private final Workload.Source source;
    private final Optional<Path> shimLibrary;
    private final Optional<PartitionProxy> proxy;
    private final Map<NodeId, FaultShim> shims = new ConcurrentHashMap<>();

    public Instrumentation(Workload workload, Path directory) {
        List<ActionKind> kinds = Stream.of(workload.preload(), workload.actions(), workload.randomFaults())
                .flatMap(List::stream)
                .map(Action::kind)
                .toList();
        this.directory = directory;
        this.tracksWrites = kinds.contains(ActionKind.POWER_LOSS);
        boolean needsShim =
                tracksWrites || kinds.contains(ActionKind.SLOW_DISK) || kinds.contains(ActionKind.CLOCK_OFFSET);
        this.shimLibrary = needsShim ? tryCompileShim(directory) : Optional.empty();
        this.hasPartitions = kinds.contains(ActionKind.PARTITION);
        this.source = workload.source();
        this.proxy = hasPartitions || source.connectionMbPerSecond() > 0 || source.nodeMbPerSecond() > 0
                ? Optional.of(new PartitionProxy())
                : Optional.empty();
    }

    private static Optional<Path> tryCompileShim(Path directory) {
        try {
            return Optional.of(FaultShim.compileLibrary(directory));
        } catch (IOException e) {
            LOG.warn("power_loss, slow_disk and clock_offset will be reported as not run: {}", e.getMessage());
            return Optional.empty();
        }
    }

    /** Returns the environment variables with which {@code node} must start. */
    public Map<String, String> createEnvironment(NodeId node) {
        if (shimLibrary.isEmpty()) {
            return Map.of();
        }
        try {
            var shim = new FaultShim(shimLibrary.get(), directory.resolve(node + ".faults"), tracksWrites);
            shims.put(node, shim);
            return shim.getEnvironment();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void editNodeConfig(int index, ObjectNode config) {
        if (hasPartitions) {
            getProxy().interposeNode(index, config);
        }
        proxy.ifPresent(partitionProxy ->
                partitionProxy.interposeSource(config, source.connectionMbPerSecond(), source.nodeMbPerSecond()));
    }

    Optional<FaultShim> findShim(NodeId node) {
        return Optional.ofNullable(shims.get(node));
    }

    PartitionProxy getProxy() {
        return proxy.orElseThrow();
    }

    @Override
    public void close() {
        proxy.ifPresent(PartitionProxy::close);
    }
}
