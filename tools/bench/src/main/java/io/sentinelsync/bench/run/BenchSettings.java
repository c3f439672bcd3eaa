package io.sentinelsync.bench.run;

import io.sentinelsync.admin.ClusterDescriptor;
import io.sentinelsync.bench.BenchError;
import io.sentinelsync.bench.BenchListener;
import io.sentinelsync.bench.workload.Action;
import io.sentinelsync.bench.workload.Workload;
import io.sentinelsync.bench.workload.WorkloadFile;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.localcluster.LocalClusterSettings;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes a run. By default it starts a local cluster with a simulated source. */
public final class BenchSettings {
    final WorkloadFile workloadFile;
    final Path directory;
    BenchListener listener = new BenchListener() {};
    Consumer<LocalClusterSettings> clusterEditor = settings -> {};
    List<String> nodeJvmOptions = List.of();
    boolean pinsCores = true;

    @Nullable
    ClusterDescriptor runningCluster;

    @Nullable
    String sourceUri;

    String database = "bench";
    List<URI> syncUrls = List.of();
    String signingKey = "";
    List<Long> servicePids = List.of();
    int machineIndex;
    int machineCount = 1;
    int processCount;

    @Nullable
    Instant startTime;

    @Nullable
    String runName;

    @Nullable
    Address commitLogRelay;

    List<Address> mongoCpuMeters = List.of();
    List<Address> loadBalancers = List.of();

    /** {@code directory} receives the logs and the data of the processes that the run starts. */
    public BenchSettings(WorkloadFile workloadFile, Path directory) {
        this.workloadFile = workloadFile;
        this.directory = directory.toAbsolutePath();
    }

    public BenchSettings setListener(BenchListener newListener) {
        listener = newListener;
        return this;
    }

    /** Edits the local cluster's settings after the workload has been applied to them. */
    public BenchSettings setClusterEditor(Consumer<LocalClusterSettings> editor) {
        clusterEditor = editor;
        return this;
    }

    public BenchSettings setNodeJvmOptions(List<String> options) {
        nodeJvmOptions = List.copyOf(options);
        return this;
    }

    /** Sets whether a scaled-down run pins its processes to disjoint cores. */
    public BenchSettings setPinsCores(boolean pins) {
        pinsCores = pins;
        return this;
    }

    /** Drives a cluster that is already running. */
    public BenchSettings setRunningCluster(ClusterDescriptor cluster) {
        runningCluster = cluster;
        return this;
    }

    /** Uses a MongoDB replica set instead of the simulator. */
    public BenchSettings setMongoSource(String uri, String databaseName) {
        sourceUri = uri;
        database = databaseName;
        return this;
    }

    /** Drives any server of the protocol, which must accept HS256 tokens with the Base64url secret {@code key}. */
    public BenchSettings setOtherServer(List<URI> urls, String key) {
        syncUrls = List.copyOf(urls);
        signingKey = key;
        return this;
    }

    /** Counts the CPU time and memory of these local processes as the service's. */
    public BenchSettings setServicePids(List<Long> pids) {
        servicePids = List.copyOf(pids);
        return this;
    }

    /** Drives one of {@code count} equal parts of the fleet. Machine 0 also runs the actions and watches the service. */
    public BenchSettings setMachine(int index, int count) {
        machineIndex = index;
        machineCount = count;
        return this;
    }

    /** Sets the generator processes per machine. With 0 there are as few as possible, and none for a small fleet. */
    public BenchSettings setProcessCount(int count) {
        processCount = count;
        return this;
    }

    /** Sets when the warm-up starts. By default it starts once the tablets are connected. */
    public BenchSettings setStartTime(Instant time) {
        startTime = time;
        return this;
    }

    /** Makes the machines that use {@code name} wait for the preparation, and start once all are connected. */
    public BenchSettings setRunName(@Nullable String name) {
        runName = name;
        return this;
    }

    /** Reads the commit order from the {@code bench commit-log} at {@code address}. */
    public BenchSettings setCommitLogRelay(@Nullable Address address) {
        commitLogRelay = address;
        return this;
    }

    /** Reads the source's CPU use from the {@code bench mongodb-cpu} of each member. */
    public BenchSettings setMongoCpuMeters(List<Address> addresses) {
        mongoCpuMeters = List.copyOf(addresses);
        return this;
    }

    /** Makes a workload with {@code load_balancer} use these running load balancers instead of starting its own. */
    public BenchSettings setLoadBalancers(List<Address> addresses) {
        loadBalancers = List.copyOf(addresses);
        return this;
    }

    boolean startsCluster() {
        return runningCluster == null && syncUrls.isEmpty();
    }

    void validateOptions(Workload workload) {
        checkOption(
                machineIndex >= 0 && machineIndex < machineCount,
                "--machine-index must be from 0 to --machine-count minus 1.");
        checkOption(processCount >= 0, "--processes must not be negative.");
        checkOption(
                runningCluster == null || (syncUrls.isEmpty() && sourceUri == null),
                "--cluster excludes --sync-url and --source-uri.");
        checkOption(loadBalancers.isEmpty() || runningCluster != null, "--load-balancer needs --cluster.");
        checkOption(runName == null || !startsCluster(), "--run-name needs --cluster or --sync-url.");
        if (machineCount > 1) {
            checkOption(
                    !startsCluster() && (startTime != null || runName != null),
                    "Several machines need --run-name or --start-at, and --cluster or --sync-url.");
            checkOption(workload.preload().isEmpty(), "A workload with preload runs from one machine only.");
        }
        if (workload.client().usesLoadBalancer()) {
            checkOption(syncUrls.isEmpty(), "--sync-url excludes a workload with load_balancer.");
            checkOption(
                    Stream.of(workload.preload(), workload.actions(), workload.randomFaults())
                            .flatMap(List::stream)
                            .noneMatch(action -> action.parameters() instanceof Action.Partition partition
                                    && partition.peers().contains(Action.Peer.TABLETS)),
                    "A workload with load_balancer cannot partition a node from the tablets.");
        }
        if (!syncUrls.isEmpty()) {
            checkOption(sourceUri != null && !signingKey.isEmpty(), "--sync-url needs --source-uri and --signing-key.");
            checkOption(workload.streams().size() == 1, "--sync-url needs a workload with exactly one stream.");
        }
        checkOption(
                !startsCluster() || !ClusterDescriptor.existsIn(directory),
                "%s already holds a cluster. Remedy: use a new directory, or --cluster if it is running."
                        .formatted(directory));
        servicePids.forEach(pid -> checkOption(ProcessHandle.of(pid).isPresent(), "No process has --pid " + pid + "."));
    }

    static void checkOption(boolean isValid, String message) {
        if (!isValid) {
            throw new ServiceException(BenchError.INVALID_BENCH_OPTIONS, message);
        }
    }
}
