package io.sentinelsync.ingest.protocol;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import io.sentinelsync.source.ResumeToken;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Another program lowers the counter from 100 to 50, and a source that violates A2 then returns the present sentinel. */
class ImageVerifyingCursorTest {
    private final Queue<List<ChangeEvent>> batches = new ArrayDeque<>();
    private long presentCounter = 100;
    private boolean isReadAheadAllowed;
    private boolean hasRequestedEvents;
    private final AsyncCursor cursor = new ImageVerifyingCursor(
            new QueuedCursor(),
            createSentinel(97).getId(),
            Reflection.newProxy(
                    AsyncSource.class, (proxy, method, arguments) -> completedFuture(createSentinel(presentCounter))),
            Reflection.newProxy(IngestEnvironment.class, (proxy, method, arguments) -> completedFuture(true)));

    @Test
    void verifiesNoLowerCounterWithReadThatCursorHasPassed() {
        assertThat(fetchCounters(97, 98, 99, 100)).containsExactly(97L, 98L, 99L, 100L);
        presentCounter = 51;

        assertThat(fetchCounters(50, 51)).containsExactly(50L, 0L);
    }

    @Test
    void readsSentinelAgainAfterBreakInBacklog() {
        assertThat(fetchCounters(97)).containsExactly(97L);
        presentCounter = 50;
        assertThat(fetchCounters(50)).containsExactly(50L);

        presentCounter = 51;
        assertThat(fetchCounters(51)).isEmpty();
        presentCounter = 52;
        assertThat(fetchCounters()).containsExactly(51L);
    }

    @Test
    void verifiesNoEventThatWasRequestedBeforeReadOfSentinel() {
        assertThat(fetchCounters(97)).containsExactly(97L);
        assertThat(isReadAheadAllowed).isFalse();
        hasRequestedEvents = true;
        assertThat(fetchCounters(50)).containsExactly(50L);
        assertThat(isReadAheadAllowed).isTrue();

        presentCounter = 60;
        assertThat(fetchCounters(51)).containsExactly(0L);
        assertThat(isReadAheadAllowed).isFalse();
        hasRequestedEvents = false;
        assertThat(fetchCounters(52)).containsExactly(52L);
    }

    /** Queues a batch, and returns the counters of the next fetch, with 0 for an event that has lost its document. */
    private List<Long> fetchCounters(long... counters) {
        batches.add(LongStream.of(counters)
                .<ChangeEvent>mapToObj(counter -> new SentinelChange(
                        new ResumeToken(Bytes.EMPTY), createSentinel(counter).toBytes()))
                .toList());
        return cursor.fetchBatch(1).join().events().stream()
                .map(event -> SentinelDocument.parse(((SentinelChange) event).document()))
                .map(parsed -> parsed instanceof SentinelDocument document ? document.counter() : 0L)
                .toList();
    }

    private static SentinelDocument createSentinel(long counter) {
        return new SentinelDocument(1, counter, counter, List.of(), List.of());
    }

    private final class QueuedCursor implements AsyncCursor {
        @Override
        public CompletableFuture<Batch> fetchBatch(long targetBytes) {
            return completedFuture(new Batch(batches.remove(), true));
        }

        @Override
        public void setReadAhead(boolean isAllowed) {
            isReadAheadAllowed = isAllowed;
        }

        @Override
        public boolean hasRequestedEvents() {
            return hasRequestedEvents;
        }

        @Override
        public void close() {
            batches.clear();
        }
    }
}
