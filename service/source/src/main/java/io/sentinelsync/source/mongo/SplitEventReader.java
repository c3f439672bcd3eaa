package io.sentinelsync.source.mongo;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Reads a change stream of MongoDB through one server cursor, or through two that divide the documents by a hash of their
 * key. The server runs each cursor on one thread, which delivers about 25,000 post-images a second. When the policy
 * changes, the reader fails, so that its caller reopens it. Not thread-safe.
 */
final class SplitEventReader implements RawEventReader {
    private static final class Part {
        final RawEventReader reader;

        @Nullable
        CompletableFuture<List<Bytes>> pendingBatch;

        Part(RawEventReader reader) {
            this.reader = reader;
        }
    }

    private final List<Part> parts;
    private final SplitPolicy policy;
    private final boolean wasSplit;
    private final Executor executor;
    private final EventMerger merger = new EventMerger();
    private boolean hasAdvanced;

    /** Takes ownership of {@code readers}. */
    SplitEventReader(List<RawEventReader> readers, SplitPolicy policy, Executor executor) {
        this.parts = readers.stream().map(Part::new).toList();
        this.policy = policy;
        this.executor = executor;
        wasSplit = readers.size() > 1;
    }

    @Override
    public void openCursor(String database, BsonDocument aggregate) {
        for (int index = 0; index < parts.size(); index++) {
            parts.get(index)
                    .reader
                    .openCursor(
                            database,
                            parts.size() == 1 ? aggregate : ChangeStreamCommands.selectPart(aggregate, index));
        }
    }

    @Override
    public List<Bytes> readBatch(long targetBytes) {
        if (policy.isSplit() != wasSplit) {
            throw new SourceException(
                    SourceError.SOURCE_TIMEOUT,
                    wasSplit
                            ? "One server cursor is enough again, so the split change cursor is closed."
                            : "The change cursor is behind the source's writes. It is closed, to be split in two.");
        }
        List<Bytes> batch;
        if (parts.size() == 1) {
            batch = parts.get(0).reader.readBatch(targetBytes);
            hasAdvanced = parts.get(0).reader.hasAdvanced();
        } else {
            batch = readParts(targetBytes / parts.size());
        }
        policy.recordBatch(batch.size(), System.nanoTime());
        return batch;
    }

    @Override
    public boolean hasAdvanced() {
        return hasAdvanced;
    }

    @Override
    public void close() {
        for (Part part : parts) {
            // A session is not thread-safe, so a part is closed only after its getMore, which the read timeout bounds.
            if (part.pendingBatch != null) {
                part.pendingBatch.exceptionally(failure -> List.of()).join();
            }
            part.reader.close();
        }
    }

    /**
     * Waits only for the parts that have no queued event. The other part's getMore continues after the call, and its failure
     * is reported after its queued events.
     */
    private List<Bytes> readParts(long partBytes) {
        List<Integer> awaitedIndexes = new ArrayList<>();
        for (int index = 0; index < parts.size(); index++) {
            Part part = parts.get(index);
            if (part.pendingBatch == null && merger.getQueuedBytes(index) <= partBytes) {
                part.pendingBatch = startRead(part, partBytes);
            }
            if (merger.getQueuedBytes(index) == 0) {
                awaitedIndexes.add(index);
            }
        }
        hasAdvanced = false;
        for (int index = 0; index < parts.size(); index++) {
            Part part = parts.get(index);
            CompletableFuture<List<Bytes>> pending = part.pendingBatch;
            if (pending != null
                    && ((pending.isDone() && !pending.isCompletedExceptionally()) || awaitedIndexes.contains(index))) {
                merger.addEvents(index, awaitBatch(pending));
                part.pendingBatch = null;
                hasAdvanced |= part.reader.hasAdvanced();
            }
        }
        return merger.takeEvents();
    }

    private CompletableFuture<List<Bytes>> startRead(Part part, long partBytes) {
        try {
            return CompletableFuture.supplyAsync(() -> part.reader.readBatch(partBytes), executor);
        } catch (RejectedExecutionException e) {
            throw DriverErrors.createClosedError(e);
        }
    }

    private static List<Bytes> awaitBatch(CompletableFuture<List<Bytes>> pending) {
        try {
            return pending.join();
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
            throw e;
        }
    }
}
