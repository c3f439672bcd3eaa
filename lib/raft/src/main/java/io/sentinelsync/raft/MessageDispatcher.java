package io.sentinelsync.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.util.function.CheckedRunnable;

/** Checks that a message is for this log, and passes it to the running member in order. Thread-safe. */
final class MessageDispatcher {
    private final GroupContext group;
    private final MemberLifecycle lifecycle;
    private final MemberExecutor executor;
    private final MemberSupervisor supervisor;
    private final RaftSnapshotReceiver receiver;

    /** Separate from {@code executor}, so that heartbeats do not wait while a snapshot is written. */
    private final MemberExecutor chunkExecutor;

    MessageDispatcher(
            GroupContext group, MemberLifecycle lifecycle, MemberExecutor executor, MemberSupervisor supervisor) {
        this.group = group;
        this.lifecycle = lifecycle;
        this.executor = executor;
        this.supervisor = supervisor;
        receiver = new RaftSnapshotReceiver(group.getDirectory());
        chunkExecutor = new MemberExecutor(group, lifecycle);
    }

    CompletableFuture<RaftProtocol.AppendReply> handleAppend(RaftProtocol.AppendRequest request) {
        InboundHandler handler = admitMessage(request.header()).getInboundHandler();
        boolean mayBlock = handler.mayBlock(request);
        if (!group.getStateMachine().hasDiskSpace()
                && handler.needsDiskSpace(request)
                && !group.getStateMachine().mayUseDiskReserve()) {
            return failedFuture(createDiskFullError());
        }
        if (request.body().getEntriesCount() > 0) {
            group.getStateMachine().recordDiskWrite(request.body().getSerializedSize());
        }
        return executor.callMember(mayBlock, member -> {
            member.getInboundHandler().updateEvidence(request);
            if (member.getInboundHandler().hasDiverged(request.body())) {
                Futures.logFailure(executor.runLifecycleStep(() -> supervisor.discardDivergedLog(member)));
                throw executor.createRecoveringError();
            }
            return member.getInboundHandler().handleAppend(request);
        });
    }

    CompletableFuture<RaftProtocol.VoteReply> handleVote(RaftProtocol.VoteRequest request) {
        admitMessage(request.header());
        return executor.callMember(
                true, member -> completedFuture(member.getInboundHandler().handleVote(request.body())));
    }

    CompletableFuture<StartLeaderElectionReplyProto> handleElection(RaftProtocol.ElectionRequest request) {
        admitMessage(request.header());
        return executor.callMember(true, member -> {
            member.deferCampaign(Duration.ZERO);
            return completedFuture(member.getDivision().getRaftServer().startLeaderElection(request.body()));
        });
    }

    CompletableFuture<Boolean> handleChunk(RaftProtocol.SnapshotChunk chunk) {
        admitMessage(chunk.header());
        return runSnapshotStep(() -> {
            if (!group.getStateMachine().hasDiskSpace()) {
                receiver.discardTransfer();
                throw createDiskFullError();
            }
            receiver.writeChunk(chunk);
        });
    }

    CompletableFuture<Boolean> handleInstall(RaftProtocol.InstallRequest request) {
        // The server is stopped during an installation. A resent request waits for it, because a refusal would end the
        // transfer.
        checkHeader(request.header());
        return runSnapshotStep(() -> receiver.finishTransfer(
                request,
                files -> executor.runLifecycleStep(() -> installRaftSnapshot(request, files))
                        .join()));
    }

    private CompletableFuture<Boolean> runSnapshotStep(CheckedRunnable<IOException> step) {
        return chunkExecutor.callMember(true, member -> {
            try {
                step.run();
            } catch (IOException e) {
                group.reportFatalError(e);
                throw e;
            }
            return completedFuture(true);
        });
    }

    private void installRaftSnapshot(RaftProtocol.InstallRequest request, Path files) throws IOException {
        RatisMember member = lifecycle.getMember();
        // A log that reaches the snapshot's last entry may hold acknowledged entries after it, so it must stay.
        if (member != null
                && member.isRunning()
                && request.leaderTerm() == member.getDivision().getInfo().getCurrentTerm()
                && member.getLastEntry().precedes(request.lastEntry())) {
            lifecycle.installRaftSnapshot(request, files);
        }
    }

    private RatisMember admitMessage(RaftProtocol.Header header) {
        checkHeader(header);
        supervisor.recordContact(header.sender());
        return executor.getRunningMember();
    }

    private void checkHeader(RaftProtocol.Header header) {
        long historyId = lifecycle.getFixedHistoryId();
        if (!header.receiver().equals(group.getHost().self().id())
                || (historyId != 0 && historyId != header.historyId())) {
            throw new ServiceException(
                    RaftError.LOG_LINEAGE_MISMATCH,
                    "The message %s is not for %s with historyId=%d.".formatted(header, group, historyId));
        }
    }

    private ServiceException createDiskFullError() {
        return new ServiceException(RaftError.LOG_DISK_FULL, "The disk of %s is nearly full.".formatted(group));
    }
}
