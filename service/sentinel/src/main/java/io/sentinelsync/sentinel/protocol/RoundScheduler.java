package io.sentinelsync.sentinel.protocol;

import io.sentinelsync.core.StreamId;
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
 * Puts a round before each bump with checkpoint requests. A bump carries a round's result only if all its requests arrived
 * before that round started (I13), so later requests wait for the next round. Barriers wait for none.
 *
 * <p>One round runs at a time, also while a bump is in flight. The next one starts only after a bump has taken the previous
 * result, so the limit on bumps also limits the reads. Until a stream registers an expectation, as it never does on
 * MongoDB, no request waits. Not thread-safe.
 */
public final class RoundScheduler {
    private static final long EXPIRY_NANOS = 3 * Registration.REFRESH_INTERVAL.toNanos();

    /** Beyond this, the streams with the oldest registrations check the source themselves. */
    private static final int MAX_REGISTRATION_COUNT = 4096;

    /** The stamps of one bump, and the round that followed all its checkpoint requests. */
    public record Bump(List<Stamp> stamps, @Nullable Round round) {}

    private record Entry(Registration registration, long receivedNanos) {}

    private final BumpScheduler bumps;

    /** In the order of their arrival. */
    private final Map<StreamId, Entry> entries = new LinkedHashMap<>();

    private boolean hasRounds;
    private boolean isRoundRunning;
    private long roundSequence;
    private boolean hasRoundReads;
    private @Nullable Round lastRound;
    private boolean isLastRoundUnused;

    public RoundScheduler(BumpScheduler bumps) {
        this.bumps = bumps;
    }

    public void registerExpectation(Registration registration, long nowNanos) {
        if (!hasRounds) {
            hasRounds = true;
            bumps.holdRequestsAfter(0);
        }
        entries.remove(registration.streamId());
        entries.put(registration.streamId(), new Entry(registration, nowNanos));
        if (entries.size() > MAX_REGISTRATION_COUNT) {
            entries.remove(entries.keySet().iterator().next());
        }
    }

    /** Returns the round that the caller must run and pass to {@link #finishRound}, or null if none is due. */
    public @Nullable RoundRequest startRound(long nowNanos) {
        if (isRoundRunning || isLastRoundUnused || !bumps.hasHeldRequests()) {
            return null;
        }
        isRoundRunning = true;
        roundSequence = bumps.getLastSequence();
        Set<String> ruleSets = new HashSet<>();
        Set<Long> streamIds = new HashSet<>();
        for (Stamp.CheckpointRequest request : bumps.listPendingRequests()) {
            if (request.isRoundRequest()) {
                streamIds.add(request.userKey());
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
                    || streamIds.contains(registration.streamId().value());
            (isAwaited ? awaited : others).add(registration.expectation());
        }
        hasRoundReads = !awaited.isEmpty();
        return new RoundRequest(awaited, others);
    }

    /** Releases the requests that arrived before the round started. {@code round} is null if it has failed. */
    public void finishRound(@Nullable Round round) {
        isRoundRunning = false;
        lastRound = round == null || round.result().isEmpty() ? null : round;
        isLastRoundUnused = hasRoundReads;
        bumps.holdRequestsAfter(roundSequence);
    }

    /** Returns null if no bump is due. */
    public @Nullable Bump startBump(long nowNanos) {
        List<Stamp> stamps = bumps.startBump(nowNanos);
        if (stamps.isEmpty()) {
            return null;
        }
        isLastRoundUnused = false;
        return new Bump(stamps, stamps.stream().anyMatch(Stamp.CheckpointRequest.class::isInstance) ? lastRound : null);
    }
}
