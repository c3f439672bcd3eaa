package io.sentinelsync.cluster.metadata;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.raft.Member;
import io.sentinelsync.raft.RaftError;
import io.sentinelsync.raft.RaftHost;
import io.sentinelsync.raft.ReplicatedLog;
import io.sentinelsync.rpc.Rpc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs this node's member of the metadata group, if it has one, and answers other nodes while that member leads. */
final class MetadataServer {
    private record Voter(ReplicatedLog log, MetadataStateMachine state) {}

    private static final long WATCH_MILLIS = 400;

    /** No-op entries after the last command cannot be purged, so an empty command follows this many. */
    private static final int MAX_UNPURGEABLE_ENTRIES = 50_000;

    private final RaftHost host;
    private final Path stateFile;
    private final AtomicReference<CompletableFuture<Boolean>> nextChange =
            new AtomicReference<>(completedFuture(false));
    private final AtomicLong lastPaddingIndex = new AtomicLong();
    private volatile @Nullable Voter voter;

    MetadataServer(Rpc rpc, RaftHost host, Path stateFile, Supplier<List<Member>> knownVoters) {
        this.host = host;
        this.stateFile = stateFile;
        rpc.register(MetadataProtocol.LOCATE, copy -> {
            Voter current = voter;
            if (current == null) {
                return completedFuture(new MetadataProtocol.Location(0, false, knownVoters.get(), null));
            }
            boolean isLeader = current.log.isLeader();
            MetadataImage image = current.state.getImage();
            return completedFuture(new MetadataProtocol.Location(
                    image.clusterId(),
                    isLeader,
                    current.log.getMembers(),
                    isLeader ? NodeTombstone.listKnownNodeIds(image.view()) : null));
        });
        rpc.register(MetadataProtocol.WATCH, this::awaitChange);
        rpc.register(MetadataProtocol.READ, this::readDelta);
        rpc.register(
                MetadataProtocol.SUBMIT,
                request -> getLeader(request.copy())
                        .log
                        .append(request.command())
                        .thenApply(MetadataStateMachine.ACCEPTED::equals));
    }

    boolean isLeader() {
        Voter current = voter;
        return current != null && current.log.isLeader();
    }

    synchronized void openLog(List<Member> members, boolean founding) throws IOException {
        if (voter == null) {
            var state = new MetadataStateMachine(
                    stateFile, () -> requireNonNull(nextChange.get()).complete(true));
            voter = new Voter(host.openLog(MetadataPlacement.GROUP_ID, members, founding, state), state);
        }
    }

    synchronized void deleteLog() throws IOException {
        if (voter != null || Files.exists(stateFile)) {
            voter = null;
            host.deleteLog(MetadataPlacement.GROUP_ID);
            Files.deleteIfExists(stateFile);
        }
    }

    private CompletableFuture<Boolean> awaitChange(MetadataProtocol.CopyId copy) {
        CompletableFuture<Boolean> change = nextChange.updateAndGet(pending -> pending.isDone()
                ? new CompletableFuture<Boolean>().completeOnTimeout(false, WATCH_MILLIS, TimeUnit.MILLISECONDS)
                : pending);
        return getLeader(copy).state.getImage().commandId() == copy.commandId() ? change : completedFuture(true);
    }

    private CompletableFuture<MetadataImage.Delta> readDelta(MetadataProtocol.CopyId copy) {
        Voter leader = getLeader(copy);
        return leader.log.commitNoOp().thenApply(index -> {
            MetadataImage.Delta delta = leader.state.computeDelta(copy.commandId());
            if (index - Math.max(delta.version(), lastPaddingIndex.get()) > MAX_UNPURGEABLE_ENTRIES) {
                lastPaddingIndex.set(index);
                Futures.ignoreResult(leader.log.append(new MetadataLogCommand.Update(
                                MetadataClient.generateCommandId(), delta.version(), new MetadataChanges())
                        .encodeCommand()));
            }
            return delta;
        });
    }

    private Voter getLeader(MetadataProtocol.CopyId copy) {
        Voter current = voter;
        if (current == null || !current.log.isLeader()) {
            throw new ServiceException(RaftError.NOT_LEADER, "The node does not lead the metadata group.");
        }
        MetadataProtocol.checkClusterId(copy, current.state.getImage().clusterId());
        return current;
    }
}
