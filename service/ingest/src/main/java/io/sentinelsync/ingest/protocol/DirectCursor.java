package io.sentinelsync.ingest.protocol;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.ingest.protocol.SpoolMethods.HeadRequest;
import io.sentinelsync.ingest.spool.SpoolError;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A stream's own cursor on the source. It fails with CURSOR_REROUTED once a reader can take over. */
final class DirectCursor implements AsyncCursor {
    private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

    private final StreamId streamId;
    private final AsyncCursor cursor;
    private final @Nullable SentinelId start;
    private final IngestEnvironment environment;
    private CompletableFuture<Optional<SentinelId>> probe = completedFuture(Optional.empty());
    private long nextProbeNanos;
    private boolean hasDeliveredStart;

    DirectCursor(StreamId streamId, AsyncCursor cursor, @Nullable SentinelId start, IngestEnvironment environment) {
        this.streamId = streamId;
        this.cursor = cursor;
        this.environment = environment;
        this.start = start;
        hasDeliveredStart = start == null;
        nextProbeNanos = environment.getNanos();
    }

    @Override
    public CompletableFuture<List<ChangeEvent>> fetchBatch(long targetBytes) {
        if (probe.getNow(Optional.empty()).isPresent()) {
            return failedFuture(new ServiceException(SpoolError.CURSOR_REROUTED, "A spool has reached the stream."));
        }
        return cursor.fetchBatch(targetBytes).thenApply(this::probeSpools);
    }

    @Override
    public boolean hasAdvanced() {
        return cursor.hasAdvanced();
    }

    @Override
    public void close() {
        cursor.close();
    }

    /**
     * Only a sentinel event that follows the start counts, because the spools have just failed to continue from the start.
     * A cursor that skips the start must stay open until the stream's barrier arrives, at which the stream rejects it.
     */
    private List<ChangeEvent> probeSpools(List<ChangeEvent> events) {
        boolean isProbeDue = probe.isDone() && probe.join().isEmpty() && environment.getNanos() - nextProbeNanos >= 0;
        if (hasDeliveredStart && !isProbeDue) {
            return events;
        }
        long lastCounter = 0;
        for (ChangeEvent event : events) {
            if (event instanceof SentinelChange change
                    && SentinelDocument.parse(change.document()) instanceof SentinelDocument sentinel) {
                hasDeliveredStart |= sentinel.getId().equals(start);
                lastCounter = sentinel.counter();
            }
        }
        if (hasDeliveredStart && isProbeDue && lastCounter > (start == null ? 0 : start.counter())) {
            nextProbeNanos = environment.getNanos() + PROBE_INTERVAL_NANOS;
            probe = HeadFinder.findHead(environment, new HeadRequest(streamId, lastCounter, lastCounter - 1));
        }
        return events;
    }
}
