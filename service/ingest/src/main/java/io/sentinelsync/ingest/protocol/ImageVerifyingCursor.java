package io.sentinelsync.ingest.protocol;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A cursor of the source that delivers consecutive sentinel events only if each carries the document as of its write.
 *
 * <p>A source that violates A2 looks the document up during the fetch. If the cursor is one bump behind, every event then
 * has the next bump's counter and requests, and a stream that followed those counters would answer early. So an event is
 * <em>verified</em> only if its counter is below one that was read before the fetch, which no lookup can return, or if it
 * is the successor of a verified event. While the last event is not verified, a fetch first waits until the sentinel has
 * passed the next one. The cursor reads ahead only within a verified run, and the sentinel is read only once the events that were
 * requested earlier have been delivered, because a lookup for those could precede that read.
 *
 * <p>The event that ends a verified run keeps its document, from which a stream learns the cause. No consumer accepts it
 * without a successor. Further unverified events lose their documents.
 */
class ImageVerifyingCursor implements AsyncCursor {
    private static final long MIN_POLL_NANOS = MILLISECONDS.toNanos(2);
    private static final long MAX_POLL_NANOS = MILLISECONDS.toNanos(250);

    private final AsyncCursor cursor;
    private final AsyncSource sentinel;
    private final IngestEnvironment environment;

    /** The last sentinel event, if it is verified. */
    private @Nullable SentinelId lastVerified;

    private boolean keepsNextDocument;

    /** An upper bound on the counter of the next sentinel event. */
    private long nextCounter;

    /**
     * The lowest counter that a lookup can return since the last read of the sentinel, or 0. Another program can lower the
     * counter, so a read counts only until the cursor has reached it, or has delivered a batch with a break in the counters.
     */
    private long readCounter;

    private boolean hasBreak;

    private long pollNanos = MIN_POLL_NANOS;

    /** {@code start} is the sentinel event that the cursor must repeat, or null if it has opened at the present. */
    ImageVerifyingCursor(
            AsyncCursor cursor, @Nullable SentinelId start, AsyncSource sentinel, IngestEnvironment environment) {
        this.cursor = cursor;
        this.sentinel = sentinel;
        this.environment = environment;
        keepsNextDocument = start != null;
        nextCounter = start == null ? Long.MAX_VALUE : start.counter();
    }

    @Override
    public CompletableFuture<Batch> fetchBatch(long targetBytes) {
        cursor.setReadAhead(lastVerified != null);
        if (lastVerified != null || nextCounter < readCounter || cursor.hasRequestedEvents()) {
            pollNanos = MIN_POLL_NANOS;
            return cursor.fetchBatch(targetBytes).thenApply(this::verifyEvents);
        }
        return sentinel.readSentinel().thenCompose(parsed -> {
            if (parsed instanceof SentinelDocument document) {
                readCounter = document.counter();
                nextCounter = Math.min(nextCounter, readCounter + 1);
            } else {
                // A lookup now returns this damage or a later epoch, so a resumed cursor can show the damage.
                readCounter = nextCounter == Long.MAX_VALUE ? 0 : nextCounter + 1;
            }
            return nextCounter < readCounter ? fetchBatch(targetBytes) : requestBump();
        });
    }

    @Override
    public void close() {
        cursor.close();
    }

    /** Completes with no events after a delay. */
    private CompletableFuture<Batch> requestBump() {
        sentinel.requestBump();
        long delayNanos = pollNanos;
        pollNanos = Math.min(MAX_POLL_NANOS, 2 * pollNanos);
        return environment.createDelay(delayNanos).thenApply(unused -> Batch.EMPTY);
    }

    private Batch verifyEvents(Batch batch) {
        List<ChangeEvent> verified = new ArrayList<>(batch.events());
        verified.replaceAll(event -> event instanceof SentinelChange change ? verifyEvent(change) : event);
        if (hasBreak) {
            hasBreak = false;
            readCounter = 0;
            lastVerified = null;
            // No read precedes an event that is already requested, so it could be an unverified successor.
            keepsNextDocument &= !cursor.hasRequestedEvents();
        }
        return new Batch(verified, batch.hasAdvanced(), batch.withheldBytes());
    }

    private SentinelChange verifyEvent(SentinelChange event) {
        SentinelId current =
                SentinelDocument.parse(event.document()) instanceof SentinelDocument document ? document.getId() : null;
        boolean isSuccessor = current != null && lastVerified != null && current.isSuccessorOf(lastVerified);
        boolean isVerified = isSuccessor || (current != null && current.counter() < readCounter);
        hasBreak |= lastVerified != null && !isSuccessor;
        if (isVerified && requireNonNull(current).counter() + 1 >= readCounter) {
            readCounter = 0;
        }
        boolean keepsDocument = isVerified || keepsNextDocument;
        keepsNextDocument = isVerified;
        lastVerified = isVerified ? current : null;
        nextCounter = current == null ? Long.MAX_VALUE : current.counter() + 1;
        return keepsDocument ? event : new SentinelChange(event.token(), null);
    }
}
