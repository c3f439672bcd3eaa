package io.sentinelsync.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.function.CheckedFunction;
import org.apache.ratis.util.function.CheckedRunnable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An open log. One serial executor orders its incoming messages and the steps of its {@link MemberLifecycle}. */
final class RatisLog implements ReplicatedLog {
    private static final Logger LOG = LoggerFactory.getLogger(RatisLog.class);
    private static final long PURGE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Time for a group that has outgrown this node's configuration or disk to make contact. */
    private static final long CONTACT_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

    private final GroupContext group;
    private final MemberLifecycle lifecycle;
    private final InlineSerialExecutor executor;
    private final InlineSerialExecutor chunkExecutor;
    private final SnapshotReceiver receiver;
    private final LogMaintenance maintenance = new LogMaintenance();
    private final SyncProbe syncProbe = new SyncProbe();
    private final Set<Member> contacts = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean backgroundTaskRunning = new AtomicBoolean();
    private final long recoveryStartNanos;
    private volatile RecoveryProbe probe;
    private volatile boolean recovering = true;
    private volatile boolean lost;
    private volatile long lastWarningNanos = System.nanoTime();
    private long nextPurgeNanos =
            System.nanoTime() + ThreadLocalRandom.current().nextLong(PURGE_INTERVAL_NANOS);

    RatisLog(GroupContext group, List<Member> members, boolean founding) throws IOException {
        this.group = group;
        lifecycle = new MemberLifecycle(group, members, founding);
        executor = new InlineSerialExecutor(group.getHost().pool(), group::reportFatalError);
        chunkExecutor = new InlineSerialExecutor(group.getHost().pool(), group::reportFatalError);
        receiver = new SnapshotReceiver(group.getDirectory());
        contacts.addAll(members);
        probe = new RecoveryProbe(group.getHost(), group.getGroupId(), lifecycle.createReport(false), contacts);
        // A wiped founder or a sole voter would otherwise start before members outside its configuration can contact
        // it.
        boolean mayStartAlone =
                contacts.size() == 1 || (founding && lifecycle.getSummary().isEmpty());
        boolean awaitsContact = mayStartAlone && !group.getHost().advisor().isNewGroup(group.getGroupId());
        recoveryStartNanos = System.nanoTime() + (awaitsContact ? CONTACT_WAIT_NANOS : 0);
    }

    @Override
    public CompletableFuture<Bytes> append(Bytes entry) {
        return callLeader(leader -> leader.appendEntry(entry));
    }

    @Override
    public CompletableFuture<Long> commitBarrier() {
        return callLeader(LeaderOperations::commitBarrier);
    }

    @Override
    public CompletableFuture<Void> setMembers(List<Member> members) {
        return callLeader(leader -> leader.setMembers(members));
    }

    @Override
    public CompletableFuture<Void> transferLeadership(NodeId target) {
        return callLeader(leader -> leader.transferLeadership(target));
    }

    @Override
    public CompletableFuture<Void> handOverLeadership() {
        return callLeader(LeaderOperations::handOverLeadership);
    }

    @Override
    public boolean isFollowerStable(NodeId follower) {
        RatisMember member = lifecycle.getMember();
        return member != null
                && member.getAppenders().stream()
                        .anyMatch(appender -> appender.getMember().id().equals(follower)
                                && appender.canTakeOver()
                                && appender.isStable());
    }

    @Override
    public @Nullable Bytes readEntry(long index) {
        RatisMember member = getRunningMember();
        long commitIndex = Math.max(
                member.getDivision().getRaftLog().getLastCommittedIndex(),
                member.getQuorumTracker().getAnnouncedIndex());
        if (index > commitIndex) {
            throw new ServiceException(
                    CoreError.INVALID_ARGUMENT,
                    "index=%d exceeds commitIndex=%d in %s.".formatted(index, commitIndex, group));
        }
        return Fragments.joinEntry(member.readCommittedRecord(index), member::readCommittedRecord);
    }

    @Override
    public long getFirstIndex() {
        RatisMember member = lifecycle.getMember();
        return member == null ? lifecycle.getSummary().firstIndex() : member.getFirstIndex();
    }

    @Override
    public long getAppliedIndex() {
        RatisMember member = lifecycle.getMember();
        return Math.max(
                0,
                member == null
                        ? lifecycle.getSummary().appliedEntry().index()
                        : member.getAdapter().getAppliedIndex());
    }

    @Override
    public boolean isLeader() {
        RatisMember member = lifecycle.getMember();
        return member != null && member.getAdapter().isLeading();
    }

    @Override
    public Optional<Member> getLeader() {
        RatisMember member = lifecycle.getMember();
        return member == null
                ? Optional.empty()
                : member.findPeer(member.getDivision().getInfo().getLeaderId());
    }

    @Override
    public List<Member> getMembers() {
        RatisMember member = lifecycle.getMember();
        return member == null
                ? lifecycle.getSummary().voters()
                : RatisPeers.toMembers(member.getDivision().getRaftConf().getAllPeers());
    }

    @Override
    public long getLogBytes() {
        return maintenance.getLogBytes();
    }

    @Override
    public boolean isRecoveryUnverified() {
        return group.isUnverified();
    }

    @Override
    public void markRecoveryVerified() {
        group.setUnverified(false);
        group.getEvidence().clearGaps();
    }

    @Override
    public CompletableFuture<Boolean> proveLogComplete() {
        return group.getEvidence().proveLogComplete(getMembers());
    }

    @Override
    public boolean isCaughtUp() {
        RatisMember member = lifecycle.getMember();
        return member != null && member.isRunning() && member.isCaughtUp();
    }

    @Override
    public boolean isLost() {
        return lost;
    }

    @Override
    public void close() {
        group.markStopped();
        runLifecycleStep(lifecycle::stopServer).join();
    }

    TermGaps getTermGaps() {
        return group.getEvidence().getGaps();
    }

    long sampleSyncDelayNanos() {
        RatisMember member = lifecycle.getMember();
        if (member == null || !member.isRunning()) {
            return 0;
        }
        return syncProbe.sampleDelayNanos(
                member.getLastEntry().index(), member.getDivision().getRaftLog().getFlushIndex(), System.nanoTime());
    }

    boolean isClosed() {
        return group.isStopped();
    }

    /** Does not block. Called from the host's timer thread only. */
    void onTick() {
        RatisMember member = lifecycle.getMember();
        if (member == null) {
            if (recovering && System.nanoTime() - recoveryStartNanos > 0) {
                runInBackground(this::attemptRecovery, group::reportFatalError);
            }
            return;
        }
        try {
            DivisionInfo info = member.getDivision().getInfo();
            if (info.getLifeCycleState() == LifeCycle.State.CLOSED) {
                runInBackground(
                        () -> runLifecycleStep(() -> handleClosedServer(member)).join(), group::reportFatalError);
                return;
            }
            if (member.isElectedBelowFloor()) {
                runInBackground(
                        () -> runLifecycleStep(() -> discardDivergedLog(member)).join(), group::reportFatalError);
                return;
            }
            if (member.getInboundHandler().isInactiveVoter()) {
                runInBackground(() -> activateVoter().join(), member::reportFailure);
            }
            maintenance.superviseLeadership(member);
            if (System.nanoTime() - nextPurgeNanos > 0) {
                nextPurgeNanos = System.nanoTime() + PURGE_INTERVAL_NANOS;
                runInBackground(() -> maintenance.purgeLog(member), member::reportFailure);
            } else if (info.getLeaderId() == null && !member.isCaughtUp()) {
                runInBackground(this::reviseVoteFloor, member::reportFailure);
            }
        } catch (RuntimeException e) {
            member.reportFailure(e);
        }
    }

    CompletableFuture<MemberReport> handleProbe(RaftProtocol.ProbeRequest request) {
        recordContact(request.sender());
        CompletableFuture<Boolean> barrier = request.requestBarrier() && isLeader()
                ? commitBarrier()
                        .handle((index, failure) -> failure == null)
                        .completeOnTimeout(false, 400, TimeUnit.MILLISECONDS)
                : completedFuture(false);
        return barrier.thenApplyAsync(lifecycle::createReport, task -> executor.execute(false, task))
                .exceptionallyCompose(this::translateFailure);
    }

    CompletableFuture<RaftProtocol.AppendReply> handleAppend(RaftProtocol.AppendRequest request) {
        InboundHandler handler = admitMessage(request.header()).getInboundHandler();
        boolean mayBlock = handler.mayBlock(request);
        if (!group.getStateMachine().hasDiskSpace() && handler.needsDiskSpace(request)) {
            return failedFuture(createDiskFullError());
        }
        return dispatchMessage(executor, mayBlock, member -> {
            member.getInboundHandler().updateEvidence(request);
            if (member.getInboundHandler().hasDiverged(request.body())) {
                runLifecycleStep(() -> discardDivergedLog(member));
                throw createRecoveringError();
            }
            return member.getInboundHandler().handleAppend(request);
        });
    }

    CompletableFuture<RaftProtocol.VoteReply> handleVote(RaftProtocol.VoteRequest request) {
        admitMessage(request.header());
        return dispatchMessage(
                executor,
                true,
                member -> completedFuture(member.getInboundHandler().handleVote(request.body())));
    }

    CompletableFuture<StartLeaderElectionReplyProto> handleElection(RaftProtocol.ElectionRequest request) {
        admitMessage(request.header());
        return dispatchMessage(executor, true, member -> {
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
        admitMessage(request.header());
        return runSnapshotStep(() -> receiver.finishTransfer(
                request,
                files -> runLifecycleStep(() -> installSnapshot(request, files)).join()));
    }

    private CompletableFuture<Boolean> runSnapshotStep(CheckedRunnable<IOException> step) {
        return dispatchMessage(chunkExecutor, true, member -> {
            try {
                step.run();
            } catch (IOException e) {
                group.reportFatalError(e);
                throw e;
            }
            return completedFuture(true);
        });
    }

    private void installSnapshot(RaftProtocol.InstallRequest request, Path files) throws IOException {
        RatisMember member = lifecycle.getMember();
        // A log that reaches the snapshot's last entry may hold acknowledged entries after it, so it must stay.
        if (member != null
                && member.isRunning()
                && request.leaderTerm() == member.getDivision().getInfo().getCurrentTerm()
                && member.getLastEntry().precedes(request.lastEntry())) {
            lifecycle.installSnapshot(request, files);
        }
    }

    private void attemptRecovery() {
        if (!recovering) {
            return;
        }
        RestartRule.Decision decision = probe.compareLogs(true);
        lost = decision.verdict() == RestartRule.Verdict.LOST;
        if (decision.allowsStart()) {
            LOG.info("Starting {} with verdict={}: {}", group, decision.verdict(), decision.reason());
            runLifecycleStep(() -> {
                        recovering = false;
                        if (!group.isStopped()) {
                            lifecycle.startRecovered(decision);
                        }
                    })
                    .join();
        } else if (System.nanoTime() - lastWarningNanos > WARNING_INTERVAL_NANOS) {
            lastWarningNanos = System.nanoTime();
            LOG.warn("{}: {} cannot start yet: {}", RaftError.LOG_RECOVERING, group, decision.reason());
        }
    }

    /** Lowers a floor that only a member that has since failed could have reached. */
    private void reviseVoteFloor() {
        RestartRule.Decision decision = probe.compareLogs(false);
        if (decision.allowsStart() && decision.best().lastEntry().precedes(group.getVoteFloor())) {
            group.setUnverified(true);
            group.getEvidence().recordLoweredFloor(group.getVoteFloor(), decision.best());
            group.setVoteFloor(decision.best().lastEntry());
        }
    }

    /** Ignores a failure, because the next tick retries. */
    private CompletableFuture<Boolean> activateVoter() {
        return dispatchMessage(executor, true, member -> {
                    if (member.getInboundHandler().isInactiveVoter()) {
                        member.getInboundHandler().activateVoter();
                    }
                    return completedFuture(true);
                })
                .exceptionally(failure -> false);
    }

    private void discardDivergedLog(RatisMember member) throws IOException {
        if (member.equals(lifecycle.getMember())) {
            LOG.warn("Discarding the log of {}: it has committed entries that the rest of the group lacks", group);
            lifecycle.discardLog();
            probe = new RecoveryProbe(group.getHost(), group.getGroupId(), lifecycle.createReport(false), contacts);
            recovering = true;
        }
    }

    private void handleClosedServer(RatisMember member) throws IOException {
        if (member.equals(lifecycle.getMember()) && !group.isStopped()) {
            if (!member.hasBeenOutsideConfiguration()) {
                throw new IOException("Ratis closed the server after an internal error");
            }
            lifecycle.restartServer();
        }
    }

    private RatisMember admitMessage(RaftProtocol.Header header) {
        long lineage = lifecycle.getFixedLineage();
        if (!header.receiver().equals(group.getHost().self().id()) || (lineage != 0 && lineage != header.lineage())) {
            throw new ServiceException(
                    RaftError.LOG_LINEAGE_MISMATCH,
                    "The message %s is not for %s with lineage=%d.".formatted(header, group, lineage));
        }
        recordContact(header.sender());
        return getRunningMember();
    }

    private void recordContact(Member sender) {
        if (recovering) {
            contacts.add(sender);
        }
    }

    private <R> CompletableFuture<R> dispatchMessage(
            InlineSerialExecutor target,
            boolean mayBlock,
            CheckedFunction<RatisMember, CompletableFuture<R>, IOException> handler) {
        var reply = new CompletableFuture<CompletableFuture<R>>();
        target.execute(mayBlock, () -> {
            try {
                reply.complete(handler.apply(getRunningMember()));
            } catch (IOException | RuntimeException e) {
                reply.completeExceptionally(e);
            }
        });
        return reply.thenCompose(Function.identity()).exceptionallyCompose(this::translateFailure);
    }

    /** A Ratis server that closes during a request throws unchecked exceptions, which are no internal errors. */
    private <R> CompletableFuture<R> translateFailure(Throwable failure) {
        Throwable cause = ServiceException.unwrapFailure(failure);
        return failedFuture(
                cause instanceof ServiceException
                        ? cause
                        : new ServiceException(RaftError.LOG_FAILED, group + ": " + cause, cause));
    }

    /** Runs {@code step} in order with the incoming messages. Its failure is fatal and not passed to the caller. */
    private CompletableFuture<Void> runLifecycleStep(CheckedRunnable<IOException> step) {
        return CompletableFuture.runAsync(
                () -> runGuarded(step, group::reportFatalError), task -> executor.execute(true, task));
    }

    private void runInBackground(CheckedRunnable<IOException> task, Consumer<Throwable> onFailure) {
        if (backgroundTaskRunning.compareAndSet(false, true)) {
            group.getHost().pool().execute(() -> {
                runGuarded(task, onFailure);
                backgroundTaskRunning.set(false);
            });
        }
    }

    private static void runGuarded(CheckedRunnable<IOException> task, Consumer<Throwable> onFailure) {
        try {
            task.run();
        } catch (IOException | RuntimeException | Error e) {
            onFailure.accept(e);
        }
    }

    private <R> CompletableFuture<R> callLeader(Function<LeaderOperations, CompletableFuture<R>> operation) {
        RatisMember member = lifecycle.getMember();
        return member == null
                ? failedFuture(
                        new ServiceException(RaftError.NOT_LEADER, "The member of %s is not running.".formatted(group)))
                : operation.apply(member.getLeaderOperations());
    }

    RatisMember getRunningMember() {
        RatisMember member = lifecycle.getMember();
        if (member == null || !member.isRunning()) {
            throw createRecoveringError();
        }
        return member;
    }

    private ServiceException createDiskFullError() {
        return new ServiceException(RaftError.LOG_DISK_FULL, "The disk of %s is nearly full.".formatted(group));
    }

    private ServiceException createRecoveringError() {
        return new ServiceException(
                group.isStopped() ? RaftError.LOG_CLOSED : RaftError.LOG_RECOVERING,
                "The log of %s is not running.".formatted(group));
    }
}
