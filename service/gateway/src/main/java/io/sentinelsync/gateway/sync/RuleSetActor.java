package io.sentinelsync.gateway.sync;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.cluster.metadata.TokenPolicy;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.GatewayStatistics.ClientsAhead;
import io.sentinelsync.gateway.UserInspection;
import io.sentinelsync.gateway.auth.AuthenticatedUser;
import io.sentinelsync.gateway.protocol.StreamRequest;
import io.sentinelsync.rules.RequestContext;
import io.sentinelsync.stream.ObservedRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;

/**
 * All of a gateway's state for one rule set: its sessions, checkpoint requests and stream views. The state belongs to
 * one serial executor. Public methods are thread-safe and hand their work to it.
 */
public final class RuleSetActor {
    private static final int MAX_SAMPLED_LARGE_CONTEXT_BYTES = 4 << 20;
    private static final int MAX_RECENT_USER_COUNT = 200;
    private static final int MAX_RECENT_USER_BYTES = 1 << 20;

    /** The interval at which the owner must call {@link #onTimer}. */
    public static final Duration TICK_INTERVAL = Duration.ofMillis(100);

    /** The actor's load at its last tick. */
    public record Status(
            Map<StreamId, Integer> sessionsByStream,
            int pendingRequestCount,
            int bucketCount,
            Map<StreamId, Boolean> feedLiveness,
            Optional<ClientsAhead> clientsAhead) {}

    private final String name;
    private final SyncEnvironment environment;
    private final SessionScheduler scheduler;
    private final PageReadQueue pageReader;
    private final StreamRouter router;
    private final CheckpointRequests requests;
    private final AdmissionBounds admissionBounds;
    private final AdmissionQueue admissionQueue;
    private final RecentAnswers recentAnswers = new RecentAnswers();
    private final LeaseRenewer leaseRenewer = new LeaseRenewer();
    private final LargeResolutions largeResolutions;
    private final UserRateLimiter rateLimiter;
    private final UserWorkLimiter workLimiter;
    private final ListMultimap<Long, Session> sessionsByUser = ArrayListMultimap.create(16, 1);
    /** The highest reported operation ID of each session for which that ID is above the head of its stream. */
    private final Map<Session, Long> opIdsAboveHead = new LinkedHashMap<>();
    /** The request of each user who was recently admitted or refused by a hold, by user key. */
    private final Cache<Long, RequestContext> recentUsers = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_RECENT_USER_BYTES)
            .<Long, RequestContext>weigher((userKey, context) -> Math.max(
                    StreamRequest.estimateContextBytes(context), MAX_RECENT_USER_BYTES / MAX_RECENT_USER_COUNT))
            .build();

    private volatile Status status = new Status(Map.of(), 0, 0, Map.of(), Optional.empty());
    private boolean isClosed;

    /**
     * Starts following the rule set {@code routing}, which is a record of {@code metadata}.
     *
     * @param yieldingExecutor runs tasks on the thread of {@code executor}, after that thread's pending I/O
     */
    public static RuleSetActor start(
            RuleSetRecord routing,
            MetadataView metadata,
            SyncEnvironment environment,
            Executor executor,
            Executor yieldingExecutor) {
        var actor = new RuleSetActor(
                routing, environment, new SessionScheduler(executor, yieldingExecutor, environment.nanoClock()));
        actor.updateRouting(metadata);
        return actor;
    }

    private RuleSetActor(RuleSetRecord routing, SyncEnvironment environment, SessionScheduler scheduler) {
        this.name = routing.name();
        this.environment = environment;
        this.scheduler = scheduler;
        this.pageReader = new PageReadQueue(environment, scheduler);
        this.router = new StreamRouter(routing, environment, scheduler, new ViewListener());
        this.requests = new CheckpointRequests(environment, scheduler, router);
        this.admissionBounds = new AdmissionBounds(environment, scheduler, router, requests);
        this.admissionQueue = new AdmissionQueue(environment, scheduler, router);
        this.largeResolutions = new LargeResolutions(environment, scheduler);
        this.workLimiter = new UserWorkLimiter(environment.limits().maxWorkPerUserPerSecond());
        this.rateLimiter = new UserRateLimiter(
                environment.limits().maxRequestsPerUserPerSecond(),
                environment.nanoClock().getAsLong());
    }

    public String getName() {
        return name;
    }

    public TokenPolicy getTokenPolicy() {
        return router.getRouting().tokenPolicy();
    }

    public Status getStatus() {
        return status;
    }

    /** Makes the next {@link #updateRouting} apply whatever its version, which a restore of the metadata has lowered. */
    public void resetMetadataVersion() {
        scheduler.execute(router::resetMetadataVersion);
    }

    public void updateRouting(MetadataView metadata) {
        scheduler.execute(() -> applyRouting(metadata));
    }

    /** Opens a sync stream. Refusals are reported to {@code output}. The caller must close the session. */
    public Session openSession(AuthenticatedUser user, StreamRequest request, SessionOutput output) {
        var session = new Session(this, user, request, output);
        ClientOrigin origin = ClientOrigin.fromPositions(request.positions());
        // Registering first means that a checkpoint request is either below the heads read next or seen in the feed.
        scheduler.executeInBackground(() -> {
            try {
                registerSession(session, origin);
            } catch (RuntimeException e) {
                session.fail(ServiceException.from(e));
            }
        });
        return session;
    }

    /** Returns the ID of a checkpoint that includes every source write acknowledged before the call. */
    public CompletableFuture<Long> requestCheckpoint(long userKey) {
        var answer = new CompletableFuture<Long>();
        scheduler.execute(() -> {
            try {
                admitRequest(userKey);
                requests.addRequest(userKey, answer);
                router.getViews().forEach(view -> view.prioritizeUser(userKey, answer));
            } catch (RuntimeException e) {
                answer.completeExceptionally(e);
            }
        });
        return answer;
    }

    /** Counts {@code requestCount} requests against the user's rate limit, and fails if that exceeds it. */
    public CompletableFuture<Void> countRequests(long userKey, int requestCount) {
        return CompletableFuture.runAsync(
                () -> rateLimiter.countRequests(
                        userKey, requestCount, environment.nanoClock().getAsLong()),
                scheduler);
    }

    public CompletableFuture<UserInspection> inspectUser(NodeId nodeId, long userKey) {
        return CompletableFuture.supplyAsync(
                () -> {
                    long nowNanos = environment.nanoClock().getAsLong();
                    return UserInspection.withoutHistory(
                            nodeId,
                            sessionsByUser.get(userKey).stream()
                                    .map(session -> session.describeConnection(true))
                                    .toList(),
                            requests.inspectUser(userKey, nowNanos));
                },
                scheduler);
    }

    /**
     * Returns the requests of up to {@code maxCount} sessions. They are in the order of a hash of the user ID, so the time
     * of a connect does not bias the sample. Large contexts have a byte limit, which bounds the size of the result.
     */
    public CompletableFuture<List<RequestContext>> sampleUsers(int maxCount) {
        return CompletableFuture.supplyAsync(
                () -> {
                    List<RequestContext> sample = new ArrayList<>();
                    int largeContextBytes = 0;
                    for (Session session : sessionsByUser.values()) {
                        if (sample.size() == maxCount) {
                            break;
                        }
                        RequestContext context = session.getRequestContext();
                        int byteCount = StreamRequest.estimateContextBytes(context);
                        if (byteCount < StreamRequest.BYTES_PER_WEIGHT) {
                            sample.add(context);
                        } else if (largeContextBytes < MAX_SAMPLED_LARGE_CONTEXT_BYTES) {
                            sample.add(context);
                            largeContextBytes += byteCount;
                        }
                    }
                    return sample;
                },
                scheduler);
    }

    /** Returns the requests of the users who connected last, including those who have disconnected. */
    public CompletableFuture<List<RequestContext>> sampleRecentUsers() {
        return CompletableFuture.supplyAsync(
                () -> List.copyOf(recentUsers.asMap().values()), scheduler);
    }

    public void onTimer() {
        scheduler.execute(() -> {
            if (isClosed) {
                return;
            }
            closeSessionsIfRefused();
            admissionQueue.onTick(requests.detectBacklog(environment.nanoClock().getAsLong()));
            recentAnswers.onTick();
            router.onTick();
            pageReader.onTick();
            leaseRenewer.onTick(environment.nanoClock().getAsLong());
            admissionBounds.onTick(environment.nanoClock().getAsLong());
            requests.onTick(environment.nanoClock().getAsLong());
            workLimiter.onTick();
            largeResolutions.grantTurns();
            scheduler.onTick();
            Collection<StreamView> views = router.getViews();
            status = new Status(
                    views.stream()
                            .collect(Collectors.toMap(
                                    StreamView::getStreamId,
                                    view -> view.getSessions().size())),
                    requests.getPendingCount(),
                    views.stream().mapToInt(StreamView::getBucketCount).sum(),
                    views.stream().collect(Collectors.toMap(StreamView::getStreamId, StreamView::isLive)),
                    summarizeClientsAhead());
        });
    }

    /** Fails the pending checkpoint requests, so that their clients retry at another node. */
    public void failRequests(ServiceException failure) {
        scheduler.execute(() -> requests.failRequests(failure));
    }

    /** Fails all sessions and requests with {@code failure}, and closes the feeds. */
    public CompletableFuture<Void> close(ServiceException failure) {
        return CompletableFuture.runAsync(
                () -> {
                    isClosed = true;
                    failClients(failure);
                    router.getViews().forEach(StreamView::close);
                },
                scheduler);
    }

    SyncEnvironment getEnvironment() {
        return environment;
    }

    SessionScheduler getScheduler() {
        return scheduler;
    }

    PageReadQueue getPageReader() {
        return pageReader;
    }

    LeaseRenewer getLeaseRenewer() {
        return leaseRenewer;
    }

    StreamRouter getRouter() {
        return router;
    }

    LargeResolutions getLargeResolutions() {
        return largeResolutions;
    }

    UserWorkLimiter getWorkLimiter() {
        return workLimiter;
    }

    static long computeShareOfTick(long unitsPerSecond) {
        return Math.max(1, unitsPerSecond * TICK_INTERVAL.toMillis() / 1000);
    }

    /** Changes the reservation of {@code session}. Throws LIMIT_EXCEEDED if its user or the node has no room for an increase. */
    void resizeReservation(Session session, long newCount) {
        long increase = newCount - session.getReservedBucketCount();
        if (increase > 0) {
            checkUserMemory(session, increase);
        }
        environment.bucketBudget().resizeReservation(session.getReservedBucketCount(), newCount);
    }

    /** Throws LIMIT_EXCEEDED if the user's sessions, the rows of their lookups and {@code increase} exceed maxBucketsPerUser. */
    void checkUserMemory(Session session, long increase) {
        List<Session> sessions = sessionsByUser.get(session.getUserKey());
        long maxCount = environment.limits().maxBucketsPerUser();
        long reservedCount = increase
                + sessions.stream().mapToLong(Session::getReservedBucketCount).sum();
        // This sum counts a shared lookup once for each session, so it is a cheap upper bound.
        if (reservedCount
                        + sessions.stream()
                                .mapToLong(Session::getLookupBucketCount)
                                .sum()
                <= maxCount) {
            return;
        }
        long userCount = reservedCount
                + sessions.stream()
                        .flatMap(userSession -> userSession.getLookups().stream())
                        .distinct()
                        .mapToLong(BucketState::getReservedBucketCount)
                        .sum();
        if (userCount <= maxCount) {
            return;
        }
        if (!replaceEarlierSession(session)) {
            throw GatewayError.LIMIT_EXCEEDED.createException(
                    "The user's sync streams on this node would have bucketCount=%d, above maxBucketsPerUser=%d."
                            .formatted(userCount, maxCount));
        }
        checkUserMemory(session, increase);
    }

    /**
     * Ends the oldest session of the same device that precedes {@code session}, and returns whether there was one. A device that changes
     * networks leaves connections that stay open until TCP gives up. Cloned devices share a client ID, so this happens only at a limit.
     */
    private boolean replaceEarlierSession(Session session) {
        Optional<Session> earlier = sessionsByUser.get(session.getUserKey()).stream()
                .takeWhile(other -> other != session)
                .filter(session::hasSameClientId)
                .findFirst();
        earlier.ifPresent(
                replaced -> replaced.fail(
                        GatewayError.LIMIT_EXCEEDED.createException(
                                "The user has reached a limit on this node, and a later connection with the same client ID replaces this one.")));
        return earlier.isPresent();
    }

    void removeSession(Session session) {
        sessionsByUser.remove(session.getUserKey(), session);
        admissionQueue.removeSession(session);
        largeResolutions.removeSession(session);
        leaseRenewer.removeSession(session);
        opIdsAboveHead.remove(session);
    }

    private Optional<ClientsAhead> summarizeClientsAhead() {
        opIdsAboveHead
                .entrySet()
                .removeIf(
                        entry -> router.getRoutedView(entry.getKey()).getHead().checkpointId() >= entry.getValue());
        return opIdsAboveHead.entrySet().stream()
                .findFirst()
                .map(entry -> new ClientsAhead(
                        name,
                        opIdsAboveHead.size(),
                        UserInspection.truncateText(entry.getKey().getUser().userId()),
                        entry.getValue()));
    }

    private void admitRequest(long userKey) {
        if (isClosed) {
            throw GatewayError.GATEWAY_UNAVAILABLE.createException(
                    "This node no longer serves ruleSet=%s.".formatted(name));
        }
        Optional<ServiceException> refusal = environment.sentinel().findClientRefusal(name);
        if (refusal.isPresent()) {
            throw refusal.get();
        }
        rateLimiter.countRequests(userKey, 1, environment.nanoClock().getAsLong());
    }

    /** A hold can begin, or a rollback can route users to held rules, after a session was registered. */
    private void closeSessionsIfRefused() {
        environment.sentinel().findClientRefusal(name).ifPresent(this::failClients);
    }

    private void failClients(ServiceException failure) {
        requests.failRequests(failure);
        List.copyOf(sessionsByUser.values()).forEach(session -> session.fail(failure));
    }

    private void registerSession(Session session, ClientOrigin origin) {
        if (environment.sentinel().findClientRefusal(name).isPresent()) {
            // The checks of the deployment that ends a hold need users, and the hold admits none.
            recentUsers.put(session.getUserKey(), session.getRequestContext());
        }
        admitRequest(session.getUserKey());
        List<Session> userSessions = sessionsByUser.get(session.getUserKey());
        int maxConnections = environment.limits().maxConnectionsPerUser();
        while (userSessions.stream().mapToInt(Session::getWeight).sum() >= maxConnections) {
            if (!replaceEarlierSession(session)) {
                throw GatewayError.LIMIT_EXCEEDED.createException(
                        "The user has maxConnectionsPerUser=%d sync streams on this node; one with a large request counts as several."
                                .formatted(maxConnections));
            }
        }
        session.reserveMemory(0);
        userSessions.add(session);
        long answeredCheckpointId = recentAnswers.getCheckpointId(session.getUserKey());
        if (answeredCheckpointId > 0) {
            session.confirmCheckpoint(answeredCheckpointId);
        }
        admissionQueue.addSession(
                session,
                answeredCheckpointId > 0,
                () -> environment
                        .metadataReader()
                        .get()
                        .thenCompose(metadata -> origin.isForeign(name, metadata)
                                ? CompletableFuture.runAsync(() -> admitMovedSession(session, origin), scheduler)
                                : readHeadsAndAdmit(session, origin, metadata)));
    }

    private void confirmCheckpoint(Session session, long checkpointId) {
        session.confirmCheckpoint(checkpointId);
        admissionQueue.expediteSession(session);
    }

    /**
     * Admits a client that moves from another service or rule set once the heads cover what it may have seen or written there.
     * An older first checkpoint would revert the client's edits. That wait can be long, so the session has no slot meanwhile.
     */
    private void admitMovedSession(Session session, ClientOrigin origin) {
        admissionQueue.removeSession(session);
        Futures.onCompletion(
                requestCheckpoint(session.getUserKey()),
                (checkpointId, failure) -> {
                    if (failure != null) {
                        session.fail(ServiceException.from(failure));
                    } else if (!session.isClosed()) {
                        admissionQueue.addSession(
                                session,
                                true,
                                () -> environment
                                        .metadataReader()
                                        .get()
                                        .thenCompose(metadata -> readHeadsAndAdmit(session, origin, metadata)));
                    }
                },
                scheduler);
    }

    private CompletableFuture<Void> readHeadsAndAdmit(Session session, ClientOrigin origin, MetadataView metadata) {
        RuleSetRecord routing = metadata.get(RuleSetRecord.TABLE.getKey(name))
                .orElseThrow(() ->
                        GatewayError.RULE_SET_NOT_FOUND.createException("ruleSet=%s was deleted.".formatted(name)));
        return admissionBounds
                .readBound(metadata, routing, session.getUserKey())
                .thenAcceptAsync(
                        bound -> {
                            applyRouting(metadata);
                            long minimumCheckpointId =
                                    Math.max(bound.checkpointId(), origin.computeDeletedStreamBound(metadata));
                            router.admitSession(session, origin, minimumCheckpointId, bound.heads());
                            recentUsers.put(session.getUserKey(), session.getRequestContext());
                            // The bound was read after the connect, so a lagging feed cannot cause this condition.
                            if (origin.highestOpId() > minimumCheckpointId && !session.isClosed()) {
                                opIdsAboveHead.put(session, origin.highestOpId());
                            }
                        },
                        scheduler::executeInBackground);
    }

    private void applyRouting(MetadataView metadata) {
        closeSessionsIfRefused();
        TokenPolicy previousPolicy = getTokenPolicy();
        if (!isClosed && router.updateRouting(metadata)) {
            if (!getTokenPolicy().includesPolicy(previousPolicy)) {
                failSessionsOfRefusedTokens();
            }
            requests.reevaluateRequests();
            scheduleMisroutedSessions();
        }
    }

    private void failSessionsOfRefusedTokens() {
        for (Session session : List.copyOf(sessionsByUser.values())) {
            try {
                session.getUser().checkPolicy(name, getTokenPolicy());
            } catch (ServiceException e) {
                session.fail(e);
            }
        }
    }

    private void scheduleMisroutedSessions() {
        sessionsByUser.values().stream().filter(router::isMisrouted).forEach(Session::markMisrouted);
    }

    private final class ViewListener implements StreamView.Listener {
        @Override
        public void onRequests(StreamView view, List<ObservedRequest> observedRequests) {
            for (ObservedRequest request : observedRequests) {
                if (sessionsByUser.containsKey(request.userKey())) {
                    sessionsByUser
                            .get(request.userKey())
                            .forEach(session -> confirmCheckpoint(session, request.checkpointId()));
                }
                recentAnswers.addRequest(request);
                requests.observeRequest(view.getStreamId(), request);
                router.getCutoverRequests().observeRequest(view, request);
            }
        }

        @Override
        public void onGap(StreamView view) {
            view.getSessions()
                    .forEach(session -> session.requireCheckpoint(view.getHead().checkpointId()));
            requests.reevaluateRequests();
            requests.resendRequests(view.getStreamId());
        }

        @Override
        public void onStateChange() {
            requests.reevaluateRequests();
        }
    }
}
