package io.sentinelsync.sentinel.identity;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.FeatureLevel;
import io.sentinelsync.cluster.metadata.GenerationRecord;
import io.sentinelsync.cluster.metadata.Generations;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.TrafficClass;
import io.sentinelsync.sentinel.SentinelClient;
import io.sentinelsync.sentinel.SentinelError;
import io.sentinelsync.sentinel.Stamp;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Carries the metadata's {@link Generations} to the sentinel, and a node's verification of them to its peers. A gateway needs
 * no route to the source, and a node that restarts during an outage of the source must be able to serve. Thread-safe.
 */
public final class GenerationPublisher {
    private static final int FORMAT_VERSION = 1;

    /** Returns the generations that the node has verified, and fails if it has not or if it runs release 0.5.0. */
    private static final RpcMethod<Boolean, AllGenerations> READ_VERIFIED = new RpcMethod<>(
            "sentinel.readVerifiedGenerations",
            TrafficClass.CONTROL,
            RpcMethod.ACKNOWLEDGEMENT,
            new Codec<>(
                    (generations, writer) -> writer.writeByte(FORMAT_VERSION)
                            .writeVarLong(generations.changes().rules())
                            .writeVarLong(generations.changes().membership())
                            .writeVarLong(generations.progress()),
                    reader -> new AllGenerations(
                            new Generations(
                                    reader.checkVersion("generations", FORMAT_VERSION)
                                            .readVarLong(),
                                    reader.readVarLong()),
                            reader.readVarLong())));

    /** Completes when the node has written a bump with every change that preceded the call. Needs feature level 6. */
    private static final RpcMethod<Boolean, Boolean> WRITE_GENERATIONS = new RpcMethod<>(
            "sentinel.writeGenerations", TrafficClass.CONTROL, RpcMethod.ACKNOWLEDGEMENT, RpcMethod.ACKNOWLEDGEMENT);

    /** Covers the first epoch of a new cluster and a change of the writer, and is well below the admin client's timeout. */
    private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final ClusterClient cluster;
    private final GenerationGuard guard;
    private final SentinelClient sentinel;
    private final Supplier<NodeId> writerSupplier;
    private final Duration peerTimeout;

    /** Repeated requests with one nonce are one stamp, so they do not accumulate while no node can write. */
    private final long nonce = ThreadLocalRandom.current().nextLong();

    /** Confined to the thread of {@link #onTimer}. */
    private CompletableFuture<?> runningStep = completedFuture(true);

    private int peerIndex;

    /** {@code localWriter} completes when this node has written a bump that started after the call. */
    public GenerationPublisher(
            ClusterClient cluster,
            GenerationGuard guard,
            SentinelClient sentinel,
            Supplier<NodeId> writerSupplier,
            Function<List<Stamp>, CompletableFuture<?>> localWriter,
            Duration peerTimeout) {
        this.cluster = cluster;
        this.guard = guard;
        this.sentinel = sentinel;
        this.writerSupplier = writerSupplier;
        this.peerTimeout = peerTimeout;
        cluster.rpc()
                .register(
                        READ_VERIFIED,
                        request -> guard.findVerifiedGenerations()
                                .map(CompletableFuture::completedFuture)
                                .orElseGet(
                                        () -> CompletableFuture.failedFuture(GenerationGuard.createUnverifiedError())));
        // The update refreshes this node's copy of the metadata, from which its bumps take the generations.
        cluster.rpc()
                .register(
                        WRITE_GENERATIONS,
                        request -> guard.incrementPending()
                                .thenCompose(updated ->
                                        localWriter.apply(List.of(new Stamp.Barrier(SourceProbe.PROBE_ID, nonce))))
                                .thenApply(written -> true));
    }

    /** Asks one peer for its verification or, on the coordinator, counts the changes that no command awaits. Does not block. */
    public void onTimer() {
        MetadataView metadata = cluster.metadata().getView();
        if (!runningStep.isDone()) {
            return;
        }
        // The next tick repeats a failed step.
        if (!guard.isVerified()) {
            runningStep = askNextPeer(metadata);
        } else if (cluster.metadata().isCoordinator() && GenerationRecord.hasPendingChange(metadata)) {
            runningStep = guard.incrementPending().thenRun(this::requestBump);
        }
    }

    /** Returns once a bump has carried every committed change, or else returns a warning. Blocks. */
    public Optional<String> awaitGenerationBump() {
        if (!cluster.metadata().getView().isEnabled(FeatureLevel.LEVEL_6)) {
            return Optional.empty();
        }
        Stopwatch elapsed = Stopwatch.createStarted();
        while (true) {
            try {
                cluster.callNodeOrSelf(writerSupplier.get(), WRITE_GENERATIONS, true, COMMAND_TIMEOUT)
                        .join();
                return Optional.empty();
            } catch (CompletionException e) {
                // A stamp makes the writer read the sentinel, and makes this node replace a writer that has failed.
                requestBump();
                if (elapsed.elapsed().compareTo(COMMAND_TIMEOUT) >= 0) {
                    return Optional.of(formatWarning(ServiceException.from(e)));
                }
                Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
            }
        }
    }

    private CompletableFuture<?> askNextPeer(MetadataView metadata) {
        List<NodeRecord> peers = metadata.list(NodeRecord.TABLE).stream()
                .filter(node -> node.hasRole(Role.REPLICATOR) && !node.id().equals(cluster.nodeId()))
                .toList();
        if (peers.isEmpty()) {
            return completedFuture(true);
        }
        peerIndex = (peerIndex + 1) % peers.size();
        return cluster.rpc()
                .call(peers.get(peerIndex).address(), READ_VERIFIED, true, peerTimeout)
                .thenCompose(guard::acceptPeerVerification);
    }

    private void requestBump() {
        sentinel.requestBarrier(SourceProbe.PROBE_ID, nonce);
    }

    private static String formatWarning(ServiceException cause) {
        return """
                %s: The change applies, but the source has not recorded it yet (%s). That happens by itself once the \
                sentinel can be written. Until then, a restore of the nodes from earlier backups would go undetected.\
                """.formatted(SentinelError.CHANGE_NOT_RECORDED, cause.getCode());
    }
}
