package io.sentinelsync.replicator.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.replicator.scan.Participant.Phase;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.KeyRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the next read on one channel. It has no I/O and no clock.
 *
 * <p>The planner serves the stream that has waited longest. Among that stream's ranges it chooses the keys that the
 * most streams need, and it delays the read until all of those streams have asked for them. A stream that starts late
 * therefore joins the others where they are, and reads the keys that it missed at the end.
 */
final class ReadPlanner {
    static final Comparator<Participant> PRIORITY = Comparator.comparing(
                    (Participant participant) -> participant.request.priority(), Comparator.reverseOrder())
            .thenComparing((first, second) -> Long.signum(first.queuedAtNanos - second.queuedAtNanos));

    /** A read from the start of {@code range}. The first of {@code members} has the highest priority. */
    record Read(PendingRange range, List<Participant> members) {
        Participant getFirst() {
            return members.get(0);
        }

        /** Returns the lowest part count among the members of the highest priority, so that a small scan cannot fragment a large one. */
        int getPartCount() {
            return members.stream()
                    .filter(member ->
                            member.request.priority() == getFirst().request.priority())
                    .mapToInt(member -> member.request.partCount())
                    .min()
                    .orElseThrow();
        }
    }

    private ReadPlanner() {}

    /** Returns the read that can start now, or null. */
    static @Nullable Read planRead(Collection<Participant> participants) {
        List<Participant> queue = participants.stream().sorted(PRIORITY).toList();
        // A stream that a delayed read needs starts no other, or the streams of that read might never all be waiting.
        Set<Participant> reserved = new HashSet<>();
        for (Participant first : queue) {
            if (first.phase == Phase.WAITING && !reserved.contains(first)) {
                Read read = findBestRead(
                        first,
                        queue.stream()
                                .filter(other -> !reserved.contains(other) && isWorthWaitingFor(first, other))
                                .toList());
                if (read.members().stream().allMatch(member -> member.phase == Phase.WAITING)) {
                    return read;
                }
                reserved.addAll(read.members());
            }
        }
        return null;
    }

    private static boolean isWorthWaitingFor(Participant first, Participant other) {
        if (first.request.prefersTail() || other.request.prefersTail()) {
            // The start of such a read is unknown, so another stream might not accept it.
            return first.readerId.equals(other.readerId);
        }
        // A stream publishes nothing until all its shards have ended their scans.
        return other.phase == Phase.WAITING
                || first.getRulesId().equals(other.getRulesId())
                || switch (first.request.priority()) {
                    case BACKGROUND -> true;
                    case URGENT -> other.request.isUrgent();
                    case IMMEDIATE -> false;
                };
    }

    private static Read findBestRead(Participant first, List<Participant> peers) {
        List<PendingRange> candidates = new ArrayList<>(first.ranges);
        peers.forEach(peer -> candidates.addAll(peer.ranges));
        PendingRange best = candidates.get(0);
        List<Participant> members = List.of();
        for (PendingRange candidate : candidates) {
            if (members.size() < peers.size() && first.findRange(candidate) != null) {
                List<Participant> joining = peers.stream()
                        .filter(peer -> peer.findRange(candidate) != null)
                        .toList();
                if (joining.size() > members.size()) {
                    best = candidate;
                    members = joining;
                }
            }
        }
        DocumentKey end = best.keys().end();
        for (Participant member : members) {
            end = Comparators.min(
                    end, requireNonNull(member.findRange(best)).keys().end());
        }
        return new Read(best.withKeys(new KeyRange(best.keys().start(), end), best.estimatedDocumentCount()), members);
    }
}
