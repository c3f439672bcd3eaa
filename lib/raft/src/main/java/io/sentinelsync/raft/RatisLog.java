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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An open log: its operations, and the entry points for the host's messages and timer. */
final class RatisLog implements ReplicatedLog {
    private final GroupContext group;
    private final MemberLifecycle lifecycle;
    private final MemberExecutor executor;
    private final LogMaintenance maintenance = new LogMaintenance();
    private final SyncProbe syncProbe = new SyncProbe();
    private final MemberSupervisor supervisor;
    private final MessageDispatcher dispatcher;

    RatisLog(GroupContext group, List<Member> members, boolean founding) throws IOException {
        this.group = group;
        lifecycle = new MemberLifecycle(group, members, founding);
        executor = new MemberExecutor(group, lifecycle);
        supervisor = new MemberSupervisor(group, lifecycle, executor, maintenance, members, founding);
        dispatcher = new MessageDispatcher(group, lifecycle, executor, supervisor);
    }

    @Override
    public CompletableFuture<Bytes> append(Bytes entry) {
        return callLeader(leader -> leader.appendEntry(entry));
    }

    @Override
    public CompletableFuture<Long> commitNoOp() {
        return callLeader(LeaderOperations::commitNoOp);
    }

    @Override
    public CompletableFuture<Void> confirmLeadership() {
        return callLeader(LeaderOperations::confirmLeadership);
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
    public boolean canFollowerTakeOver(NodeId follower) {
        return findAppender(follower).filter(PipelinedAppender::canTakeOver).isPresent();
    }

    @Override
    public boolean isFollowerStable(NodeId follower) {
        return findAppender(follower)
                .filter(appender ->
                        appender.canTakeOver() && appender.getHealth().isStable())
                .isPresent();
    }

    @Override
    public boolean isBulkLoading() {
        return group.getStateMachine().isBulkLoading();
    }

    @Override
    public boolean isReducingBacklog() {
        return group.getStateMachine().isReducingBacklog();
    }

    @Override
    public boolean hasEntriesForAllReaders() {
        return group.getStateMachine().getLowestReaderIndex()
                >= group.getDirectory().getManifest().snapshotStateIndex();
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

    VoterHistory getVoterHistory() {
        return new VoterHistory(
                group.getSoleVoterGuard().getEvidence(getMembers().size()));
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
        return member != null && member.isRunning() && member.isCaughtUpOnDisk();
    }

    @Override
    public boolean isLost() {
        return supervisor.isLost();
    }

    @Override
    public void suspendPurges(Duration duration) {
        maintenance.suspendPurges(duration);
    }

    @Override
    public LogIndexRange writeBackup(Path hostDirectory, Path stateDirectory) throws IOException {
        return maintenance.writeBackup(getRunningMember(), hostDirectory, stateDirectory);
    }

    @Override
    public void close() {
        group.markStopped();
        executor.runLifecycleStep(lifecycle::stopServer).join();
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

    MessageDispatcher getDispatcher() {
        return dispatcher;
    }

    RatisMember getRunningMember() {
        return executor.getRunningMember();
    }

    CompletableFuture<Void> handOverBeforeStop() {
        return callLeader(LeaderOperations::handOverBeforeStop);
    }

    Stream<PipelinedAppender> listAppenders() {
        return Stream.ofNullable(lifecycle.getMember()).flatMap(member -> member.getAppenders().stream());
    }

    /** Does not block. Called from the host's timer thread only. */
    void onTick() {
        supervisor.onTick();
    }

    CompletableFuture<RaftProtocol.ProbeReply> handleProbe(RaftProtocol.ProbeRequest request, long seenIndex) {
        supervisor.recordContact(request.sender());
        CompletableFuture<Boolean> noOp = request.requestNoOp() && isLeader()
                ? commitNoOp()
                        .handle((index, failure) -> failure == null)
                        .completeOnTimeout(false, 400, TimeUnit.MILLISECONDS)
                : completedFuture(false);
        return noOp.thenCompose(isCommitted -> executor.runQuery(() -> {
            MemberReport report = lifecycle.createReport(isCommitted);
            return new RaftProtocol.ProbeReply(
                    report,
                    seenIndex,
                    group.getEvidence().getGaps(),
                    group.getSoleVoterGuard().getEvidence(report.voters().size()));
        }));
    }

    private Optional<PipelinedAppender> findAppender(NodeId follower) {
        return listAppenders()
                .filter(appender -> appender.getMember().id().equals(follower))
                .findAny();
    }

    private <R> CompletableFuture<R> callLeader(Function<LeaderOperations, CompletableFuture<R>> operation) {
        RatisMember member = lifecycle.getMember();
        return member == null
                ? failedFuture(
                        new ServiceException(RaftError.NOT_LEADER, "The member of %s is not running.".formatted(group)))
                : operation.apply(member.getLeaderOperations());
    }
}
