package io.sentinelsync.sentinel.protocol;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.sentinel.Registration;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.source.CatalogExpectation;
import io.sentinelsync.source.Round;
import io.sentinelsync.source.RoundRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Puts a round before each bump with checkpoint requests. A bump gets a round's result only if all its requests arrived
 * before that round started (I13), so later requests wait for the next round. Barriers wait for none.
 *
 * <p>Rounds overlap each other and the bump in flight, so a request rarely waits for its round to start. Each round covers all
 * waiting requests, and a bump takes the latest one that has finished. Until a stream registers an expectation, as it never
 * does on MongoDB, no request waits. Not thread-safe.
 *
 * <p>On a sharded source, barriers wait for a round too, and a round also follows each bump. One round can serve both purposes.
 */
public final class RoundScheduler {
    private static final long EXPIRY_NANOS = 3 * Registration.REFRESH_INTERVAL.toNanos();

    /** Beyond this, the streams with the oldest registrations check the source themselves. */
    private static final int MAX_REGISTRATION_COUNT = 4096;

    /** A round lasts about as long as three bumps. This bounds both the running rounds and those that start between two bumps. */
    private static final int MAX_ROUND_COUNT = 3;

    /** A round for the requests through the sequence number {@code lastSequence}. */
    public record StartedRound(RoundRequest request, long lastSequence) {}

    /** The stamps of one bump, the round that followed all its checkpoint requests, and the nodes that await its report. */
    public record Bump(List<Stamp> stamps, @Nullable Round round, List<NodeId> recipients) {}

    private record Entry(Registration registration, long receivedNanos) {}

    private final BumpScheduler bumps;

    /** In the order of their arrival. */
    private final Map<ShardId, Entry> entries = new LinkedHashMap<>();

    private boolean hasRounds;
    private boolean isSharded;
    private boolean awaitsFollowingRound;
    private int runningCount;
    private int countSinceBump;
    private long lastStartNanos;
    private long startedSequence;
    private long finishedSequence;
    private @Nullable Round lastRound;

    public RoundScheduler(BumpScheduler bumps) {
        this.bumps = bumps;
    }

    public void registerExpectation(Registration registration, long nowNanos) {
        if (!hasRounds) {
            hasRounds = true;
            bumps.holdRequestsAfter(0);
        }
        entries.remove(registration.shardId());
        entries.put(registration.shardId(), new Entry(registration, nowNanos));
        if (entries.size() > MAX_REGISTRATION_COUNT) {
            entries.remove(entries.keySet().iterator().next());
        }
    }

    /** Must precede each other call once the source is known to be sharded. */
    public void markSharded() {
        if (!isSharded) {
            isSharded = true;
            hasRounds = true;
            startedSequence = 0;
            lastRound = null;
            bumps.holdBarriers();
            bumps.holdRequestsAfter(0);
        }
    }

    /** Records the source's acknowledgement of a bump. */
    public void completeBump(Bump bump) {
        // Without a round, the store has run both rounds itself.
        awaitsFollowingRound |= isSharded && bump.round() != null;
    }

    /** Returns a round that the caller must run and pass to {@link #finishRound}, or null. Call it after each other method. */
    public @Nullable StartedRound startRound(long nowNanos) {
        if (!hasRounds || Math.max(runningCount, countSinceBump) >= MAX_ROUND_COUNT) {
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
        Set<String> ruleSets = new HashSet<>();
        Set<Long> shardIds = new HashSet<>();
        for (Stamp.CheckpointRequest request : bumps.listPendingRequests()) {
            if (request.isRoundRequest()) {
                shardIds.add(request.userKey());
            } else {
                ruleSets.add(request.ruleSet());
            }
        }
        entries.values().removeIf(entry -> nowNanos - entry.receivedNanos() > EXPIRY_NANOS);
        List<CatalogExpectation> awaited = new ArrayList<>();
        List<CatalogExpectation> others = new ArrayList<>();
        for (Entry entry : entries.values()) {
            Registration registration = entry.registration();
            boolean isAwaited = ruleSets.contains(registration.ruleSet())
                    || shardIds.contains(registration.shardId().value());
            (isAwaited ? awaited : others).add(registration.expectation());
        }
        countSinceBump += awaited.isEmpty() ? 0 : 1;
        return new StartedRound(new RoundRequest(awaited, others), startedSequence);
    }

    /**
     * Releases the requests that arrived before {@code started}, and returns false if a later round has done so already.
     * {@code round} is null if it has failed.
     */
    public boolean finishRound(StartedRound started, @Nullable Round round) {
        runningCount--;
        if (started.lastSequence() < finishedSequence) {
            return false;
        }
        finishedSequence = started.lastSequence();
        lastRound = Round.NONE.equals(round) ? null : round;
        bumps.holdRequestsAfter(finishedSequence);
        return true;
    }

    /** Returns null if no bump is due. */
    public @Nullable Bump startBump(long nowNanos) {
        List<Stamp> stamps = bumps.startBump(nowNanos);
        if (stamps.isEmpty()) {
            return null;
        }
        countSinceBump = 0;
        if (!isSharded && stamps.stream().noneMatch(Stamp.CheckpointRequest.class::isInstance)) {
            return new Bump(stamps, null, List.of());
        }
        return new Bump(
                stamps,
                lastRound,
                entries.values().stream()
                        .map(entry -> entry.registration().leader())
                        .distinct()
                        .toList());
    }
}
