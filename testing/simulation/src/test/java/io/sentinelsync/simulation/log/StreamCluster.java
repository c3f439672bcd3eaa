package io.sentinelsync.simulation.log;

import static io.sentinelsync.simulation.log.FrameProxy.Conditions.NO_LINK;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.cluster.ClusterSettings;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.Directories;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.raft.Member;
import io.sentinelsync.rpc.RpcSettings;
import io.sentinelsync.simulation.log.CommitHistory.Violation;
import io.sentinelsync.simulation.log.FrameProxy.Conditions;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.StreamHead;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/** Three {@link StreamNode}s in this JVM, connected through a {@link FrameProxy}, and the faults that a test injects. */
final class StreamCluster implements AutoCloseable {
    static final int NODE_COUNT = 3;
    static final Duration TIMEOUT = Duration.ofSeconds(90);

    enum Fault {
        LOSS,
        DELAY,
        ISOLATED_LEADER,
        ISOLATED_FOLLOWER,
        LEADER_CANNOT_RECEIVE,
        LEADER_CANNOT_SEND,
        ONE_LINK_CUT,
        /** The leader's frames wait, and its event loops stop. Its other threads continue. */
        PAUSED_LEADER,
        /** The leader's process is killed and restarts, and the previous fault of the network continues. */
        KILLED_LEADER,
        KILLED_MAJORITY,
        /** One node loses any suffix of its logs, and restarts on a lossy network. */
        TORN_DISK,
        EMPTY_DISK,
        /** All nodes lose the entries that were not committed. */
        POWER_LOSS
    }

    final CommitHistory history = new CommitHistory();
    private final Random random;
    private final PlantedDefect defect;
    private final FrameProxy network;
    private final List<RpcSettings> rpcSettings = new ArrayList<>();
    private final List<ClusterSettings> settings = new ArrayList<>();

    /** A node that is starting waits for a metadata quorum, while later faults continue. */
    private final Map<Integer, CompletableFuture<StreamNode>> nodes = new TreeMap<>();

    StreamCluster(Path directory, long seed, PlantedDefect defect) throws IOException {
        this.defect = defect;
        random = new Random(seed);
        network = new FrameProxy(seed);
        List<Member> founders = new ArrayList<>();
        for (int index = 0; index < NODE_COUNT; index++) {
            rpcSettings.add(network.addNode());
            founders.add(
                    new Member(new NodeId("n" + index), rpcSettings.get(index).advertise()));
        }
        for (Member founder : founders) {
            settings.add(new ClusterSettings(
                    founder.id(),
                    directory.resolve(founder.id().value()),
                    ClusterSettings.DEFAULT_ZONE,
                    EnumSet.allOf(Role.class),
                    founders,
                    ClusterSettings.DEFAULT_REPLACEMENT_TIMEOUT,
                    Duration.ofSeconds(1)));
        }
        IntStream.range(0, NODE_COUNT).forEach(this::startNode);
    }

    /** Injects {@code fault} and returns after a random time. The network keeps its conditions until the next call. */
    void injectFault(Fault fault) throws IOException {
        int randomIndex = random.nextInt(NODE_COUNT);
        int leader = IntStream.range(0, NODE_COUNT)
                .filter(index -> findNode(index).filter(StreamNode::isLeader).isPresent())
                .findFirst()
                .orElse(randomIndex);
        int follower = (leader + 1 + random.nextInt(NODE_COUNT - 1)) % NODE_COUNT;
        var duration = Duration.ofMillis(300 + random.nextInt(2500));
        var lossy = new Conditions(0.1 * random.nextDouble(), 10, NO_LINK, NO_LINK);
        switch (fault) {
            case LOSS -> network.setConditions(lossy);
            case DELAY -> network.setConditions(new Conditions(0.005, 20 + random.nextInt(400), NO_LINK, NO_LINK));
            case ISOLATED_LEADER -> cutLinks((from, to) -> from == leader || to == leader);
            case ISOLATED_FOLLOWER -> cutLinks((from, to) -> from == follower || to == follower);
            case LEADER_CANNOT_RECEIVE -> cutLinks((from, to) -> to == leader);
            case LEADER_CANNOT_SEND -> cutLinks((from, to) -> from == leader);
            case ONE_LINK_CUT -> cutLinks((from, to) -> from == leader && to == follower);
            case PAUSED_LEADER -> {
                network.setConditions(new Conditions(0, 0, NO_LINK, (from, to) -> from == leader || to == leader));
                findNode(leader)
                        .ifPresent(node -> Iterables.concat(
                                        node.getRpc().getEventLoops(),
                                        List.of(node.getRpc().getLivenessLoop()))
                                .forEach(loop -> loop.execute(() -> Uninterruptibles.sleepUninterruptibly(duration))));
            }
            case KILLED_LEADER -> killNodes(List.of(leader));
            case KILLED_MAJORITY -> killNodes(List.of(randomIndex, (randomIndex + 1) % NODE_COUNT));
            case TORN_DISK, EMPTY_DISK -> {
                damageDisk(randomIndex, fault == Fault.EMPTY_DISK);
                network.setConditions(lossy);
                startNode(randomIndex);
            }
            case POWER_LOSS -> cutPower();
        }
        Uninterruptibles.sleepUninterruptibly(duration);
        if (fault == Fault.TORN_DISK) {
            // If a partition came first, an old disk could form a majority that lacks entries, which the log permits.
            awaitRecovery();
        }
    }

    /** Ends the faults, and waits until a new entry has been committed and has reached every member and subscriber. */
    void awaitRecovery() {
        network.setConditions(Conditions.HEALTHY);
        long minIndex = history.getLastCommit().index() + 1;
        for (int index = 0; index < NODE_COUNT; index++) {
            StreamNode node = awaitNode(index);
            await("n%d reaches index=%d".formatted(index, minIndex))
                    .atMost(TIMEOUT)
                    .pollDelay(Duration.ZERO)
                    .until(() -> node.hasReached(minIndex)
                            || !history.getViolations().isEmpty());
        }
    }

    /** Compares every operation of every node's replica with the committed entries. Call it after {@link #awaitRecovery}. */
    void checkReplicas() {
        for (int index = 0; index < NODE_COUNT && history.getViolations().isEmpty(); index++) {
            StreamNode node = awaitNode(index);
            StreamHead head = node.getAppliedHead();
            for (String bucket : CommitHistory.BUCKETS) {
                List<Operation> stored = await("the replica on n%d reaches %s".formatted(index, head))
                        .atMost(TIMEOUT)
                        .pollDelay(Duration.ZERO)
                        .ignoreExceptions()
                        .until(() -> node.readBucket(bucket, head), operations -> true);
                if (!stored.equals(history.listOperations(bucket, head))) {
                    history.recordViolation(
                            Violation.WRONG_REPLICA,
                            "bucket=%s on n%d differs from the log at %s".formatted(bucket, index, head));
                }
            }
        }
    }

    @Override
    public void close() throws IOException {
        network.setConditions(Conditions.HEALTHY);
        try (network;
                Closer closer = Closer.create()) {
            CompletableFuture.allOf(nodes.values().toArray(CompletableFuture<?>[]::new))
                    .handle((unused, failure) -> true)
                    .completeOnTimeout(false, TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                    .join();
            nodes.keySet().forEach(index -> findNode(index).ifPresent(node -> closer.register(node::close)));
        }
    }

    /** The log promises to survive one bad disk at a time, so the previous one must have caught up. */
    private void damageDisk(int index, boolean losesAllFiles) throws IOException {
        awaitRecovery();
        cutLinks((from, to) -> from == index || to == index);
        CrashImage image = awaitNode(index).crashNode();
        image.tearLogsAnywhere(random);
        image.tearStores(random);
        image.replaceSource();
        if (losesAllFiles) {
            Directories.deleteIfExists(settings.get(index).dataDirectory());
        }
    }

    /** Leaves out a node that is still starting. */
    private void killNodes(List<Integer> candidates) throws IOException {
        List<Integer> indexes =
                candidates.stream().filter(index -> findNode(index).isPresent()).toList();
        Conditions previous = network.getConditions();
        cutLinks(previous.isCut().or((from, to) -> indexes.contains(from) || indexes.contains(to)));
        for (int index : indexes) {
            CrashImage image = awaitNode(index).crashNode();
            image.tearStores(random);
            image.replaceSource();
        }
        network.setConditions(previous);
        indexes.forEach(this::startNode);
    }

    private void cutPower() throws IOException {
        if (nodes.values().stream().anyMatch(node -> !node.isDone())) {
            awaitRecovery();
        }
        cutLinks((from, to) -> true);
        List<CrashImage> images = new ArrayList<>();
        for (int index = 0; index < NODE_COUNT; index++) {
            images.add(awaitNode(index).crashNode());
        }
        for (CrashImage image : images) {
            if (defect == PlantedDefect.COMMITS_BEFORE_SYNC) {
                image.cutLogInside(history.encodeRecentCommit(Math.min(10, history.countCommits() - 1)));
            } else {
                image.tearLogAfter(history.encodeRecentCommit(0), random);
            }
            image.tearStores(random);
            image.replaceSource();
        }
        network.setConditions(Conditions.HEALTHY);
        IntStream.range(0, NODE_COUNT).forEach(this::startNode);
    }

    private void cutLinks(BiPredicate<Integer, Integer> isCut) {
        network.setConditions(new Conditions(0, 0, isCut, NO_LINK));
    }

    private void startNode(int index) {
        long seed = random.nextLong();
        var started = new CompletableFuture<StreamNode>();
        nodes.put(index, started);
        DaemonThreads.createFactory("start-n" + index)
                .newThread(() -> {
                    try {
                        started.complete(
                                new StreamNode(settings.get(index), rpcSettings.get(index), history, defect, seed));
                    } catch (IOException | RuntimeException e) {
                        started.completeExceptionally(e);
                    }
                })
                .start();
    }

    private Optional<StreamNode> findNode(int index) {
        return Optional.ofNullable(
                nodes.get(index).exceptionally(failure -> null).getNow(null));
    }

    private StreamNode awaitNode(int index) {
        return nodes.get(index)
                .copy()
                .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .join();
    }
}
