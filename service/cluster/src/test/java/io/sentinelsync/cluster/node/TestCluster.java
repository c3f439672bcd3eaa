package io.sentinelsync.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.sentinelsync.cluster.ClusterSettings;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.core.FreePorts;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.raft.Member;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Real cluster nodes in this JVM, on loopback sockets and files. Nodes are numbered from 0 and named n0, n1 and so on.
 * Closing it stops them and fails if any reported a fatal error.
 */
public final class TestCluster implements AutoCloseable {
    public static final Duration TIMEOUT = Duration.ofSeconds(90);

    private final Path directory;
    private final Duration replacementTimeout;
    private final List<Member> members = new CopyOnWriteArrayList<>();
    private final List<ClusterSettings> settings = new CopyOnWriteArrayList<>();
    private final Map<Integer, ClusterNode> nodes = new ConcurrentSkipListMap<>();
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

    private TestCluster(Path directory, Duration replacementTimeout) {
        this.directory = directory;
        this.replacementTimeout = replacementTimeout;
    }

    /** Founds a cluster of {@code nodeCount} nodes with all roles, and returns when all have joined. */
    public static TestCluster start(Path directory, int nodeCount) {
        return start(directory, nodeCount, ClusterSettings.DEFAULT_REPLACEMENT_TIMEOUT);
    }

    public static TestCluster start(Path directory, int nodeCount, Duration replacementTimeout) {

        var cluster = new TestCluster(directory, replacementTimeout);
        List<Member> founders = IntStream.range(0, nodeCount)
                .mapToObj(TestCluster::createMember)
                .toList();
        founders.forEach(founder ->
                cluster.defineNode(founder, ClusterSettings.DEFAULT_ZONE, EnumSet.allOf(Role.class), founders));
        cluster.startNodes(IntStream.range(0, nodeCount).toArray());
        return cluster;
    }

    /** Starts a further node and returns its index. */
    public int addNode(String zone, Set<Role> roles) {
        int index = members.size();
        defineNode(createMember(index), zone, roles, settings.get(0).founders());
        startNodes(index);
        return index;
    }

    public int addNode() {
        return addNode(ClusterSettings.DEFAULT_ZONE, EnumSet.allOf(Role.class));
    }

    /** Starts stopped nodes concurrently on their directories. Each gets a new {@link ClusterNode}. */
    public void startNodes(int... indexes) {
        ExecutorService executor = Executors.newCachedThreadPool();
        try {
            CompletableFuture.allOf(Arrays.stream(indexes)
                            .mapToObj(index -> CompletableFuture.runAsync(() -> startNode(index), executor))
                            .toArray(CompletableFuture<?>[]::new))
                    .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                    .join();
        } finally {
            executor.shutdownNow();
        }
    }

    /** Stops nodes without a hand-over, as a crash would. */
    public void stopNodes(int... indexes) {
        List<ClusterNode> stopped =
                Arrays.stream(indexes).mapToObj(nodes::remove).toList();
        stopped.forEach(node -> node.getClient().rpc().close());
        stopped.forEach(ClusterNode::close);
    }

    /** Gives every node, which must be stopped, a new address, and makes all of them founders at those addresses. */
    public void changeAddresses() {
        members.replaceAll(member -> new Member(member.id(), FreePorts.allocateAddress()));
        IntStream.range(0, members.size())
                .forEach(index -> updateSettings(index, settings.get(index).roles(), List.copyOf(members)));
    }

    /** Sets the roles with which a stopped node starts. */
    public void setRoles(int index, Set<Role> roles) {
        updateSettings(index, roles, settings.get(index).founders());
    }

    private void updateSettings(int index, Set<Role> roles, List<Member> founders) {
        ClusterSettings previous = settings.get(index);
        settings.set(
                index,
                new ClusterSettings(
                        previous.nodeId(),
                        previous.dataDirectory(),
                        previous.zone(),
                        roles,
                        founders,
                        replacementTimeout,
                        previous.settleTime()));
    }

    /** Deletes the data directory of a stopped node. */
    public void wipeDisk(int index) throws IOException {
        MoreFiles.deleteRecursively(getDataDirectory(index), RecursiveDeleteOption.ALLOW_INSECURE);
    }

    public ClusterNode getNode(int index) {
        return nodes.get(index);
    }

    /** Returns the running nodes. */
    public List<ClusterNode> listNodes() {
        return List.copyOf(nodes.values());
    }

    public Path getDataDirectory(int index) {
        return settings.get(index).dataDirectory();
    }

    /** Returns the index of the coordinator, once there is one. */
    public int awaitCoordinator() {
        return await().atMost(TIMEOUT)
                .until(
                        () -> nodes.entrySet().stream()
                                .filter(node ->
                                        node.getValue().getClient().metadata().isCoordinator())
                                .findAny(),
                        Optional::isPresent)
                .orElseThrow()
                .getKey();
    }

    /** Returns the reported fatal errors; a test removes those that it expects. */
    public List<Throwable> getFatalErrors() {
        return fatalErrors;
    }

    @Override
    public void close() {
        stopNodes(nodes.keySet().stream().mapToInt(Integer::intValue).toArray());
        assertThat(fatalErrors).isEmpty();
    }

    private static Member createMember(int index) {
        return new Member(new NodeId("n" + index), FreePorts.allocateAddress());
    }

    private void defineNode(Member member, String zone, Set<Role> roles, List<Member> founders) {
        members.add(member);
        settings.add(new ClusterSettings(
                member.id(),
                directory.resolve(member.id().value()),
                zone,
                roles,
                founders,
                replacementTimeout,
                Duration.ofSeconds(1)));
    }

    private void startNode(int index) {
        Rpc rpc = Rpc.start(RpcSettings.forLoopback(members.get(index).address().port()));
        try {
            nodes.put(index, ClusterNode.start(settings.get(index), rpc, new SimpleMeterRegistry(), fatalErrors::add));
        } catch (RuntimeException e) {
            rpc.close();
            throw e;
        }
    }
}
