package io.sentinelsync.gateway.sync;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.EvictingQueue;
import io.sentinelsync.core.StreamId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * Tells a lost checkpoint request from one that a lagging stream has not reached yet. A wrong decision can delay an
 * answer but cannot make it early.
 *
 * <p>A timeout cannot tell them apart, and resending the requests of a lagging stream enlarges the bumps that every
 * stream must read. Stamps normally reach the source in the order in which they were sent, so a request counts as lost
 * once the stream has committed a later one. If no later request exists, the gateway sends a probe with a new nonce for
 * that purpose.
 */
final class LossDetector {
    private static final long PROBE_INTERVAL_NANOS = SECONDS.toNanos(1);
    private static final int MAX_PROBES_PER_STREAM = 64;

    private record Probe(long nonce, long sequence) {}

    private final Map<StreamId, Long> committedSequences = new HashMap<>();
    private final Map<StreamId, Long> nextProbeNanos = new HashMap<>();
    private final Map<StreamId, Queue<Probe>> probes = new HashMap<>();
    private long lastSequence;

    /** Returns the sequence number of a stamp that is sent now. */
    long recordSend() {
        return ++lastSequence;
    }

    void recordProbe(List<StreamId> streamIds, long nonce, long nowNanos) {
        var probe = new Probe(nonce, recordSend());
        for (StreamId streamId : streamIds) {
            nextProbeNanos.put(streamId, nowNanos + PROBE_INTERVAL_NANOS);
            probes.computeIfAbsent(streamId, unused -> EvictingQueue.create(MAX_PROBES_PER_STREAM))
                    .add(probe);
        }
    }

    /** Records that {@code streamId} committed the nonce that was first sent as {@code sequence}. */
    void observeSequence(StreamId streamId, long sequence) {
        committedSequences.merge(streamId, sequence, Math::max);
    }

    /** Records that {@code streamId} committed {@code nonce}, which is ignored unless it is a probe's. */
    void observeProbe(StreamId streamId, long nonce) {
        Queue<Probe> outstanding = probes.get(streamId);
        if (outstanding == null) {
            return;
        }
        for (Probe probe : outstanding) {
            if (probe.nonce() == nonce) {
                observeSequence(streamId, probe.sequence());
                outstanding.removeIf(earlier -> earlier.sequence() <= probe.sequence());
                return;
            }
        }
    }

    boolean isOvertaken(List<StreamId> streamIds, long sequence) {
        return streamIds.stream().anyMatch(streamId -> committedSequences.getOrDefault(streamId, 0L) > sequence);
    }

    boolean isProbeDue(List<StreamId> streamIds, long nowNanos) {
        return streamIds.stream().anyMatch(streamId -> nowNanos - nextProbeNanos.getOrDefault(streamId, nowNanos) >= 0);
    }
}
