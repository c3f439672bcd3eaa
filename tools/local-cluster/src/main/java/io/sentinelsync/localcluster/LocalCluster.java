package io.sentinelsync.localcluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.admin.AdminClient;
import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.admin.LaunchError;
import io.sentinelsync.control.status.ClusterStatus;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.stream.StreamState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Service and simulator processes on this machine. Methods that take a node ID accept either kind. Thread-safe. */
public final class LocalCluster implements AutoCloseable {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(40);
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

    private final LocalClusterSettings settings;
    private final Path directory;
    private final boolean isDetached;
    private volatile JsonAdminClient admin;

    private LocalCluster(LocalClusterSettings settings, boolean isDetached) {
        this.settings = settings;
        this.isDetached = isDetached;
        this.admin = new JsonAdminClient(ClusterDescriptor.readFromDirectory(settings.directory));
        try {
            // Processes are recognized by their configuration path, so every spelling must give the same one.
            this.directory = settings.directory.toRealPath();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Starts a new cluster without rules, whose processes end with this JVM, and waits until all nodes have joined. */
    public static LocalCluster start(LocalClusterSettings settings) {
        ClusterFiles.createCluster(settings);
        return new LocalCluster(settings, false).startAllNodes();
    }

    /** Writes the files of a new cluster whose processes outlive this JVM. */
    public static LocalCluster create(LocalClusterSettings settings) {
        ClusterFiles.createCluster(settings);
        return new LocalCluster(settings, true);
    }

    /** Attaches to the cluster in {@code directory}, running or not. */
    public static LocalCluster open(Path directory) {
        return new LocalCluster(new LocalClusterSettings(directory), true);
    }

    /** Returns the current content of cluster.json. */
    public ClusterDescriptor getDescriptor() {
        return ClusterDescriptor.readFromDirectory(directory);
    }

    public JsonAdminClient getAdmin() {
        return admin;
    }

    public Path getConfigFile(NodeId nodeId) {
        return getProcess(nodeId).getConfigFile();
    }

    public Path getLogFile(NodeId nodeId) {
        return getProcess(nodeId).getLogFile();
    }

    public Path getDataDirectory(NodeId nodeId) {
        return getProcess(nodeId).getDataDirectory();
    }

    /** Returns the node's process if it is running or paused. */
    public Optional<ProcessHandle> findProcess(NodeId nodeId) {
        Map<NodeId, Long> pids = getDescriptor().listPids();
        checkArgument(pids.containsKey(nodeId), "node=%s is not one of %s.", nodeId, pids.keySet());
        return getProcess(nodeId).findProcess(pids.getOrDefault(nodeId, 0L));
    }

    /** Starts every node of a stopped cluster and waits until all have joined. After a failure, none is left running. */
    public LocalCluster startAllNodes() {
        Set<NodeId> nodeIds = getDescriptor().listPids().keySet();
        checkArgument(
                nodeIds.stream().allMatch(nodeId -> findProcess(nodeId).isEmpty()),
                "The cluster in %s is running. Remedy: stop it with `cluster down`.",
                directory);
        try {
            nodeIds.forEach(this::startNode);
            waitUntilJoined(nodeIds);
            if (!getDescriptor().sourceNodes().isEmpty()) {
                Descriptors.createSimulatorControl(getDescriptor()).waitUntilReady();
            }
            return this;
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Starts a stopped node on its data, without waiting for it. */
    public void startNode(NodeId nodeId) {
        ClusterFiles.updateDescriptor(directory, descriptor -> {
            findProcess(nodeId)
                    .ifPresent(process -> checkArgument(
                            getProcess(nodeId).waitForExit(process, Duration.ofSeconds(2)),
                            "node=%s is already running as pid=%s.",
                            nodeId,
                            process.pid()));
            return Descriptors.replacePid(descriptor, nodeId, getProcess(nodeId).startProcess(isDetached));
        });
    }

    /** Creates and starts one more service node, without waiting for it. */
    public NodeId addNode() {
        ClusterDescriptor descriptor =
                ClusterFiles.updateDescriptor(directory, current -> ClusterFiles.addServiceNode(settings, current));
        NodeId nodeId = descriptor.nodes().get(descriptor.nodes().size() - 1).id();
        admin = new JsonAdminClient(descriptor);
        startNode(nodeId);
        return nodeId;
    }

    /** Waits until the service nodes among {@code nodeIds} have joined. Fails with a node's log if one of {@code nodeIds} exits. */
    public void waitUntilJoined(Collection<NodeId> nodeIds) {
        if (!waitUntilJoined(nodeIds, START_TIMEOUT)) {
            throw new ServiceException(
                    LaunchError.STATUS_TIMEOUT,
                    "nodes=%s have not all joined after %d s. Their logs are in %s."
                            .formatted(nodeIds, START_TIMEOUT.toSeconds(), directory));
        }
    }

    /** Like {@link #waitUntilJoined(Collection)}, but returns false after {@code timeout}. */
    public boolean waitUntilJoined(Collection<NodeId> nodeIds, Duration timeout) {
        ClusterDescriptor descriptor = getDescriptor();
        long startNanos = System.nanoTime();
        for (ClusterDescriptor.ServiceNode node : descriptor.nodes()) {
            if (nodeIds.contains(node.id())) {
                var client = new AdminClient(List.of(URI.create(node.adminUrl())), descriptor.adminToken(), null);
                while (!client.isReachable()) {
                    nodeIds.forEach(this::checkRunning);
                    if (System.nanoTime() - startNanos > timeout.toNanos()) {
                        return false;
                    }
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
                }
            }
        }
        return true;
    }

    /** Deploys the rule set {@code default} and waits until it is served. */
    public LocalCluster deployAndWait(String rulesText) {
        return deployAndWait(rulesText, Map.of());
    }

    /** Like {@link #deployAndWait(String)}, with the {@code options} of {@link JsonAdminClient#deployRules}. */
    public LocalCluster deployAndWait(String rulesText, Map<String, ?> options) {
        int version = admin.deployRules("default", rulesText, options)
                .required("version")
                .asInt();
        // A change in place begins after the command returns, and the previous version keeps streaming until then.
        admin.waitForStatus(
                ClusterStatus.class,
                START_TIMEOUT,
                status -> isServing(status)
                        && status.streams().stream()
                                .filter(stream -> stream.ruleSet().equals("default")
                                        && stream.role().equals("active"))
                                .allMatch(stream -> stream.version() == version));
        return this;
    }

    /** Waits until every stream is streaming and every running node is ready. */
    public void waitUntilServing(Duration timeout) {
        admin.waitForStatus(ClusterStatus.class, timeout, this::isServing);
    }

    public boolean isServing(JsonNode status) {
        return isServing(Json.MAPPER.convertValue(status, ClusterStatus.class));
    }

    public boolean isServing(ClusterStatus status) {
        return status.streams().stream()
                        .allMatch(stream -> stream.status().state() == StreamState.STREAMING
                                && stream.status().checkpointId() > 0)
                && status.nodes().stream()
                        .allMatch(
                                node -> (node.report() != null && node.report().ready())
                                        || findProcess(node.id()).isEmpty());
    }

    /** Sends SIGKILL and waits for the exit. Does nothing to a stopped node. */
    public void killNode(NodeId nodeId) {
        findProcess(nodeId).ifPresent(process -> {
            process.destroyForcibly();
            getProcess(nodeId).waitForExit(process, STOP_TIMEOUT);
        });
    }

    /** Stops a node gracefully with SIGTERM and waits for the exit; kills it after a timeout. */
    public void stopNode(NodeId nodeId) {
        findProcess(nodeId).ifPresent(process -> {
            process.destroy();
            getProcess(nodeId).waitForExit(process, STOP_TIMEOUT);
        });
        killNode(nodeId);
    }

    public void pauseNode(NodeId nodeId) {
        sendSignal(nodeId, "STOP");
    }

    public void resumeNode(NodeId nodeId) {
        sendSignal(nodeId, "CONT");
    }

    /** Kills all nodes and keeps their files. With no node left to take over, a graceful stop would gain nothing. */
    @Override
    public void close() {
        Map<NodeId, ProcessHandle> running = new HashMap<>();
        getDescriptor()
                .listPids()
                .keySet()
                .forEach(nodeId -> findProcess(nodeId).ifPresent(process -> running.put(nodeId, process)));
        running.values().forEach(ProcessHandle::destroyForcibly);
        running.entrySet().parallelStream()
                .forEach(node -> getProcess(node.getKey()).waitForExit(node.getValue(), STOP_TIMEOUT));
    }

    private NodeProcess getProcess(NodeId nodeId) {
        return ClusterFiles.getProcess(directory, nodeId);
    }

    private void checkRunning(NodeId nodeId) {
        // The command line is briefly unreadable while a command prefix executes the JVM.
        if (ProcessHandle.of(getDescriptor().listPids().getOrDefault(nodeId, 0L))
                .isEmpty()) {
            throw new ServiceException(
                    LaunchError.NODE_EXITED,
                    "node=%s exited:%n%s".formatted(nodeId, getProcess(nodeId).readLogTail()));
        }
    }

    private void sendSignal(NodeId nodeId, String signal) {
        findProcess(nodeId).ifPresent(process -> {
            try {
                new ProcessBuilder("sh", "-c", "kill -%s %d".formatted(signal, process.pid()))
                        .start()
                        .onExit()
                        .join();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }
}
