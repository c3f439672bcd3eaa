package io.sentinelsync.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Directories;
import io.sentinelsync.core.FreePorts;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The members of one Raft group in this JVM, with real sockets and files. */
final class TestGroup implements AutoCloseable {

    static final Duration TIMEOUT = Duration.ofSeconds(60);

    record Node(Rpc rpc, RaftHost host, ReplicatedLog log, ListStateMachine state) {}

    final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    final List<Long> acknowledgedHashes = new ArrayList<>();

    /** Whether nodes start like the members of a stream that has had a leader: rebuildable, and not as founders. */
    boolean isEstablishedStream;

    /** The indexes of the nodes that are slower than their peers. */
    final Set<Integer> slowIndexes = ConcurrentHashMap.newKeySet();

    /** Whether the first node reports that its calls do not reach the second. */
    volatile BiPredicate<NodeId, NodeId> isSuspected = (from, to) -> false;

    private final long groupId = ThreadLocalRandom.current().nextLong(1L << 48);
    private final Path directory;
    private final int founderCount;
    private final FaultyNetwork network;
    private final BiConsumer<Long, Bytes> commitListener;
    private final List<Member> members = IntStream.range(0, 5)
            .mapToObj(index -> new Member(new NodeId("n" + index), FreePorts.allocateAddress()))
            .toList();
    private final Map<Integer, Node> nodes = new ConcurrentHashMap<>();
    private int entrySeed;

    TestGroup(Path directory, int founderCount) throws IOException {
        this(directory, founderCount, new FaultyNetwork(0), (index, entry) -> {});
    }

    /** {@code commitListener} receives each entry that any member announces or applies, with its index. */
    TestGroup(Path directory, int founderCount, FaultyNetwork network, BiConsumer<Long, Bytes> commitListener)
            throws IOException {
        this.network = network;
        this.commitListener = commitListener;
        this.directory = directory;
        this.founderCount = founderCount;
        startNodes(IntStream.range(0, founderCount).toArray());
    }

    static Bytes createEntry(long seed, int length) {
        byte[] data = new byte[length];
        new SplittableRandom(seed).nextBytes(data);
        return Bytes.wrap(data);
    }

    void startNodes(int... indexes) throws IOException {
        for (int index : indexes) {
            Member member = members.get(index);
            Rpc rpc = Rpc.start(RpcSettings.forLoopback(member.address().port()));
            var stateProvider = new ClusterStateProvider() {
                @Override
                public boolean isSlow(NodeId nodeId) {
                    return slowIndexes.stream()
                            .anyMatch(slow -> members.get(slow).id().equals(nodeId));
                }

                @Override
                public boolean isReachable(NodeId nodeId) {
                    return nodeId.equals(member.id()) || !isSuspected.test(member.id(), nodeId);
                }
            };
            RaftHost host = RaftHost.start(
                    member.id(), getDirectory(index).resolve("raft"), rpc, stateProvider, fatalErrors::add);
            var state = new ListStateMachine(getDirectory(index).resolve("state"));
            state.commitListener = commitListener;
            state.isRebuildable = isEstablishedStream;
            ((RatisHost) host).registerHandlers(network.createRegistry(member.id(), rpc));
            try {
                ReplicatedLog log = host.openLog(
                        groupId, members.subList(0, founderCount), index < founderCount && !isEstablishedStream, state);
                nodes.put(index, new Node(rpc, host, log, state));
            } catch (RuntimeException e) {
                rpc.close();
                host.close();
                throw e;
            }
        }
    }

    void stopNodes(int... indexes) {
        for (int index : indexes) {
            Node node = nodes.remove(index);
            node.rpc().close();
            node.host().close();
        }
    }

    Node getNode(int index) {
        return nodes.get(index);
    }

    List<Member> getMembers(int... indexes) {
        return Arrays.stream(indexes).mapToObj(members::get).toList();
    }

    Path getDirectory(int index) {
        return directory.resolve("n" + index);
    }

    NavigableMap<Long, Path> listSegments(int index) throws IOException {
        return new LogDirectory(getDirectory(index).resolve("raft"), groupId).listSegments();
    }

    void wipeDisk(int index) throws IOException {
        Directories.deleteIfExists(getDirectory(index));
    }

    void backUpDisk(int index) throws IOException {
        for (Path path : MoreFiles.fileTraverser().breadthFirst(getDirectory(index))) {
            Files.copy(
                    path,
                    directory.resolve("backup").resolve(getDirectory(index).relativize(path)));
        }
    }

    void restoreDisk(int index) throws IOException {
        wipeDisk(index);
        Files.move(directory.resolve("backup"), getDirectory(index));
    }

    Optional<Integer> findLeader() {
        return nodes.entrySet().stream()
                .filter(node -> node.getValue().log().isLeader())
                .map(Map.Entry::getKey)
                .findFirst();
    }

    int awaitLeader() {
        return await().atMost(TIMEOUT)
                .pollDelay(Duration.ZERO)
                .until(this::findLeader, Optional::isPresent)
                .orElseThrow();
    }

    /** Calls the current leader, and its successor if an election intervenes. */
    <T> T callLeader(Function<ReplicatedLog, CompletableFuture<T>> operation) {
        return await().atMost(TIMEOUT)
                .pollDelay(Duration.ZERO)
                .ignoreException(CompletionException.class)
                .until(
                        () -> Optional.ofNullable(
                                operation.apply(getNode(awaitLeader()).log()).join()),
                        result -> true)
                .orElse(null);
    }

    /** Commits {@code count} entries and returns the index of the last. */
    long commitEntries(int count, int length) {
        long lastIndex = 0;
        for (int remaining = count; remaining > 0; remaining--) {
            lastIndex = Long.parseLong(callLeader(log -> log.append(createEntry(++entrySeed, length)))
                    .toUtf8());
            acknowledgedHashes.add(createEntry(entrySeed, length).computeHash());
        }
        return lastIndex;
    }

    /** Waits until all running members have the same state, with every acknowledged entry once and in order. */
    void awaitConvergence() {
        commitEntries(1, 16);
        await().atMost(TIMEOUT).untilAsserted(() -> {
            List<Long> expected = nodes.values().iterator().next().state().getHashes();
            assertThat(expected).containsSubsequence(acknowledgedHashes).doesNotHaveDuplicates();
            nodes.values().forEach(node -> assertThat(node.state().getHashes()).isEqualTo(expected));
        });
    }

    /** Asserts for longer than the restart rule's grace period and an election. */
    void assertNoLeader() {
        await().during(Duration.ofMillis(3500))
                .atMost(TIMEOUT)
                .failFast(() -> findLeader().isPresent())
                .until(() -> findLeader().isEmpty());
    }

    @Override
    public void close() {
        nodes.keySet().forEach(this::stopNodes);
        assertThat(fatalErrors).isEmpty();
    }
}
