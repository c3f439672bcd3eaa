package io.sentinelsync.stream.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.feed.FeedProtocol.MemberRole;
import io.sentinelsync.stream.feed.FeedProtocol.Open;
import io.sentinelsync.stream.feed.FeedProtocol.Push;
import io.sentinelsync.stream.feed.FeedProtocol.Update;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Connects the production {@link BucketFilter} and {@link BucketSubscription} through two queues, so that a simulation
 * chooses the order of their steps. Confined to the feed's executor, except for {@link #signalEntries} and {@link #close}.
 */
public final class InMemoryBucketFeed implements BucketFeed {
    /** The simulation around the feed. */
    public interface Environment {
        /** Returns the entries by their index, starting with one that has {@link StreamHead#INITIAL}. */
        List<FeedEntry> getLog();

        /** Runs {@code step} later on the feed's executor, while the log does not change. */
        void scheduleStep(Runnable step);

        /** Returns whether this step loses the connection or skips the backlog. */
        boolean drawFault();

        boolean isReachable();
    }

    private static final Address SUBSCRIBER = new Address("gateway", 1);

    private final Environment environment;
    private final Random random;
    private final BucketListener listener;
    private final BucketFilter filter;
    private final Deque<Update> updates = new ArrayDeque<>();
    private final Deque<Push> pushes = new ArrayDeque<>();
    private final AtomicBoolean isStepScheduled = new AtomicBoolean();
    private BucketSubscription subscription;
    private StreamHead deliveredHead;
    private boolean hasFilterChanged;
    private long nowNanos;
    private volatile boolean isClosed;

    public InMemoryBucketFeed(ShardId shardId, Environment environment, Random random, BucketListener listener) {
        this.environment = environment;
        this.random = random;
        this.listener = listener;
        filter = new BucketFilter(shardId, () -> {
            hasFilterChanged = true;
            signalEntries();
        });
    }

    /** Runs steps until the listener has the whole log and every acknowledgement. */
    public void signalEntries() {
        if (!isClosed && !isStepScheduled.getAndSet(true)) {
            environment.scheduleStep(this::runStep);
        }
    }

    @Override
    public void addBuckets(Collection<String> added) {
        filter.addBuckets(added);
    }

    @Override
    public void removeBuckets(Collection<String> removed) {
        filter.removeBuckets(removed);
    }

    @Override
    public void prioritizeUser(long userKey) {
        filter.prioritizeUser(userKey);
    }

    @Override
    public void releaseUser(long userKey) {
        assertThat(filter.isPrioritized(userKey))
                .as("userKey=%d is prioritized", userKey)
                .isTrue();
        filter.releaseUser(userKey);
    }

    @Override
    public boolean isLive() {
        return environment.isReachable();
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private void runStep() {
        isStepScheduled.set(false);
        List<Runnable> steps = isClosed ? List.of() : listPossibleSteps();
        if (!steps.isEmpty()) {
            steps.get(random.nextInt(steps.size())).run();
            signalEntries();
        }
    }

    private List<Runnable> listPossibleSteps() {
        List<FeedEntry> log = environment.getLog();
        if (subscription == null || !hasPosition(log, subscription.getPosition())) {
            return List.of(this::openSubscription);
        }
        StreamHead lastHead = Iterables.getLast(log).head();
        List<Runnable> steps = new ArrayList<>();
        if (hasFilterChanged) {
            steps.add(this::sendUpdate);
        }
        if (!updates.isEmpty()) {
            steps.add(() -> subscription.applyUpdate(updates.remove()));
        }
        if (!pushes.isEmpty()) {
            steps.add(this::deliverPush);
        }
        if (!subscription.getPosition().equals(lastHead.position())) {
            steps.add(() -> sendEntry(log.get((int) subscription.getPosition().index() + 1)));
        } else if (pushes.isEmpty() && !lastHead.equals(deliveredHead)) {
            // The end of the pacing, or a heartbeat.
            steps.add(subscription::flushEntries);
        }
        return !steps.isEmpty() && environment.drawFault()
                ? List.of(this::openSubscription, () -> subscription.sendGap(lastHead))
                : steps;
    }

    /** The messages of the previous subscription that are in transit are lost. */
    private void openSubscription() {
        updates.clear();
        pushes.clear();
        if (deliveredHead != null && !hasPosition(environment.getLog(), deliveredHead.position())) {
            deliveredHead = null;
        }
        subscription = new BucketSubscription(
                new Open(filter.takeAll(0, 0), SUBSCRIBER, deliveredHead),
                position -> new MemberRole(true, true),
                pushes::add,
                nowNanos);
        subscription.sendFirstMessage(Iterables.getLast(environment.getLog()).head());
    }

    /** Returns false if the log has lost a suffix that includes {@code position}. A member then sends a gap. */
    private static boolean hasPosition(List<FeedEntry> log, LogPosition position) {
        return position.index() < log.size()
                && log.get((int) position.index()).head().position().equals(position);
    }

    private void sendUpdate() {
        hasFilterChanged = false;
        updates.add(filter.takeChanges(0, 0));
    }

    /** The random time between entries makes the pacing merge some of them. */
    private void sendEntry(FeedEntry entry) {
        nowNanos += TimeUnit.MILLISECONDS.toNanos(random.nextInt(60));
        subscription.sendEntry(entry, entry.operations(), nowNanos);
    }

    private void deliverPush() {
        Push push = pushes.remove();
        deliveredHead = push.entry().head();
        filter.deliverPush(push, listener);
    }
}
