package io.sentinelsync.raft;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.util.concurrent.RateLimiter;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.MemoryBudget;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcMethod;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Routes Raft messages to a node's logs and gives them one timer and one thread pool. */
final class RatisHost implements RaftHost {
    /** {@link Rpc#register}, or a wrapper that intercepts the messages. */
    interface HandlerRegistry {
        <Q, R> void register(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler);
    }

    private static final long TICK_MILLIS = 50;
    private static final Duration LOG_PROBE_TIMEOUT = Duration.ofSeconds(10);

    /** A log uses one or two threads, and about ten during an election or a snapshot transfer. */
    private static final int MAX_THREAD_COUNT = 512;

    private static final double SNAPSHOT_BYTES_PER_SECOND = 100e6;

    private final Path directory;
    private final HostContext context;
    private final Map<Long, RatisLog> logs = new ConcurrentHashMap<>();
    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("raft-timer"));

    /** The timer starts with the first log, because a node that is only a gateway usually has none. */
    @GuardedBy("this")
    private boolean isTicking;

    RatisHost(
            NodeId nodeId,
            Path directory,
            Rpc rpc,
            ClusterStateProvider stateProvider,
            Consumer<Throwable> onFatalError) {
        this.directory = directory;
        context = new HostContext(
                new Member(nodeId, rpc.getAddress()),
                rpc,
                stateProvider,
                onFatalError,
                createPool(MAX_THREAD_COUNT),
                RateLimiter.create(SNAPSHOT_BYTES_PER_SECOND),
                () -> RatisSettings.computeSegmentBytes(MemoryBudget.getHeapBytes(), logs.size()),
                () -> RatisSettings.computeRetainedEntryCount(MemoryBudget.getHeapBytes(), logs.size()),
                new CopyOnWriteArrayList<>(),
                MemoryBudget.createOversizedItemBudget(),
                new AtomicBoolean(true),
                new LocalDelayTracker(Duration.ofMillis(TICK_MILLIS)));
        registerHandlers(rpc::register);
    }

    /**
     * Returns a pool that reuses an idle thread before it starts one, and queues tasks once {@code maxThreadCount} are busy.
     * It is never shut down, so that late callbacks can still run; idle threads end by themselves.
     */
    static Executor createPool(int maxThreadCount) {
        ThreadFactory threads = DaemonThreads.createFactory("raft-%d");
        int halfCount = maxThreadCount / 2;
        // A ThreadPoolExecutor either reuses idle threads first or has a queue, so there is one of each kind.
        var overflow = new ThreadPoolExecutor(
                halfCount, halfCount, 10, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), threads);
        overflow.allowCoreThreadTimeOut(true);
        return new ThreadPoolExecutor(
                0,
                halfCount,
                10,
                TimeUnit.SECONDS,
                new SynchronousQueue<>(),
                threads,
                (task, pool) -> overflow.execute(task));
    }

    void registerHandlers(HandlerRegistry registry) {
        for (var method : List.of(RaftProtocol.HEARTBEAT, RaftProtocol.APPEND, RaftProtocol.APPEND_BULK)) {
            registry.register(method, request -> getDispatcher(request.header()).handleAppend(request));
        }
        registry.register(
                RaftProtocol.VOTE, request -> getDispatcher(request.header()).handleVote(request));
        registry.register(
                RaftProtocol.START_ELECTION,
                request -> getDispatcher(request.header()).handleElection(request));
        registry.register(
                RaftProtocol.WRITE_CHUNK,
                request -> getDispatcher(request.header()).handleChunk(request));
        registry.register(
                RaftProtocol.INSTALL_SNAPSHOT,
                request -> getDispatcher(request.header()).handleInstall(request));
        registry.register(RaftProtocol.PROBE, this::handleProbe);
    }

    @Override
    public synchronized ReplicatedLog openLog(
            long groupId, List<Member> members, boolean founding, LogStateMachine stateMachine) {
        checkState(!timer.isShutdown(), "The host is closed");
        checkState(findLog(groupId).isEmpty(), "groupId=%s is already open", groupId);
        checkArgument(
                !founding || members.contains(context.self()),
                "The founders %s lack this node, %s",
                members,
                context.self());
        var group = new GroupContext(context, groupId, new LogDirectory(directory, groupId), stateMachine);
        if (!isTicking) {
            isTicking = true;
            PeriodicTasks.scheduleTask(timer, this::runTick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
        }
        try {
            var log = new RatisLog(group, members, founding);
            logs.put(groupId, log);
            return log;
        } catch (IOException e) {
            throw group.createFailure(e);
        }
    }

    @Override
    public synchronized void deleteLog(long groupId) {
        RatisLog log = logs.remove(groupId);
        if (log != null) {
            log.close();
        }
        var groupDirectory = new LogDirectory(directory, groupId);
        try {
            groupDirectory.deleteFiles();
        } catch (IOException e) {
            throw new ServiceException(RaftError.LOG_FAILED, "Cannot delete %s: %s".formatted(groupDirectory, e), e);
        }
    }

    @Override
    public Optional<ReplicatedLog> findLog(long groupId) {
        return Optional.ofNullable(findOpenLog(groupId));
    }

    @Override
    public VoterHistory getVoterHistory(long groupId) {
        RatisLog log = findOpenLog(groupId);
        return log == null ? VoterHistory.UNKNOWN : log.getVoterHistory();
    }

    @Override
    public CompletableFuture<Boolean> hasLostMajority(long groupId, List<Member> remainingMembers) {
        return MajorityLossCheck.probeMembers(context, groupId, remainingMembers);
    }

    @Override
    public CompletableFuture<Boolean> hasIntactLog(long groupId, Member member) {
        var request = new RaftProtocol.ProbeRequest(groupId, context.self(), false);
        return context.rpc()
                .call(member.address(), RaftProtocol.PROBE, request, LOG_PROBE_TIMEOUT)
                .thenApply(reply -> reply.report() != null && reply.report().intact())
                .exceptionally(failure -> false);
    }

    @Override
    public CompletableFuture<Boolean> hasOpenLog(long groupId, Member member) {
        return RecoveryProbe.probeMember(context, groupId, member, false).thenApply(reply -> reply.report() != null);
    }

    @Override
    public Set<Long> listStoredGroups() {
        String[] names = directory.toFile().list((parent, name) -> name.matches("[0-9a-f]{1,16}"));
        return names == null
                ? Set.of()
                : Arrays.stream(names)
                        .map(name -> Long.parseUnsignedLong(name, 16))
                        .collect(Collectors.toSet());
    }

    @Override
    public void addSeenIndexSource(LongUnaryOperator seenIndexByGroup) {
        context.seenIndexSources().add(seenIndexByGroup);
    }

    @Override
    public long sampleSyncDelayNanos() {
        return listOpenLogs().mapToLong(RatisLog::sampleSyncDelayNanos).max().orElse(0);
    }

    @Override
    public CompletableFuture<Void> handOverLeadership() {
        context.acceptsLeadership().set(false);
        return CompletableFuture.allOf(listOpenLogs()
                .map(log -> log.handOverBeforeStop().exceptionally(failure -> null))
                .toArray(CompletableFuture<?>[]::new));
    }

    @Override
    public synchronized void close() {
        timer.shutdown();
        logs.values().stream()
                .map(log -> CompletableFuture.runAsync(log::close, context.pool()))
                .toList()
                .forEach(CompletableFuture::join);
        logs.clear();
    }

    private void runTick() {
        List<PipelinedAppender> appenders =
                listOpenLogs().flatMap(RatisLog::listAppenders).toList();
        try {
            // One task sends the heartbeats of all groups, so that those to one peer share one write.
            context.rpc().getLivenessLoop().execute(() -> {
                context.localDelays().recordTick(System.nanoTime());
                appenders.forEach(PipelinedAppender::onTick);
            });
        } catch (RejectedExecutionException e) {
            // This node is stopping, and sends no more messages.
        }
        listOpenLogs().forEach(RatisLog::onTick);
    }

    private CompletableFuture<RaftProtocol.ProbeReply> handleProbe(RaftProtocol.ProbeRequest request) {
        RatisLog log = findOpenLog(request.groupId());
        long seenIndex = context.getSeenIndex(request.groupId());
        return log == null
                ? completedFuture(RaftProtocol.ProbeReply.createWithoutLog(seenIndex))
                : log.handleProbe(request, seenIndex);
    }

    private Stream<RatisLog> listOpenLogs() {
        return logs.values().stream().filter(log -> !log.isClosed());
    }

    private @Nullable RatisLog findOpenLog(long groupId) {
        RatisLog log = logs.get(groupId);
        return log == null || log.isClosed() ? null : log;
    }

    private MessageDispatcher getDispatcher(RaftProtocol.Header header) {
        RatisLog log = findOpenLog(header.groupId());
        if (log == null) {
            throw new ServiceException(
                    RaftError.LOG_CLOSED,
                    "group=%x is not open on nodeId=%s."
                            .formatted(header.groupId(), context.self().id()));
        }
        return log.getDispatcher();
    }
}
