package io.sentinelsync.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CoalescedRead;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.function.CheckedRunnable;
import org.jspecify.annotations.Nullable;

/** Submits entries, no-op entries, membership changes and transfers to the local Ratis leader. Thread-safe. */
final class LeaderOperations {
    private static final long TRANSFER_TIMEOUT_MILLIS = FailureTimeouts.scaleCount(600);

    /** Leaves the followers their election timer and one timeout of Ratis's. */
    private static final Duration HAND_OVER_CAMPAIGN_DELAY = FailureTimeouts.scaleMillis(2000);

    /** Not scaled, because it must fit into the timeout of a node's stop. */
    private static final long STOP_RETRY_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long STOP_RETRY_DELAY_MILLIS = 20;

    /** A log is purged only up to its last entry with data, and each later no-op entry keeps a record on every member's heap. */
    private static final int MAX_CONSECUTIVE_NO_OP_COUNT = 256;

    private final RatisMember member;
    private final RaftServer.Division division;
    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong callSequence = new AtomicLong();
    private final AtomicLong pendingBytes = new AtomicLong();
    private final AtomicInteger pendingCount = new AtomicInteger();
    private final Map<Long, CompletableFuture<RaftClientReply>> pendingRepliesByCallId = new ConcurrentHashMap<>();
    private final AtomicBoolean transferring = new AtomicBoolean();
    private final CoalescedRead<Long> noOps = new CoalescedRead<>(this::appendNoOp);
    private final CoalescedRead<Boolean> heartbeatRounds = new CoalescedRead<>(this::confirmTerm);
    private final LeadershipProofs proofs =
            new LeadershipProofs(this::commitNoOp, this::scheduleTask, System::nanoTime);

    /** Serial, because a deposed leader fails all its pending entries at once, which must not take a thread each. */
    private final InlineSerialExecutor failureExecutor;

    LeaderOperations(RatisMember member, RaftServer.Division division) {
        this.member = member;
        this.division = division;
        failureExecutor = new InlineSerialExecutor(member.getHost().pool(), member::reportFailure);
    }

    CompletableFuture<Bytes> appendEntry(Bytes entry) {
        return proofs.appendData(() -> submitEntry(entry));
    }

    private CompletableFuture<Bytes> submitEntry(Bytes entry) {
        if (!member.getAdapter().isLeading()) {
            // A member that is changing its term holds the lock below while it waits for the disk.
            return failedFuture(createNotLeaderError(null));
        }
        int length = entry.length();
        CompletableFuture<RaftClientReply> reply;
        // Ratis's server lock keeps the fragments consecutive and the term unchanged since the leadership check.
        synchronized (division) {
            if (!member.getAdapter().isLeading()) {
                return failedFuture(createNotLeaderError(null));
            }
            if (length > ReplicatedLog.MAX_ENTRY_BYTES
                    || pendingBytes.get() + length > ReplicatedLog.MAX_PENDING_BYTES
                    || pendingCount.get() >= ReplicatedLog.MAX_PENDING_ENTRIES) {
                return failedFuture(new ServiceException(
                        RaftError.LOG_LIMIT_EXCEEDED,
                        "Refused entryBytes=%d with pendingEntries=%d and pendingBytes=%d in %s."
                                .formatted(length, pendingCount.get(), pendingBytes.get(), member.getGroup())));
            }
            pendingBytes.addAndGet(length);
            pendingCount.incrementAndGet();
            List<ByteString> fragments = Fragments.splitEntry(entry);
            long lastIndex = division.getRaftLog().getNextIndex() + fragments.size() - 1;
            int submittedCount = 0;
            do {
                ByteString fragment = fragments.get(submittedCount++);
                reply = submitRecord(fragment, submittedCount == fragments.size() ? submittedCount : 0);
                // Nothing commits while the lock is held, so a completed reply is a refusal.
            } while (submittedCount < fragments.size() && !reply.isDone());
            if (division.getRaftLog().getNextIndex() > lastIndex) {
                member.getQuorumTracker()
                        .addEntry(new EntryId(division.getInfo().getCurrentTerm(), lastIndex), entry);
            }
        }
        return extractResult(reply.whenComplete((value, failure) -> {
            pendingBytes.addAndGet(-length);
            pendingCount.decrementAndGet();
        }));
    }

    /** Call it after Ratis has failed its requests at a step-down or a stop. It loses one that it is applying at that moment. */
    void failPendingRecords() {
        pendingRepliesByCallId.forEach((callId, reply) -> {
            pendingRepliesByCallId.keySet().remove(callId);
            reply.completeExceptionally(createNotLeaderError(null));
        });
    }

    /** Commits a record, because Ratis's own linearizable read can skip the quorum check on a deposed leader. */
    CompletableFuture<Long> commitNoOp() {
        return noOps.readValue();
    }

    CompletableFuture<Void> confirmLeadership() {
        long term = division.getInfo().getCurrentTerm();
        boolean isAtNoOpLimit = member.getAdapter().isLeading()
                && member.getAdapter().countRecordsAfterData() >= MAX_CONSECUTIVE_NO_OP_COUNT;
        if (!isAtNoOpLimit
                && member.getAppenders().stream()
                        .noneMatch(appender -> appender.getHealth().isDiskFull())) {
            return proofs.proveLeadership();
        }
        if (!member.getAdapter().isLeading()) {
            // The full follower can refuse the term's first entry indefinitely.
            return CompletableFuture.supplyAsync(
                            this::hasAppliedAllData, member.getHost().pool())
                    .thenCompose(isApplied -> isApplied ? requireTerm(term) : failedFuture(createNotLeaderError(null)));
        }
        // A ready leader has applied an entry of its own term, so its commit index covers those of earlier leaders.
        return division.getRaftLog().getLastCommittedIndex()
                        <= member.getAdapter().getAppliedIndex()
                ? requireTerm(term)
                : commitNoOp().thenAccept(appliedIndex -> {});
    }

    /**
     * Returns whether this member is elected and no unapplied record has data. An elected member's log has every committed entry,
     * so its state is then current whatever the commit index. Can block.
     */
    private boolean hasAppliedAllData() {
        if (!member.isRunning() || !division.getInfo().isLeader()) {
            return false;
        }
        long appliedIndex = member.getAdapter().getAppliedIndex();
        long lastIndex = member.getLastEntry().index();
        return lastIndex - appliedIndex <= ReplicatedLog.MAX_PENDING_ENTRIES
                && LongStream.rangeClosed(appliedIndex + 1, lastIndex)
                        .allMatch(index -> member.readRecord(index)
                                .getStateMachineLogEntry()
                                .getLogData()
                                .isEmpty());
    }

    /** Fails unless a majority accepts this leader in {@code term} after the call. */
    private CompletableFuture<Void> requireTerm(long term) {
        return heartbeatRounds.readValue().thenAccept(isConfirmed -> {
            if (!isConfirmed || division.getInfo().getCurrentTerm() != term) {
                throw createNotLeaderError(null);
            }
        });
    }

    CompletableFuture<Void> setMembers(List<Member> target) {
        return runBlocking(RaftError.MEMBERSHIP_CHANGE_FAILED, () -> {
            if (!target.contains(member.getHost().self())) {
                throw new IOException("the leader cannot remove itself; transfer leadership first");
            }
            // A newly elected Ratis leader leaves a joint configuration without committing it first. That is safe
            // only if every old majority intersects every new one, so each step changes one voter.
            addVoters(target);
            for (Member removed : listFollowersBySilence()) {
                if (!target.contains(removed)) {
                    removeVoter(removed);
                }
            }
            if (!Set.copyOf(listVoters()).equals(Set.copyOf(target))) {
                throw new IOException("voters=%s differ from target=%s".formatted(listVoters(), target));
            }
            commitConfiguration(target);
        });
    }

    CompletableFuture<Void> transferLeadership(NodeId target) {
        StateMachineAdapter adapter = member.getAdapter();
        if (!adapter.isLeading()) {
            return failedFuture(createNotLeaderError(null));
        }
        if (target.equals(member.getHost().self().id())) {
            return completedFuture(null);
        }
        return runBlocking(RaftError.LEADERSHIP_TRANSFER_FAILED, () -> {
            if (member.getAppenders().stream()
                    .noneMatch(appender -> appender.getMember().id().equals(target) && appender.canTakeOver())) {
                throw new IOException("target=%s is unreachable, behind or declines to lead".formatted(target));
            }
            if (!transferring.compareAndSet(false, true)) {
                throw new IOException("another transfer is in progress");
            }
            adapter.setSuspended(true);
            // On another thread, because an apply that waits for a slow disk must not delay the transfer.
            CompletableFuture<Void> announced = CompletableFuture.runAsync(
                    adapter::announceLeadership, member.getHost().pool());
            try {
                checkReply(division.getRaftServer()
                        .transferLeadership(createTransferRequest(RatisPeers.toPeerId(target))));
            } finally {
                // If this member still leads, its entries in flight must be applied before onLeaderReady.
                Futures.onCompletion(
                        CompletableFuture.allOf(announced, submitRecord(ByteString.EMPTY, 0)),
                        (ignored, failure) -> {
                            adapter.setSuspended(false);
                            transferring.set(false);
                            adapter.announceLeadership();
                        },
                        member.getHost().pool());
            }
        });
    }

    /** Transfers leadership to the most suitable follower that can take it, if there is one, or leaves it to an election. */
    CompletableFuture<Void> handOverLeadership() {
        return member.getAppenders().stream()
                .filter(PipelinedAppender::canTakeOver)
                .max(Comparator.comparing((PipelinedAppender appender) -> !member.getHost()
                                .stateProvider()
                                .isSlow(appender.getMember().id()))
                        .thenComparing(appender -> appender.getHealth().isStable())
                        .thenComparing(PipelinedAppender::getMatchIndex))
                .map(appender -> needsElection(appender)
                        ? stepDown(HAND_OVER_CAMPAIGN_DELAY)
                        : transferLeadership(appender.getMember().id()))
                .orElseGet(() -> completedFuture(null));
    }

    /**
     * Repeats {@link #handOverLeadership} while this member leads or campaigns and another voter may become able to take over. One
     * attempt does nothing just after an election, during another transfer, or while the followers' replies are late. Never fails.
     */
    CompletableFuture<Void> handOverBeforeStop() {
        return retryHandOver(System.nanoTime() + STOP_RETRY_WINDOW_NANOS);
    }

    /** Steps down, and sends no vote request for {@code campaignDelay}. */
    CompletableFuture<Void> stepDown(Duration campaignDelay) {
        member.deferCampaign(campaignDelay);
        return stepDown();
    }

    CompletableFuture<Void> stepDown() {
        return runBlocking(
                RaftError.LEADERSHIP_TRANSFER_FAILED,
                () -> checkReply(division.getRaftServer().transferLeadership(createTransferRequest(null))));
    }

    private CompletableFuture<Void> retryHandOver(long deadlineNanos) {
        if (!needsHandOver() || System.nanoTime() - deadlineNanos > 0) {
            return completedFuture(null);
        }
        return handOverLeadership()
                .exceptionally(failure -> null)
                .thenCompose(attempted -> needsHandOver()
                        ? new CompletableFuture<Long>()
                                .completeOnTimeout(deadlineNanos, STOP_RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS)
                                .thenCompose(this::retryHandOver)
                        : completedFuture(null));
    }

    private boolean needsHandOver() {
        return member.isRunning()
                && !division.getInfo().isFollower()
                && listVoters().stream().anyMatch(this::isPossibleSuccessor);
    }

    private boolean isPossibleSuccessor(Member voter) {
        return !voter.id().equals(member.getHost().self().id())
                && !member.getHost().rpc().isDisconnected(voter.address())
                && member.getAppenders().stream()
                        .noneMatch(appender -> appender.getMember().id().equals(voter.id())
                                && appender.getHealth().declinesLeadership());
    }

    /** Returns whether a transfer to {@code follower} cannot succeed. A stalled loop may never send it the last entries. */
    private boolean needsElection(PipelinedAppender follower) {
        return member.getHost().rpc().hasStalledLoop() || delaysConfiguration(follower) || hasUnappliedFirstEntry();
    }

    /**
     * Returns whether {@code follower} has synced the latest configuration and this leader has not. Every term starts with one,
     * and Ratis refuses a transfer until the leader's own disk lets it commit.
     */
    private boolean delaysConfiguration(PipelinedAppender follower) {
        long index = division.getRaftConf().getLogEntryIndex();
        return follower.getMatchIndex() >= index && division.getRaftLog().getFlushIndex() < index;
    }

    /** Returns whether the first entry of this term is committed, and only this leader's state machine keeps it from being ready. */
    private boolean hasUnappliedFirstEntry() {
        return division.getRaftLog().getLastCommittedIndex()
                        >= division.getRaftConf().getLogEntryIndex()
                && division.getInfo().isLeader()
                && !division.getInfo().isLeaderReady();
    }

    /** Requires a majority of both halves of a joint configuration. */
    private CompletableFuture<Boolean> confirmTerm() {
        RaftConfiguration configuration = division.getRaftConf();
        return Stream.of(configuration.getCurrentPeers(), configuration.getPreviousPeers())
                .filter(voters -> !voters.isEmpty())
                .map(voters -> HeartbeatRound.confirmMajority(member, RatisPeers.toMembers(voters), appender -> true))
                .reduce((first, second) -> first.thenCombine(second, Boolean::logicalAnd))
                .orElseGet(() -> completedFuture(false));
    }

    private void scheduleTask(Runnable task, long delayNanos) {
        PeriodicTasks.scheduleOnce(member.getHost().rpc().getControlLoop(), task, delayNanos, TimeUnit.NANOSECONDS);
    }

    private CompletableFuture<Long> appendNoOp() {
        if (!member.getAdapter().isLeading()) {
            return failedFuture(createNotLeaderError(null));
        }
        return extractResult(submitRecord(ByteString.EMPTY, 0))
                .thenApply(result -> member.getAdapter().getAppliedIndex());
    }

    /** Calls the division directly; RaftServer would hand the request to another thread and wait for it. */
    private CompletableFuture<RaftClientReply> submitRecord(ByteString data, int fragmentCount) {
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(division.getId())
                .setGroupId(division.getMemberId().getGroupId())
                .setCallId(Fragments.encodeCallId(callSequence.incrementAndGet(), fragmentCount))
                .setMessage(() -> data)
                .setType(RaftClientRequest.writeRequestType())
                .build();
        // A separate future, because Ratis asserts that only it completes its own. It is added first, so that no
        // step-down misses it.
        var reply = new CompletableFuture<RaftClientReply>();
        long callId = request.getCallId();
        pendingRepliesByCallId.put(callId, reply);
        BiConsumer<@Nullable RaftClientReply, @Nullable Throwable> completeReply = (value, failure) -> {
            pendingRepliesByCallId.keySet().remove(callId);
            if (failure == null) {
                reply.complete(value);
            } else {
                reply.completeExceptionally(failure);
            }
        };
        try {
            Futures.onCompletion(
                    ((RaftClientAsynchronousProtocol) division).submitClientRequestAsync(request), completeReply);
        } catch (IOException | RuntimeException e) {
            completeReply.accept(null, e);
        }
        return reply;
    }

    private CompletableFuture<Bytes> extractResult(CompletableFuture<RaftClientReply> pendingReply) {
        var extracted = new CompletableFuture<Bytes>();
        Futures.onCompletion(pendingReply, (reply, failure) -> {
            if (reply != null && reply.isSuccess() && reply.getMessage() instanceof StateMachineAdapter.Result result) {
                extracted.complete(result.value());
            } else {
                // Ratis fails requests under its server lock; a callback that takes the caller's lock there could
                // deadlock.
                Throwable cause = reply == null ? failure : reply.getException();
                failureExecutor.execute(true, () -> extracted.completeExceptionally(createNotLeaderError(cause)));
            }
        });
        return extracted;
    }

    private List<Member> listVoters() {
        return RatisPeers.toMembers(division.getRaftConf().getCurrentPeers());
    }

    /** Tries every missing member of {@code target} before it reports a failure, so that one cannot block the others. */
    private void addVoters(List<Member> target) throws IOException {
        List<String> failures = new ArrayList<>();
        for (Member added : target) {
            try {
                addVoter(added);
            } catch (IOException e) {
                failures.add("cannot add nodeId=%s: %s".formatted(added.id(), e.getMessage()));
            }
        }
        if (!failures.isEmpty()) {
            throw new IOException(String.join("; ", failures));
        }
    }

    private void addVoter(Member added) throws IOException {
        Set<Member> voters = new LinkedHashSet<>(listVoters());
        if (!voters.add(added)) {
            return;
        }
        // Ratis would wait for a silent member until its staging timeout, and refuse leadership transfers meanwhile.
        RaftProtocol.ProbeReply reply = RecoveryProbe.probeMember(
                        member.getHost(), member.getGroup().getGroupId(), added, false)
                .join();
        if (reply.report() == null) {
            throw new IOException("it is unreachable or has not opened the log");
        }
        member.getGroup().getSoleVoterGuard().checkAddition(added, reply.soleVoterEvidence());
        commitConfiguration(voters);
    }

    /** A configuration takes effect when it is appended, so one without a responding majority could not be undone. */
    private void removeVoter(Member removed) throws IOException {
        List<Member> voters = new ArrayList<>(listVoters());
        if (!voters.remove(removed)) {
            return;
        }
        if (!HeartbeatRound.confirmMajority(member, voters, PipelinedAppender::acceptsEntries)
                .join()) {
            throw new IOException("nodeId=%s stays, because no majority of the remaining voters=%s accepts entries"
                    .formatted(removed.id(), voters));
        }
        commitConfiguration(voters);
    }

    /** Returns the longest silent first, so that removing followers in this order keeps a quorum. */
    private List<Member> listFollowersBySilence() {
        return member.getAppenders().stream()
                .map(appender -> Map.entry(appender.getMember(), appender.getSilenceNanos()))
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private void commitConfiguration(Collection<Member> voters) throws IOException {
        checkReply(division.getRaftServer()
                .setConfiguration(new SetConfigurationRequest(
                        clientId,
                        division.getId(),
                        division.getMemberId().getGroupId(),
                        callSequence.incrementAndGet(),
                        RatisPeers.toPeers(voters))));
    }

    private TransferLeadershipRequest createTransferRequest(@Nullable RaftPeerId target) {
        return new TransferLeadershipRequest(
                clientId,
                division.getId(),
                division.getMemberId().getGroupId(),
                callSequence.incrementAndGet(),
                target,
                TRANSFER_TIMEOUT_MILLIS);
    }

    private static void checkReply(RaftClientReply reply) throws IOException {
        if (!reply.isSuccess()) {
            throw new IOException(reply.getException());
        }
    }

    private CompletableFuture<Void> runBlocking(RaftError code, CheckedRunnable<IOException> operation) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        operation.run();
                    } catch (IOException e) {
                        throw new ServiceException(
                                code, "%s in %s: %s".formatted(code, member.getGroup(), e.getMessage()), e);
                    }
                },
                member.getHost().pool());
    }

    private ServiceException createNotLeaderError(@Nullable Throwable cause) {
        return new ServiceException(
                RaftError.NOT_LEADER, "The member of %s is not the leader.".formatted(member.getGroup()), cause);
    }
}
