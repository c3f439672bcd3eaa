package io.sentinelsync.sentinel.protocol;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.sentinel.Registration;
import io.sentinelsync.sentinel.RoundOrder;
import io.sentinelsync.sentinel.RoundReport;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.source.CatalogExpectation;
import io.sentinelsync.source.Round;
import io.sentinelsync.source.RoundRequest;
import io.sentinelsync.source.RoundResult;
import io.sentinelsync.source.SentinelStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Orders rounds and bumps (I13). A stamp that needs a round joins only a bump whose round started after that stamp had arrived. A bump
 * takes the latest round that has finished, and each round covers all waiting requests. Until a stream registers an expectation, as
 * it never does on MongoDB, no stamp waits. Not thread-safe.
 *
 * <p>After a bump with checkpoint requests, the scheduler adds round requests for their streams itself. That <em>follow-up</em> checks that bump,
 * and the next bump is the barrier. A checkpoint request needs a round before its own bump only if its rules can select a new collection.
 * Below feature level 7 there is no follow-up, and every checkpoint request needs a round.
 *
 * <p>On a sharded source, every stamp needs a round, and a round also follows each bump. One round can serve both purposes.
 */
public final class RoundScheduler {
    private static final long EXPIRY_NANOS = 3 * Registration.REFRESH_INTERVAL.toNanos();

    /** Beyond this, the streams with the oldest registrations check the source themselves. */
    private static final int MAX_REGISTRATION_COUNT = 4096;

    /** A round lasts up to about as long as three bumps. This bounds both the running rounds and those that start between two bumps. */
    private static final int MAX_ROUND_COUNT = 3;

    /** Bounds the keys that a round reads for streams without a request. */
    private static final int MAX_SHARING_COUNT = 64;

    /** A round for the requests through the sequence number {@code lastSequence}. It follows the acknowledgement of {@code followedBump}. */
    public record StartedRound(
            RoundRequest request,
            long lastSequence,
            @Nullable WrittenBump followedBump,
            long startNanos) {}

    /** An acknowledged bump, and the generation of the connection before it was sent. */
    public record WrittenBump(SentinelId id, long connectionGeneration) {}

    /** The stamps of one bump, the round that followed those which need one, and the nodes that await its report. */
    public record Bump(List<Stamp> stamps, @Nullable Round round, List<NodeId> recipients) {}

    private record Entry(Registration registration, long receivedNanos) {}

    private final BumpScheduler bumps;
    private final BooleanSupplier hasFeatureLevel7;
    private final LongSupplier connectionGeneration;

    /** In the order of their arrival. */
    private final Map<ShardId, Entry> entries = new LinkedHashMap<>();

    /** The rule sets of the entries that can select a new collection. */
    private final Multiset<String> openRuleSets = HashMultiset.create();

    private boolean hasRounds;
    private boolean hasFollowUps;
    private boolean isSharded;
    private boolean awaitsFollowingRound;
    private int runningCount;
    private int countSinceBump;
    private long lastStartNanos;
    private long startedSequence;
    private long finishedSequence;
    private long followUpSequence;
    private long lastRoundDurationNanos;
    private @Nullable Round lastRound;

    /** The bump that {@link #lastRound} has followed. */
    private @Nullable WrittenBump followedBump;

    private @Nullable WrittenBump lastBump;

    // These describe the last bump that has started.
    private RoundOrder bumpOrder = RoundOrder.BEFORE_BUMP;
    private List<Registration> followUps = List.of();
    private long bumpGeneration;
    private long bumpStartNanos;

    /** {@code connectionGeneration} is {@link SentinelStore#getConnectionGeneration}. */
    public RoundScheduler(BumpScheduler bumps, BooleanSupplier hasFeatureLevel7, LongSupplier connectionGeneration) {
        this.bumps = bumps;
        this.hasFeatureLevel7 = hasFeatureLevel7;
        this.connectionGeneration = connectionGeneration;
    }

    public void registerExpectation(Registration registration, long nowNanos) {
        if (!hasRounds) {
            enableRounds();
        }
        hasFollowUps = !isSharded && hasFeatureLevel7.getAsBoolean();
        removeEntry(registration.shardId());
        entries.put(registration.shardId(), new Entry(registration, nowNanos));
        if (registration.expectation().allowsNewCollection()) {
            openRuleSets.add(registration.ruleSet());
        }
        if (entries.size() > MAX_REGISTRATION_COUNT) {
            removeEntry(entries.keySet().iterator().next());
        }
    }

    /** Must precede each other call once the source is known to be sharded. */
    public void markSharded() {
        if (!isSharded) {
            isSharded = true;
            hasFollowUps = false;
            startedSequence = 0;
            lastRound = null;
            enableRounds();
        }
    }

    /** Records the source's acknowledgement of the last bump that has started. Returns its report, which completes with its round. */
    public CompletableFuture<RoundReport> completeBump(Bump bump, AcknowledgedBump acknowledged, long nowNanos) {
        // Without a round, the store has run both rounds itself.
        awaitsFollowingRound |= isSharded && bump.round() != null;
        SentinelId id = acknowledged.id();
        lastBump = new WrittenBump(id, bumpGeneration);
        RoundOrder order = bumpOrder;
        if (!followUps.isEmpty()) {
            // The stamps name the streams, because the spools send a bump at once only to those that it concerns.
            for (Registration registration : followUps) {
                followUpSequence =
                        bumps.addStamp(Stamp.CheckpointRequest.createRoundRequest(registration.shardId(), id.nonce()));
            }
            awaitsFollowingRound = true;
            // A bump that starts during a shorter round would delay the barrier by the rest of its write.
            long writeNanos = nowNanos - bumpStartNanos;
            if (lastRoundDurationNanos < writeNanos) {
                bumps.setDeferral(OptionalLong.of(nowNanos + writeNanos));
            }
        }
        return acknowledged.roundResult().thenApply(result -> new RoundReport(id.counter(), id.nonce(), result, order));
    }

    /** Returns a round that the caller must run and pass to {@link #finishRound}, or null. Call it after each other method. */
    public @Nullable StartedRound startRound(long nowNanos) {
        // The follow-up of the bump in flight will serve all waiting requests.
        if (!hasRounds
                || Math.max(runningCount, countSinceBump) >= MAX_ROUND_COUNT
                || (bumps.hasBumpInFlight() && !followUps.isEmpty() && !awaitsFollowingRound)) {
            return null;
        }
        if (!awaitsFollowingRound
                && ((runningCount > 0 && nowNanos - lastStartNanos < bumps.getMinIntervalNanos())
                        || !bumps.hasRequestsAfter(startedSequence))) {
            return null;
        }
        awaitsFollowingRound = false;
        runningCount++;
        lastStartNanos = nowNanos;
        startedSequence = bumps.getLastSequence();
        removeExpiredEntries(nowNanos);
        RoundRequest request = createRequest();
        countSinceBump += request.awaited().isEmpty() ? 0 : 1;
        return new StartedRound(request, startedSequence, lastBump, nowNanos);
    }

    /**
     * Releases the requests that arrived before {@code started}, and returns false if a later round has done so already.
     * {@code round} is null if it has failed.
     */
    public boolean finishRound(StartedRound started, @Nullable Round round, long nowNanos) {
        runningCount--;
        if (started.lastSequence() < finishedSequence) {
            return false;
        }
        finishedSequence = started.lastSequence();
        lastRound = Round.NONE.equals(round) ? null : round;
        followedBump = started.followedBump();
        lastRoundDurationNanos = nowNanos - started.startNanos();
        bumps.holdRequestsAfter(finishedSequence);
        if (finishedSequence >= followUpSequence) {
            bumps.setDeferral(OptionalLong.empty());
        }
        return true;
    }

    /** Returns null if no bump is due. */
    public @Nullable Bump startBump(long nowNanos) {
        List<Stamp> stamps = bumps.startBump(nowNanos);
        if (stamps.isEmpty()) {
            return null;
        }
        countSinceBump = 0;
        bumpStartNanos = nowNanos;
        bumpGeneration = connectionGeneration.getAsLong();
        Round round = stamps.stream().anyMatch(this::needsRound) ? lastRound : null;
        followUps = hasFollowUps ? selectFollowUps(stamps, round) : List.of();
        bumpOrder = hasFollowUps ? describeOrder(stamps, round != null) : RoundOrder.BEFORE_BUMP;
        if (!isSharded && stamps.stream().noneMatch(Stamp.CheckpointRequest.class::isInstance)) {
            return new Bump(stamps, null, List.of());
        }
        return new Bump(
                stamps,
                round,
                entries.values().stream()
                        .map(entry -> entry.registration().leader())
                        .distinct()
                        .toList());
    }

    /** Omits an expectation that the round before the requests has not listed. Its stream registers again before it asks for a round. */
    private List<Registration> selectFollowUps(List<Stamp> stamps, @Nullable Round round) {
        Set<String> ruleSets = collectRuleSets(stamps);
        RoundResult result = round == null ? null : round.getResult().getNow(null);
        return entries.values().stream()
                .map(Entry::registration)
                .filter(registration -> ruleSets.contains(registration.ruleSet())
                        && (result == null
                                || !openRuleSets.contains(registration.ruleSet())
                                || result.heldHashes()
                                        .contains(registration.expectation().getHash())))
                .toList();
    }

    private RoundOrder describeOrder(List<Stamp> stamps, boolean hasRound) {
        // After a reconnection, a restore can have undone the followed bump, and a delayed duplicate can take its
        // place.
        SentinelId followedId =
                hasRound && followedBump != null && followedBump.connectionGeneration() == bumpGeneration
                        ? followedBump.id()
                        : null;
        return new RoundOrder(
                followedId,
                collectRuleSets(Iterables.filter(stamps, stamp -> !hasRound || !needsRound(stamp))),
                followUps.stream()
                        .map(registration -> registration.expectation().getHash())
                        .collect(ImmutableSet.toImmutableSet()));
    }

    private RoundRequest createRequest() {
        Set<String> ruleSets = new HashSet<>();
        Set<Long> shardIds = new HashSet<>();
        for (Stamp.CheckpointRequest request : bumps.listPendingRequests()) {
            if (request.isRoundRequest()) {
                shardIds.add(request.userKey());
            } else if (needsRound(request)) {
                ruleSets.add(request.ruleSet());
            }
        }
        List<CatalogExpectation> awaited = new ArrayList<>();
        List<CatalogExpectation> others = new ArrayList<>();
        for (Entry entry : entries.values()) {
            Registration registration = entry.registration();
            boolean isAwaited = ruleSets.contains(registration.ruleSet())
                    || shardIds.contains(registration.shardId().value());
            (isAwaited ? awaited : others).add(registration.expectation());
        }
        if (hasFollowUps && !awaited.isEmpty()) {
            shareQueries(awaited, others);
        }
        return new RoundRequest(awaited, others);
    }

    /** Moves the expectations that need no further query and no earlier listing to {@code awaited}, so that their data needs no round of its own. */
    private static void shareQueries(List<CatalogExpectation> awaited, List<CatalogExpectation> others) {
        Set<String> collections = new HashSet<>();
        awaited.forEach(expectation -> collections.addAll(expectation.getKeys().keySet()));
        List<CatalogExpectation> sharing = others.stream()
                .filter(expectation -> !expectation.allowsNewCollection()
                        && collections.containsAll(expectation.getKeys().keySet()))
                .limit(MAX_SHARING_COUNT)
                .toList();
        others.removeAll(Set.copyOf(sharing));
        awaited.addAll(sharing);
    }

    private boolean needsRound(Stamp stamp) {
        return isSharded
                || (stamp instanceof Stamp.CheckpointRequest request
                        && (!hasFollowUps || request.isRoundRequest() || openRuleSets.contains(request.ruleSet())));
    }

    private void enableRounds() {
        hasRounds = true;
        bumps.setRoundCondition(this::needsRound);
        bumps.holdRequestsAfter(0);
    }

    private void removeExpiredEntries(long nowNanos) {
        entries.values().stream()
                .takeWhile(entry -> nowNanos - entry.receivedNanos() > EXPIRY_NANOS)
                .toList()
                .forEach(entry -> removeEntry(entry.registration().shardId()));
    }

    private void removeEntry(ShardId shardId) {
        Entry entry = entries.remove(shardId);
        if (entry != null && entry.registration().expectation().allowsNewCollection()) {
            openRuleSets.remove(entry.registration().ruleSet());
        }
    }

    private static Set<String> collectRuleSets(Iterable<Stamp> stamps) {
        Set<String> ruleSets = new HashSet<>();
        for (Stamp stamp : stamps) {
            if (stamp instanceof Stamp.CheckpointRequest request && !request.isRoundRequest()) {
                ruleSets.add(request.ruleSet());
            }
        }
        return ruleSets;
    }
}
