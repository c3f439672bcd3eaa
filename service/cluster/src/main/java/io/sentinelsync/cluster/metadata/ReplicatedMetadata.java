package io.sentinelsync.cluster.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.Backoff;
import io.sentinelsync.core.CoalescedRead;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.raft.Member;
import io.sentinelsync.raft.RaftHost;
import io.sentinelsync.rpc.Rpc;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's metadata: its persisted copy, its client and, on a voter, its member of the group. The copy changes only
 * through linearizable reads, one at a time; a long poll on the leader triggers one after each change.
 */
public final class ReplicatedMetadata implements Metadata, AutoCloseable {
    private static final String COPY_FILE_NAME = "copy";
    private static final Logger LOG = LoggerFactory.getLogger(ReplicatedMetadata.class);
    private static final Backoff CONFLICT_BACKOFF =
            Backoff.createExponential(Duration.ofMillis(2), 2, Duration.ofMillis(200));

    private final NodeId nodeId;
    private final Path copyFile;
    private final Consumer<Throwable> onFatalError;
    private final MetadataClient client;
    private final MetadataServer server;
    private final CoalescedRead<MetadataView> reads = new CoalescedRead<>(this::refreshCopy);
    private final List<Listener> listeners = new CopyOnWriteArrayList<>();
    private final ExecutorService listenerExecutor = createCoalescingExecutor("metadata-listeners");
    private final ExecutorService diskExecutor = createCoalescingExecutor("metadata-disk");
    private volatile MetadataImage copy;
    private volatile boolean lacksLeader;

    /** Whether a linearizable read has confirmed the copy since the start, and since the leader was last missing. */
    private volatile boolean isCopyConfirmed;

    /** A configuration with this node that another node reported since the leader last answered; empty if none did. */
    private volatile List<Member> reportedVoters = List.of();

    /** Loads the copy in {@code directory} and starts to follow the leader, without waiting for it. */
    public ReplicatedMetadata(
            NodeId nodeId,
            Path directory,
            List<Member> founders,
            Rpc rpc,
            RaftHost host,
            Consumer<Throwable> onFatalError)
            throws IOException {
        this.nodeId = nodeId;
        this.onFatalError = onFatalError;
        copyFile = directory.resolve(COPY_FILE_NAME);
        copy = MetadataFile.readFile(copyFile).image();
        rpc.setRequiredFeatureLevel(() -> getView().getFeatureLevel().value());
        client = new MetadataClient(rpc, () -> copy, this::recordReportedVoters);
        server = new MetadataServer(rpc, host, directory.resolve("state"), this::listVoters);
        host.addSeenIndexSource(
                groupId -> groupId == MetadataPlacement.GROUP_ID ? getView().getVersion() : 0);
        Iterables.concat(founders, listVoters()).forEach(member -> client.addCandidate(member.address()));
        // A local copy proves that the cluster exists, so this node must not found one.
        if (copy.clusterId() != 0) {
            followPlacement(copy.view(), false);
        } else if (founders.stream().anyMatch(member -> member.id().equals(nodeId))) {
            server.openLog(founders, true);
        } else if (host.listStoredGroups().contains(MetadataPlacement.GROUP_ID)) {
            server.openLog(founders, false);
        }
        followLeader();
    }

    /** Returns the cluster ID of the copy in {@code directory}, or 0 if it is missing or damaged. Its node may be running. */
    public static long readStoredClusterId(Path directory) throws IOException {
        return MetadataFile.readFile(directory.resolve(COPY_FILE_NAME)).image().clusterId();
    }

    /** Returns the copy in {@code directory}, which is empty if it is missing or damaged. Changes no file. */
    public static MetadataView readStoredView(Path directory) throws IOException {
        return MetadataFile.readFile(directory.resolve(COPY_FILE_NAME)).image().view();
    }

    /** Copies the stored copy from {@code directory} to {@code targetDirectory}. Its node may be running. */
    public static void copyStoredView(Path directory, Path targetDirectory) throws IOException {
        MetadataFile.readFile(directory.resolve(COPY_FILE_NAME)).writeFile(targetDirectory.resolve(COPY_FILE_NAME));
    }

    @Override
    public boolean isCoordinator() {
        return server.isLeader();
    }

    @Override
    public MetadataRoute getRoute() {
        return client.getRoute();
    }

    @Override
    public long getClusterId() {
        return copy.clusterId();
    }

    /** Adds a node to those that are asked for the leader. */
    public void addContact(Address address) {
        client.addCandidate(address);
    }

    /** Completes with the metadata voters that the node at {@code address} knows, whatever its cluster. */
    public CompletableFuture<List<Member>> readVotersAt(Address address) {
        return client.locateLeaderAt(address).thenApply(MetadataProtocol.Location::voters);
    }

    /** Adds {@code records} to the history {@code table}, which keeps its latest {@code maxCount} records. */
    public <T> CompletableFuture<?> appendHistory(MetadataTable<T> table, List<T> records, int maxCount) {
        return client.submitCommand(new MetadataLogCommand.Append(
                MetadataClient.generateCommandId(),
                table.prefix(),
                maxCount,
                records.stream().map(Json::encode).toList()));
    }

    @Override
    public MetadataView getView() {
        return copy.view();
    }

    @Override
    public CompletableFuture<MetadataView> readLatest() {
        return reads.readValue();
    }

    @Override
    public CompletableFuture<MetadataView> update(BiConsumer<MetadataView, MetadataChanges> updater) {
        return attemptUpdate(updater, CONFLICT_BACKOFF.initial());
    }

    @Override
    public Subscription subscribe(Consumer<MetadataView> consumer) {
        var listener = new Listener(consumer);
        listeners.add(listener);
        listenerExecutor.execute(this::notifyListeners);
        return () -> listeners.remove(listener);
    }

    @Override
    public void close() {
        client.stopRetries();
        listeners.clear();
        listenerExecutor.shutdown();
        diskExecutor.shutdown();
        Uninterruptibles.awaitTerminationUninterruptibly(diskExecutor);
    }

    private CompletableFuture<MetadataView> attemptUpdate(
            BiConsumer<MetadataView, MetadataChanges> updater, Duration maxDelay) {
        return readLatest().thenCompose(base -> {
            var changes = new MetadataChanges();
            updater.accept(base, changes);
            changes.preserveUnknownFields(base);
            MetadataChanges effective =
                    changes.isEmpty() ? changes : base.applyChanges(0, changes).computeChangesSince(base);
            if (effective.isEmpty()) {
                return completedFuture(base);
            }
            return client.submitCommand(new MetadataLogCommand.Update(
                            MetadataClient.generateCommandId(), base.getVersion(), effective))
                    .thenCompose(accepted -> accepted
                            ? readLatest()
                            : new CompletableFuture<Duration>()
                                    .completeOnTimeout(
                                            CONFLICT_BACKOFF.computeNext(maxDelay),
                                            ThreadLocalRandom.current().nextLong(maxDelay.toMillis()),
                                            TimeUnit.MILLISECONDS)
                                    .thenCompose(nextMaxDelay -> attemptUpdate(updater, nextMaxDelay)));
        });
    }

    private void followLeader() {
        if (!client.isClosed()) {
            Futures.onCompletion(
                    client.awaitChange().thenCompose(changed -> changed ? readLatest() : completedFuture(getView())),
                    (metadata, failure) -> {
                        lacksLeader = failure != null;
                        if (failure == null) {
                            reportedVoters = List.of();
                        } else if (!client.isClosed()) {
                            isCopyConfirmed = false;
                            ServiceException cause = ServiceException.from(failure);
                            LOG.warn("{}: {}", cause.getCode(), cause.getMessage());
                            // Every voter in this copy may have been replaced since it was written.
                            getView().list(NodeRecord.TABLE).forEach(node -> client.addCandidate(node.address()));
                            diskExecutor.execute(this::storeCopy);
                        }
                        followLeader();
                    });
        }
    }

    private CompletableFuture<MetadataView> refreshCopy() {
        return client.readDelta().thenApply(delta -> {
            boolean hasChanged = delta.commandId() != copy.commandId();
            if (hasChanged) {
                MetadataImage refreshed = copy.applyDelta(delta);
                copy = refreshed;
                listVoters().forEach(member -> client.addCandidate(member.address()));
                listenerExecutor.execute(this::notifyListeners);
            }
            if (hasChanged || !isCopyConfirmed) {
                isCopyConfirmed = true;
                diskExecutor.execute(this::storeCopy);
            }
            return copy.view();
        });
    }

    private void storeCopy() {
        // Read before the copy, which a refresh replaces first.
        boolean isConfirmed = isCopyConfirmed;
        MetadataImage image = copy;
        try {
            if (image.clusterId() != 0) {
                new MetadataFile(image, 0, List.of()).writeFile(copyFile);
            }
            followPlacement(image.view(), isConfirmed);
        } catch (IOException | RuntimeException e) {
            onFatalError.accept(new ServiceException(ClusterError.DISK_FAILED, """
                    Cannot store the metadata beside %s: %s. The node stops. \
                    Remedy: check the disk and its free space, then restart the node.\
                    """.formatted(copyFile, e), e));
        }
    }

    private void followPlacement(MetadataView metadata, boolean isConfirmed) throws IOException {
        Optional<MetadataPlacement> placement = metadata.get(MetadataPlacement.KEY);
        List<Member> reported = reportedVoters;
        if (placement.isPresent() && placement.get().hasMember(nodeId)) {
            server.openLog(placement.get().members(), false);
        } else if (lacksLeader && !reported.isEmpty()) {
            // An empty or old copy can lack this membership, and no leader may refresh it until this member votes.
            server.openLog(reported, false);
        } else if (placement.isPresent() && isConfirmed) {
            server.deleteLog();
        }
    }

    private void recordReportedVoters(List<Member> voters) {
        if (voters.stream().anyMatch(voter -> voter.id().equals(nodeId))) {
            reportedVoters = voters;
        }
    }

    private List<Member> listVoters() {
        return getView()
                .get(MetadataPlacement.KEY)
                .map(MetadataPlacement::members)
                .orElse(List.of());
    }

    private void notifyListeners() {
        listeners.forEach(listener -> listener.deliverView(getView()));
    }

    /** Returns a single thread for one repeated task that reads the latest state, so one queued run suffices. */
    private static ExecutorService createCoalescingExecutor(String name) {
        return new ThreadPoolExecutor(
                1,
                1,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(1),
                DaemonThreads.createFactory(name),
                new ThreadPoolExecutor.DiscardPolicy());
    }

    private static final class Listener {
        private final Consumer<MetadataView> consumer;
        private @Nullable MetadataView delivered;

        Listener(Consumer<MetadataView> consumer) {
            this.consumer = consumer;
        }

        void deliverView(MetadataView metadata) {
            if (metadata != delivered) {
                delivered = metadata;
                try {
                    consumer.accept(metadata);
                } catch (RuntimeException e) {
                    LOG.error("A metadata listener failed at version={}", metadata.getVersion(), e);
                }
            }
        }
    }
}
