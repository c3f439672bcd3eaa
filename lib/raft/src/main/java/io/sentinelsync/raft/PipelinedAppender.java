package io.sentinelsync.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.ratis.client.impl.ClientProtoUtils;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/**
 * Replicates the leader's log to one follower. It has no thread: requests are sent by the thread that appended the
 * entry, and replies are handled on the I/O thread.
 *
 * <p>It moves from PROBING (one empty request finds where the logs match) to STREAMING (a window of requests), back on
 * any failure, and to SNAPSHOTTING when the follower needs purged entries. Unlike Ratis's appenders it lets the match
 * index fall, which a follower with an old or empty disk requires.
 */
final class PipelinedAppender extends LogAppenderBase {
    private enum Mode {
        PROBING,
        STREAMING,
        SNAPSHOTTING
    }

    private static final int MAX_REQUEST_BYTES = 400_000;
    private static final int MAX_WINDOW_BYTES = 8 << 20;
    private static final int MAX_WINDOW_ENTRIES = 2048;

    /** Reading further behind the end of the log can load a segment from disk. */
    private static final int CACHED_ENTRY_COUNT = 4;

    private static final int MAX_LAG_TO_LEAD = 256;
    private static final Duration APPEND_TIMEOUT = FailureTimeouts.scaleMillis(10_000);
    private static final Duration HEARTBEAT_TIMEOUT = FailureTimeouts.scaleMillis(1000);
    private static final long HEARTBEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(60);
    private static final long MAX_SILENCE_NANOS =
            FailureTimeouts.scaleMillis(250).toNanos();
    private static final long MIN_CATCH_UP_NANOS = TimeUnit.SECONDS.toNanos(60);

    private final RatisMember member;
    private final Member target;
    private final RaftProtocol.Header header;
    private final RaftRpcRequestProto route;
    private final long term;
    private final InlineSerialExecutor executor;
    private final RemovalGate removalGate;
    private final FollowerHealth health = new FollowerHealth();
    private final RatisQuorumCheck ratisQuorumCheck;
    private final long createdAtNanos = System.nanoTime();
    private volatile long respondedAtNanos;
    private volatile boolean running;
    private volatile long purgeHoldEndNanos = System.nanoTime();
    private volatile Mode mode;

    // Confined to the executor.
    private RpcMethod<RaftProtocol.AppendRequest, RaftProtocol.AppendReply> windowMethod = RaftProtocol.APPEND;
    private long nextIndex;
    private long sentCommitIndex;
    private long lastHeartbeatNanos = System.nanoTime() - HEARTBEAT_INTERVAL_NANOS;
    private int generation;
    private int windowRequests;
    private int windowEntries;
    private int windowBytes;
    private boolean awaitingTick;
    private boolean blockingSendQueued;

    PipelinedAppender(RatisMember member, LeaderState leaderState, FollowerInfo follower) {
        super(member.getDivision(), leaderState, follower);
        RaftServer.Division division = member.getDivision();
        this.member = member;
        target = RatisPeers.toMember(follower.getPeer());
        header = member.createHeader(target);
        route = ClientProtoUtils.toRaftRpcRequestProtoBuilder(division.getMemberId(), follower.getId())
                .build();
        term = division.getInfo().getCurrentTerm();
        executor = new InlineSerialExecutor(member.getHost().pool(), member::reportFailure);
        removalGate = new RemovalGate(member, follower.getId());
        nextIndex = division.getRaftLog().getNextIndex();
        mode = leaderState.isFollowerBootstrapping(follower) ? Mode.PROBING : Mode.STREAMING;
        respondedAtNanos =
                createdAtNanos - follower.getLastRpcResponseTime().elapsedTime().toLong(TimeUnit.NANOSECONDS);
        ratisQuorumCheck = new RatisQuorumCheck(follower);
        if (mode == Mode.STREAMING) {
            ratisQuorumCheck.postponeCheck();
        }
        // Ratis promotes a joining member only after this.
        follower.setAttemptedToInstallSnapshot();
    }

    Member getMember() {
        return target;
    }

    FollowerHealth getHealth() {
        return health;
    }

    long getMatchIndex() {
        return getFollower().getMatchIndex();
    }

    /** Returns whether the follower is catching up before it enters the configuration. */
    boolean isJoining() {
        return getLeaderState().isFollowerBootstrapping(getFollower());
    }

    /** Returns whether the follower could become leader now without a noticeable pause. */
    boolean canTakeOver() {
        return health.canLead()
                && mode == Mode.STREAMING
                && !isJoining()
                && getSilenceNanos() < MAX_SILENCE_NANOS
                && getRaftLog().getLastCommittedIndex() - getMatchIndex() < MAX_LAG_TO_LEAD;
    }

    /** Returns whether the follower would acknowledge a new entry without a snapshot or more disk space. */
    boolean acceptsEntries() {
        return mode == Mode.STREAMING && !health.isDiskFull();
    }

    /** Sends a heartbeat, and completes with whether the follower accepts this leader's term. Never fails. */
    CompletableFuture<Boolean> confirmTerm() {
        return isRunning()
                ? callFollower(RaftProtocol.HEARTBEAT, createBody(EntryId.NONE, List.of()))
                        .thenApply(Optional::isPresent)
                : completedFuture(false);
    }

    /** Returns whether the follower receives a snapshot or replays the entries after one. */
    boolean holdsPurge() {
        return mode == Mode.SNAPSHOTTING || System.nanoTime() - purgeHoldEndNanos < 0;
    }

    /** Exceeds an election timeout before the first reply. */
    long getSilenceNanos() {
        return System.nanoTime() - respondedAtNanos;
    }

    /** Like {@link #getSilenceNanos}, but omits the time before this appender could send its first request. */
    long getUnansweredNanos() {
        return Math.min(getSilenceNanos(), System.nanoTime() - createdAtNanos);
    }

    void onTick() {
        executor.execute(false, () -> {
            awaitingTick = false;
            sendRequests(false);
            long idleNanos = Math.min(getSilenceNanos(), System.nanoTime() - lastHeartbeatNanos);
            if (idleNanos >= HEARTBEAT_INTERVAL_NANOS) {
                sendHeartbeat();
            }
        });
    }

    @Override
    public void start() {
        running = true;
        member.getAppenders().add(this);
        notifyLogAppender();
    }

    @Override
    public boolean isRunning() {
        DivisionInfo info = getServer().getInfo();
        return running && member.isRunning() && info.isLeader() && info.getCurrentTerm() == term;
    }

    @Override
    public CompletableFuture<LifeCycle.State> stopAsync() {
        running = false;
        member.getAppenders().remove(this);
        return completedFuture(LifeCycle.State.CLOSED);
    }

    @Override
    public void notifyLogAppender() {
        executor.execute(false, () -> sendRequests(false));
    }

    @Override
    public void run() {
        throw new UnsupportedOperationException("This appender has no thread");
    }

    @Override
    public long getCallId() {
        return 0;
    }

    @Override
    public Comparator<Long> getCallIdComparator() {
        return Comparator.naturalOrder();
    }

    private void sendRequests(boolean mayBlock) {
        if (awaitingTick || !isRunning()) {
            return;
        }
        if (mode == Mode.PROBING && windowRequests == 0) {
            sendProbe();
        }
        while (mode == Mode.STREAMING && windowBytes < MAX_WINDOW_BYTES && windowEntries < MAX_WINDOW_ENTRIES) {
            long unsentCount = getRaftLog().getNextIndex() - nextIndex;
            if (unsentCount > CACHED_ENTRY_COUNT && !mayBlock) {
                queueBlockingSend();
                return;
            }
            if (unsentCount <= 0 || !sendEntries(Math.min(unsentCount, MAX_WINDOW_ENTRIES))) {
                break;
            }
        }
        if (member.getGroup().getStateMachine().needsPromptFollowerApply() && hasUnsentCommit()) {
            sendHeartbeat();
        }
    }

    private void queueBlockingSend() {
        if (!blockingSendQueued) {
            blockingSendQueued = true;
            executor.execute(true, () -> {
                blockingSendQueued = false;
                sendRequests(true);
            });
        }
    }

    private void sendProbe() {
        EntryId previous = member.findEntryId(nextIndex - 1);
        if (previous != null) {
            sendInWindow(RaftProtocol.APPEND, previous, List.of(), 0);
        } else {
            sendSnapshot();
        }
    }

    /** Sends up to {@code maxCount} entries and returns false if it could send none. */
    private boolean sendEntries(long maxCount) {
        EntryId previous = member.findEntryId(nextIndex - 1);
        List<LogEntryProto> entries = new ArrayList<>();
        int byteCount = 0;
        try {
            while (previous != null && entries.size() < maxCount && byteCount < MAX_REQUEST_BYTES) {
                LogEntryProto entry = member.readRecord(nextIndex + entries.size());
                if (removalGate.isWithheld(entry)) {
                    break;
                }
                entries.add(entry);
                byteCount += entry.getSerializedSize();
            }
        } catch (ServiceException purged) {
            previous = null;
        }
        if (previous == null) {
            restartProbing(nextIndex);
            return false;
        }
        if (entries.isEmpty()) {
            return false;
        }
        var method = byteCount >= MAX_REQUEST_BYTES ? RaftProtocol.APPEND_BULK : RaftProtocol.APPEND;
        if (windowRequests > 0 && !method.equals(windowMethod)) {
            // Only requests on one connection stay in order.
            if (method.equals(RaftProtocol.APPEND_BULK)) {
                return false;
            }
            method = windowMethod;
        }
        nextIndex += entries.size();
        sendInWindow(method, previous, entries, byteCount);
        return true;
    }

    private void sendInWindow(
            RpcMethod<RaftProtocol.AppendRequest, RaftProtocol.AppendReply> method,
            EntryId previous,
            List<LogEntryProto> entries,
            int byteCount) {
        int entryCount = entries.size();
        windowMethod = method;
        windowRequests++;
        windowEntries += entryCount;
        windowBytes += byteCount;
        sendRequest(method, previous, entries, reply -> {
            windowRequests--;
            windowEntries -= entryCount;
            windowBytes -= byteCount;
            if (reply == null) {
                // A probe at the end of the log needs no snapshot, which a follower with a full disk would refuse.
                restartProbing(health.isDiskFull() ? Long.MAX_VALUE : nextIndex);
                awaitingTick = true;
            } else if (reply.getResult() == AppendResult.INCONSISTENCY) {
                restartProbing(reply.getNextIndex());
            } else {
                mode = Mode.STREAMING;
                recordMatch(previous.index() + entryCount);
            }
        });
    }

    private void sendHeartbeat() {
        if (!isRunning()) {
            return;
        }
        lastHeartbeatNanos = System.nanoTime();
        // A full follower refuses every probe, so only heartbeats tell it which of its entries are committed.
        boolean sendsCommitIndex = mode == Mode.STREAMING || (mode == Mode.PROBING && health.isDiskFull());
        EntryId matched = sendsCommitIndex ? member.findEntryId(getMatchIndex()) : null;
        sendRequest(RaftProtocol.HEARTBEAT, matched == null ? EntryId.NONE : matched, List.of(), reply -> {
            if (reply != null && reply.getResult() == AppendResult.INCONSISTENCY) {
                // A snapshot can have started since the heartbeat. Probing restarts at its end.
                if (mode != Mode.SNAPSHOTTING) {
                    restartProbing(reply.getNextIndex());
                }
            } else if (reply != null && isJoining()) {
                getLeaderState().onFollowerSuccessAppendEntries(getFollower());
            }
        });
    }

    /** {@code onReply} gets null after a failure, and is not called if probing has restarted meanwhile. */
    private void sendRequest(
            RpcMethod<RaftProtocol.AppendRequest, RaftProtocol.AppendReply> method,
            EntryId previous,
            List<LogEntryProto> entries,
            Consumer<@Nullable AppendEntriesReplyProto> onReply) {
        long commitIndex = getRaftLog().getLastCommittedIndex();
        long lastIndex = previous.index() + entries.size();
        sentCommitIndex = Math.max(sentCommitIndex, Math.min(commitIndex, Math.max(lastIndex, getMatchIndex())));
        AppendEntriesRequestProto body = createBody(previous, entries);
        // Checked after reading the log, which a newer leader may have overwritten.
        if (!isRunning()) {
            return;
        }
        int requestGeneration = generation;
        Futures.onSuccess(
                callFollower(method, body),
                accepted -> executor.execute(false, () -> {
                    if (requestGeneration == generation && isRunning()) {
                        onReply.accept(accepted.orElse(null));
                        sendRequests(false);
                    }
                }));
    }

    private AppendEntriesRequestProto createBody(EntryId previous, List<LogEntryProto> entries) {
        AppendEntriesRequestProto.Builder body = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(route)
                .setLeaderTerm(term)
                .setLeaderCommit(Math.min(getRaftLog().getLastCommittedIndex(), previous.index() + entries.size()))
                .setInitializing(getServer().getRaftConf().getPeer(getFollowerId()) == null)
                .addAllEntries(entries);
        if (!previous.equals(EntryId.NONE)) {
            body.setPreviousLog(
                    TermIndexProto.newBuilder().setTerm(previous.term()).setIndex(previous.index()));
        }
        return body.build();
    }

    /** Completes with the reply's body, or empty if the call fails or the follower refuses this leader. */
    private CompletableFuture<Optional<AppendEntriesReplyProto>> callFollower(
            RpcMethod<RaftProtocol.AppendRequest, RaftProtocol.AppendReply> method, AppendEntriesRequestProto body) {
        boolean durable = !method.equals(RaftProtocol.HEARTBEAT);
        var request = new RaftProtocol.AppendRequest(
                header, durable, member.getGroup().isUnverified(), member.getReplicatedIndex(), body);
        long sentNanos = System.nanoTime();
        return member.getHost()
                .rpc()
                .call(target.address(), method, request, durable ? APPEND_TIMEOUT : HEARTBEAT_TIMEOUT)
                .handle((reply, failure) -> {
                    health.recordOutcome(request, sentNanos, reply, failure);
                    return Optional.ofNullable(acceptReply(reply));
                });
    }

    /** Returns the reply's body if the follower accepts this leader. */
    private @Nullable AppendEntriesReplyProto acceptReply(RaftProtocol.@Nullable AppendReply reply) {
        if (reply == null) {
            return null;
        }
        if (reply.body().getResult() == AppendResult.NOT_LEADER) {
            member.getHost().pool().execute(() -> onFollowerTerm(reply.body().getTerm()));
            return null;
        }
        respondedAtNanos = System.nanoTime();
        if (isJoining()) {
            // Ratis promotes or gives up a joining member by this time.
            getFollower().updateLastRpcResponseTime();
        } else {
            ratisQuorumCheck.postponeCheck();
        }
        return reply.body();
    }

    private void recordMatch(long index) {
        getFollower().updateMatchIndex(index);
        getFollower().updateNextIndex(index + 1);
        member.getQuorumTracker().announceEntries();
        // The call wakes Ratis's commit thread. Ratis commits only what the leader has synced, and wakes that thread
        // after each
        // sync by itself. A joining member and a transfer of leadership advance with every reply.
        if (Math.min(index, getRaftLog().getFlushIndex()) > getRaftLog().getLastCommittedIndex()
                || isJoining()
                || !member.getAdapter().isLeading()) {
            getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        }
    }

    private boolean hasUnsentCommit() {
        return mode == Mode.STREAMING
                && Math.min(getRaftLog().getLastCommittedIndex(), getMatchIndex()) > sentCommitIndex;
    }

    private void restartProbing(long followerNextIndex) {
        generation++;
        removalGate.reset();
        mode = Mode.PROBING;
        windowRequests = 0;
        windowEntries = 0;
        windowBytes = 0;
        sentCommitIndex = -1;
        nextIndex = Math.min(followerNextIndex, getRaftLog().getNextIndex());
        if (nextIndex <= getMatchIndex()) {
            // The only FollowerInfo method that lowers the match index.
            getFollower().setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
        }
    }

    private void sendSnapshot() {
        if (getSilenceNanos() > MAX_SILENCE_NANOS) {
            return;
        }
        mode = Mode.SNAPSHOTTING;
        long startNanos = System.nanoTime();
        member.getHost().pool().execute(() -> {
            new RaftSnapshotSender(member, this, term).sendSnapshot();
            long nowNanos = System.nanoTime();
            purgeHoldEndNanos = nowNanos + Math.max(MIN_CATCH_UP_NANOS, nowNanos - startNanos);
            executor.execute(false, () -> {
                if (isRunning()) {
                    restartProbing(Long.MAX_VALUE);
                }
            });
        });
    }
}
