package io.sentinelsync.simulator.changestream;

import io.sentinelsync.core.Futures;
import io.sentinelsync.simulator.primary.LogHeadCache;
import io.sentinelsync.simulator.replica.EventBatch;
import io.sentinelsync.simulator.replica.PaddingCodec;
import io.sentinelsync.simulator.replica.PrimaryProtocol.LogResponse;
import io.sentinelsync.simulator.replica.RecentBatches;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Follows the end of the primary's change log, once for all cursors of a node, while any is read. Thread-safe. */
public final class EventTail {
    /** A cursor that falls out of the cache doubles the traffic from the primary, which makes it fall further behind. */
    private static final long CACHE_BYTES =
            Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 16);

    /** Cursors that keep up share decoded batches. The collector copies them, so a larger cache lengthens its pauses. */
    private static final long DECODED_CACHE_BYTES = 4 << 20;

    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** With several polls waiting at the primary, an event does not wait for a round trip. */
    private static final int PIPELINED_POLL_COUNT = 4;

    private final long sessionId = ThreadLocalRandom.current().nextLong();
    private final LogHeadCache view;
    private final Executor executor;
    private final PaddingCodec paddingCodec;
    private final RecentBatches<EventBatch> cache = RecentBatches.createCompact(CACHE_BYTES);
    private final RecentBatches<DecodedBatch> decodedCache =
            new RecentBatches<>(DECODED_CACHE_BYTES, DecodedBatch::batch, EventBatch::expandedBytes);

    /** Opens at the next response of the primary, and is then replaced. */
    private volatile CountDownLatch progressSignal = new CountDownLatch(1);

    private volatile long receivedIndex;
    private long lastUseNanos;
    private int pollCount;

    public EventTail(LogHeadCache view, PaddingCodec paddingCodec, Executor executor) {
        this.paddingCodec = paddingCodec;
        this.view = view;
        this.executor = executor;
    }

    /** Keeps the tail running and returns a latch that opens once it may have more than it has now. */
    CountDownLatch requestProgress() {
        CountDownLatch signal = progressSignal;
        synchronized (this) {
            lastUseNanos = System.nanoTime();
            if (pollCount == 0) {
                receivedIndex = view.getHead().commitIndex();
            }
            for (int missingCount = PIPELINED_POLL_COUNT - pollCount; missingCount > 0; missingCount--) {
                pollCount++;
                pollEvents();
            }
        }
        return signal;
    }

    /** Returns whether the tail has passed {@code commitIndex}, although it need not be cached. */
    boolean hasReceived(long commitIndex) {
        return commitIndex <= receivedIndex;
    }

    boolean isCached(long commitIndex) {
        return cache.findBatch(commitIndex) != null;
    }

    @Nullable
    DecodedBatch findBatch(long commitIndex) {
        DecodedBatch decoded = decodedCache.findBatch(commitIndex);
        if (decoded != null) {
            return decoded;
        }
        EventBatch batch = cache.findBatch(commitIndex);
        return batch == null ? null : decodeBatch(batch);
    }

    DecodedBatch decodeBatch(EventBatch batch) {
        return DecodedBatch.decodeBatch(batch, paddingCodec);
    }

    private synchronized void pollEvents() {
        if (view.isClosed() || System.nanoTime() - lastUseNanos >= IDLE_TIMEOUT_NANOS) {
            pollCount--;
            return;
        }
        Futures.onCompletion(view.pollEvents(sessionId, receivedIndex), (response, failure) -> {
            if (failure == null) {
                acceptResponse(response);
                pollEvents();
            } else {
                executor.execute(this::pollEvents);
            }
        });
    }

    private synchronized void acceptResponse(LogResponse response) {
        for (EventBatch batch : response.batches()) {
            decodedCache.addBatch(decodeBatch(batch));
            cache.addBatch(batch);
        }
        receivedIndex = Math.max(receivedIndex, response.getLastIndex());
        CountDownLatch signal = progressSignal;
        progressSignal = new CountDownLatch(1);
        signal.countDown();
    }
}
