package io.sentinelsync.gateway.sync;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterables;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import io.sentinelsync.cluster.metadata.RuleSetRecord;
import io.sentinelsync.core.Backoff;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.gateway.GatewayError;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds a rule set's connecting sessions until they may start their reads. An SDK repeats a refused connect after a fixed delay,
 * but waits for an unanswered one, so a client in this queue costs one connection in 20 s.
 *
 * <ul>
 *   <li>A session needs one of the {@link AdmissionSlots}. When many wait, they start in batches at the ticks, and a batch shares
 *       its head reads, subscriptions and storage reads. {@link SlotAccount} keeps the batches large.
 *   <li>A session is urgent if its client waits for a confirmation. Urgent sessions have slots of their own, so neither kind can
 *       starve the other.
 *   <li>A session whose read of the metadata or of a head fails returns to the queue. Sessions of the same streams then start
 *       one at a time, until one succeeds.
 *   <li>While the stream works off a backlog, few sessions start.
 * </ul>
 *
 * <p>Each start reads the metadata and the heads anew, so the wait does not weaken I7. Confined to the actor's executor.
 */
final class AdmissionQueue {
    /** With the jitter, this is below the SDKs' shortest timeout of 30 s. */
    static final long MIN_WAIT_NANOS = SECONDS.toNanos(20);

    static final long MAX_JITTER_NANOS = SECONDS.toNanos(4);

    /** Still below that timeout, which the timeouts of the reads need not be. */
    private static final long MAX_START_NANOS = SECONDS.toNanos(26);

    /** A session whose bucket is unavailable must not keep out the others. This is the timeout of a storage read. */
    static final long SLOT_TIMEOUT_NANOS = SECONDS.toNanos(5);

    /** The actor and the stream's leader each process the subscriptions of a batch in one task. */
    static final int MAX_CONNECTS_PER_TICK = 500;

    /**
     * The nth second of a backlog starts n times this many sessions. The rate rises because a backlog that persists has another
     * cause than the connects, and must not keep clients out for good.
     */
    static final int BACKLOG_CONNECTS_PER_SECOND = 2;

    private static final int MAX_UNBATCHED_CONNECTS_PER_TICK = 2;
    private static final int MAX_UNBATCHED_URGENT_CONNECTS_PER_TICK = 4;
    private static final Backoff PROBE_BACKOFF =
            Backoff.createExponential(RuleSetActor.TICK_INTERVAL, 2, Duration.ofSeconds(1));

    /** The streams on which the admission of a user depends. */
    private record Route(StreamId routedStream, List<StreamId> possibleStreams) {}

    /** The last failure of a route, and the state of its probes. */
    private static final class Outage {
        ServiceException failure;
        Duration probeDelay = PROBE_BACKOFF.initial();
        long probeAtNanos;
        boolean isProbing;

        Outage(ServiceException failure, long nowNanos) {
            this.failure = failure;
            this.probeAtNanos = nowNanos;
        }
    }

    private static final class Entry {
        final Session session;
        final Supplier<CompletableFuture<?>> admission;
        final long sequence;
        final long queuedAtNanos;
        PriorityClass priorityClass;
        long startedAtNanos;

        /** The route under which the entry is queued; null unless it waits. */
        @Nullable
        Route queuedRoute;

        Entry(
                Session session,
                Supplier<CompletableFuture<?>> admission,
                long sequence,
                long nowNanos,
                PriorityClass priorityClass) {
            this.session = session;
            this.admission = admission;
            this.sequence = sequence;
            this.queuedAtNanos = nowNanos;
            this.priorityClass = priorityClass;
        }
    }

    private static final Comparator<Entry> ENTRY_ORDER = Comparator.comparingLong(entry -> entry.sequence);

    /** The urgent sessions, or the others. */
    private static final class PriorityClass {
        /** By route, so that a tick spends no time on the sessions that an outage blocks. */
        final SetMultimap<Route, Entry> waitingEntries =
                MultimapBuilder.hashKeys().treeSetValues(ENTRY_ORDER).build();

        final Set<Entry> slotHolders = new LinkedHashSet<>();
        final int maxUnbatchedCount;
        int arrivalCount;
        long backlogAllowance = Long.MAX_VALUE;

        PriorityClass(int maxUnbatchedCount) {
            this.maxUnbatchedCount = maxUnbatchedCount;
        }
    }

    private final AdmissionSlots slots;
    private final LongSupplier nanoClock;
    private final Executor actorExecutor;
    private final StreamRouter router;
    private final PriorityClass urgentClass = new PriorityClass(MAX_UNBATCHED_URGENT_CONNECTS_PER_TICK);
    private final PriorityClass otherClass = new PriorityClass(MAX_UNBATCHED_CONNECTS_PER_TICK);

    /** The sessions that are waiting, or reading the metadata and the heads. Oldest first. */
    private final Map<Session, Entry> entries = new LinkedHashMap<>();

    private final Map<Route, Outage> outages = new HashMap<>();

    /** Of {@link #otherClass} only, because an urgent session must not wait for the end of a pause. */
    private final SlotAccount account = new SlotAccount();

    /** The routing from which the waiting entries have their routes. */
    private RuleSetRecord queuedRouting;

    private long entryCount;
    private long backlogTickCount;
    private boolean hasWaitingEntries;

    AdmissionQueue(SyncEnvironment environment, Executor actorExecutor, StreamRouter router) {
        this.slots = environment.admissionSlots();
        this.nanoClock = environment.nanoClock();
        this.actorExecutor = actorExecutor;
        this.router = router;
        this.queuedRouting = router.getRouting();
    }

    /** Calls {@code admission} when {@code session} may start, and again after a failure that time can cure. Any other fails the session. */
    void addSession(Session session, boolean isUrgent, Supplier<CompletableFuture<?>> admission) {
        var entry =
                new Entry(session, admission, entryCount++, nanoClock.getAsLong(), isUrgent ? urgentClass : otherClass);
        entries.put(session, entry);
        enqueueEntry(entry);
    }

    /** Makes {@code session} urgent, unless it has started. */
    void expediteSession(Session session) {
        Entry entry = entries.get(session);
        if (entry != null && entry.priorityClass == otherClass && removeWaitingEntry(entry)) {
            entry.priorityClass = urgentClass;
            enqueueEntry(entry);
        }
    }

    void removeSession(Session session) {
        Entry entry = entries.remove(session);
        if (entry != null) {
            removeWaitingEntry(entry);
            entry.priorityClass.slotHolders.remove(entry);
            updateDemand();
        }
    }

    /** {@code hasBacklog} tells whether the stream makes progress but is behind the source. */
    void onTick(boolean hasBacklog) {
        long nowNanos = nanoClock.getAsLong();
        failExpiredSessions(nowNanos);
        long ticksPerSecond = Duration.ofSeconds(1).dividedBy(RuleSetActor.TICK_INTERVAL);
        for (PriorityClass priorityClass : List.of(urgentClass, otherClass)) {
            if (!hasBacklog) {
                priorityClass.backlogAllowance = Long.MAX_VALUE;
            } else if (backlogTickCount % ticksPerSecond == 0) {
                priorityClass.backlogAllowance = BACKLOG_CONNECTS_PER_SECOND * (1 + backlogTickCount / ticksPerSecond);
            }
            // The carried-over count keeps a sustained burst fully batched.
            priorityClass.arrivalCount = Math.max(
                    0,
                    Math.min(
                            priorityClass.arrivalCount - priorityClass.maxUnbatchedCount,
                            priorityClass.maxUnbatchedCount));
            releaseSlots(priorityClass, nowNanos);
            startSessions(priorityClass, nowNanos);
        }
        backlogTickCount = hasBacklog ? backlogTickCount + 1 : 0;
        if (entries.isEmpty()) {
            outages.clear();
        }
        updateDemand();
    }

    private void enqueueEntry(Entry entry) {
        PriorityClass priorityClass = entry.priorityClass;
        addWaitingEntry(entry);
        if (++priorityClass.arrivalCount <= priorityClass.maxUnbatchedCount
                && priorityClass.waitingEntries.size() == 1) {
            startSessions(priorityClass, nanoClock.getAsLong());
        }
        updateDemand();
    }

    private void addWaitingEntry(Entry entry) {
        entry.queuedRoute = getRoute(entry);
        entry.priorityClass.waitingEntries.put(entry.queuedRoute, entry);
    }

    private boolean removeWaitingEntry(Entry entry) {
        Route route = entry.queuedRoute;
        entry.queuedRoute = null;
        return route != null && entry.priorityClass.waitingEntries.remove(route, entry);
    }

    private void updateQueuedRoutes() {
        if (!queuedRouting.equals(router.getRouting())) {
            queuedRouting = router.getRouting();
            for (Entry entry : entries.values()) {
                if (removeWaitingEntry(entry)) {
                    addWaitingEntry(entry);
                }
            }
        }
    }

    /** Returns the entries that may start, oldest first. A route with an outage has at most its probe among them. */
    private Iterable<Entry> selectStartableEntries(PriorityClass priorityClass, long nowNanos) {
        List<Iterable<Entry>> queues = new ArrayList<>();
        priorityClass.waitingEntries.asMap().forEach((route, queue) -> {
            Iterable<Entry> openEntries = Iterables.filter(queue, entry -> !entry.session.isClosed());
            Outage outage = outages.get(route);
            if (outage == null) {
                queues.add(openEntries);
            } else if (!outage.isProbing && nowNanos - outage.probeAtNanos >= 0) {
                queues.add(Iterables.limit(openEntries, 1));
            }
        });
        return Iterables.mergeSorted(queues, ENTRY_ORDER);
    }

    private void updateDemand() {
        boolean isWaiting = !urgentClass.waitingEntries.isEmpty() || !otherClass.waitingEntries.isEmpty();
        if (isWaiting != hasWaitingEntries) {
            hasWaitingEntries = isWaiting;
            slots.recordWaiting(isWaiting);
        }
    }

    private void releaseSlots(PriorityClass priorityClass, long nowNanos) {
        Set<Entry> holders = priorityClass.slotHolders;
        int heldCount = holders.size();
        long oldestAgeNanos = heldCount == 0 ? 0 : nowNanos - holders.iterator().next().startedAtNanos;
        boolean hasReleasedSlot = holders.removeIf(
                entry -> !entry.session.isStarting() || nowNanos - entry.startedAtNanos >= SLOT_TIMEOUT_NANOS);
        if (priorityClass == otherClass) {
            account.onTick(slots.getShare(), heldCount, oldestAgeNanos, hasReleasedSlot);
        }
    }

    private void startSessions(PriorityClass priorityClass, long nowNanos) {
        if (priorityClass.waitingEntries.isEmpty()) {
            return;
        }
        int share = slots.getShare();
        int freeCount =
                (priorityClass == otherClass ? account.getLimit(share) : share) - priorityClass.slotHolders.size();
        long maxCount = Math.min(priorityClass.backlogAllowance, MAX_CONNECTS_PER_TICK);
        List<Runnable> starts = new ArrayList<>();
        updateQueuedRoutes();
        for (Entry entry : selectStartableEntries(priorityClass, nowNanos)) {
            Outage outage = findOutage(entry);
            if (starts.size() >= maxCount) {
                break;
            }
            if (starts.size() >= freeCount) {
                slots.recordExhaustion();
                break;
            }
            if (outage != null) {
                outage.isProbing = true;
            }
            starts.add(() -> startSession(entry, outage, nowNanos));
        }
        priorityClass.backlogAllowance -= starts.size();
        starts.forEach(Runnable::run);
    }

    /** {@code probedOutage} is null unless the session is a probe. */
    private void startSession(Entry entry, @Nullable Outage probedOutage, long nowNanos) {
        removeWaitingEntry(entry);
        entry.priorityClass.slotHolders.add(entry);
        entry.startedAtNanos = nowNanos;
        Route route = getRoute(entry);
        Futures.onCompletion(
                Futures.composeAsync(() -> entry.admission.get().thenRun(() -> {}), Runnable::run),
                (ignored, failure) -> {
                    if (probedOutage != null) {
                        probedOutage.isProbing = false;
                        probedOutage.probeDelay = PROBE_BACKOFF.computeNext(probedOutage.probeDelay);
                        probedOutage.probeAtNanos = nowNanos + probedOutage.probeDelay.toNanos();
                    }
                    if (failure != null) {
                        handleFailure(entry, route, ServiceException.from(failure));
                    } else {
                        entries.remove(entry.session, entry);
                        // The read has succeeded, even if its session has expired or closed meanwhile.
                        outages.remove(route);
                    }
                },
                actorExecutor);
    }

    private void handleFailure(Entry entry, Route route, ServiceException failure) {
        if (!GatewayError.isFromOtherModule(failure) || ServiceException.hasCode(failure, CoreError.INTERNAL_ERROR)) {
            entry.session.fail(failure);
            return;
        }
        outages.computeIfAbsent(route, unused -> new Outage(failure, nanoClock.getAsLong())).failure = failure;
        if (entry.equals(entries.get(entry.session))) {
            entry.priorityClass.slotHolders.remove(entry);
            addWaitingEntry(entry);
            updateDemand();
        }
    }

    /**
     * A session that has started gets until {@link #MAX_START_NANOS}, unless it only probes an outage: in a long queue, every session is about to expire at its
     * start. The jitter keeps clients that connected together from returning together.
     */
    private void failExpiredSessions(long nowNanos) {
        List<Entry> expiredEntries = entries.values().stream()
                .takeWhile(entry -> nowNanos - entry.queuedAtNanos >= MIN_WAIT_NANOS)
                .filter(entry -> nowNanos - entry.queuedAtNanos
                        >= MIN_WAIT_NANOS + Math.floorMod(entry.session.getUserKey(), MAX_JITTER_NANOS))
                .filter(entry -> entry.queuedRoute != null
                        || findOutage(entry) != null
                        || nowNanos - entry.queuedAtNanos >= MAX_START_NANOS)
                .toList();
        for (Entry entry : expiredEntries) {
            Outage outage = findOutage(entry);
            entry.session.fail(
                    outage != null
                            ? outage.failure
                            : GatewayError.GATEWAY_UNAVAILABLE.createException(
                                    "This node is overloaded: the connect has waited for %d s among waitingCount=%d others. Retry the request."
                                            .formatted(
                                                    NANOSECONDS.toSeconds(nowNanos - entry.queuedAtNanos),
                                                    entries.size() - 1)));
        }
    }

    private @Nullable Outage findOutage(Entry entry) {
        return outages.isEmpty() ? null : outages.get(getRoute(entry));
    }

    private Route getRoute(Entry entry) {
        long userKey = entry.session.getUserKey();
        return new Route(
                router.getRouting().getRoutedStream(userKey),
                router.getRouting().getPossibleStreams(userKey));
    }
}
