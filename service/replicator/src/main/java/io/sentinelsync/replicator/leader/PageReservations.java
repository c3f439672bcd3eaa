package io.sentinelsync.replicator.leader;

import io.sentinelsync.core.ByteBudget;
import io.sentinelsync.core.ByteBudget.Reservation;
import io.sentinelsync.replicator.protocol.StreamProtocol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One leader's reservations for the oversized pages of its scans. Not thread-safe. */
final class PageReservations {
    private final ByteBudget budget;
    private final Map<Long, Reservation> unmergedByScanId = new HashMap<>();

    /** Those of pages that are merged or discarded. Their entries may not have committed yet. */
    private final List<Reservation> merged = new ArrayList<>();

    PageReservations(ByteBudget budget) {
        this.budget = budget;
    }

    /** Completes when the scan may fetch its next page, or never if the scan ends before. */
    CompletableFuture<Boolean> reservePage(long scanId, long byteCount) {
        Reservation reservation = budget.reserveBytes(byteCount);
        Reservation previous = unmergedByScanId.put(scanId, reservation);
        if (previous != null) {
            merged.add(previous);
        }
        return reservation.getGrant();
    }

    /** Call it after each input of {@code protocol}. */
    void releaseFinished(StreamProtocol protocol) {
        if (unmergedByScanId.isEmpty() && merged.isEmpty()) {
            return;
        }
        for (long scanId : List.copyOf(unmergedByScanId.keySet())) {
            if (!protocol.hasUnmergedPage(scanId)) {
                merged.add(unmergedByScanId.remove(scanId));
            }
        }
        if (!protocol.exceedsAppendLimit()) {
            merged.forEach(Reservation::close);
            merged.clear();
        }
    }

    void releaseAll() {
        unmergedByScanId.values().forEach(Reservation::close);
        merged.forEach(Reservation::close);
    }
}
