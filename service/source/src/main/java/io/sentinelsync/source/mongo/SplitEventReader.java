package io.sentinelsync.source.mongo;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;

import com.google.common.base.Throwables;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Reads a change stream of MongoDB through one server cursor, or through several that divide the documents by a hash
 * of their key. The server runs each cursor on one thread, which delivers about 25,000 post-images a second. When the
 * policy changes, the reader fails, so that its caller reopens it. Not thread-safe.
 */
final class SplitEventReader implements RawEventReader {
    static final int PART_COUNT = 4;

    /**
     * A lagging server cursor alternates between loading 4 MB of oplog entries, during which it replies nothing, and
     * delivering their events. Unless the other parts read ahead meanwhile, the parts' pauses add up. Each part may queue
     * twice the caller's {@code targetBytes}, and at most this.
     */
    private static final long MAX_READ_AHEAD_BYTES = 8 << 20;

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
    private final EventMerger merger;
    private boolean hasAdvanced;

    /** Takes ownership of {@code readers}. */
    SplitEventReader(List<RawEventReader> readers, SplitPolicy policy, Executor executor) {
        this.parts = readers.stream().map(Part::new).toList();
        this.policy = policy;
        this.executor = executor;
        merger = new EventMerger(readers.size());
        wasSplit = readers.size() > 1;
    }

    @Override
    public void openCursor(String database, BsonDocument aggregate) {
        for (int index = 0; index < parts.size(); index++) {
            parts.get(index)
                    .reader
                    .openCursor(
                            database,
                            parts.size() == 1
                                    ? aggregate
                                    : ChangeStreamCommands.selectPart(aggregate, index, parts.size()));
        }
    }

    @Override
    public List<Bytes> readBatch(long targetBytes) {
        if (policy.isSplit() != wasSplit) {
            throw new SourceException(
                    SourceError.SOURCE_TIMEOUT,
                    wasSplit
                            ? "One server cursor is enough again, so the split change cursor is closed."
                            : "The change cursor is behind the source's writes. It is closed, to be split.");
        }
        List<Bytes> batch;
        if (parts.size() == 1) {
            batch = parts.get(0).reader.readBatch(targetBytes);
            hasAdvanced = parts.get(0).reader.hasAdvanced();
        } else {
            batch = readParts(targetBytes);
        }
        policy.recordBatch(batch.size(), isLagging(), System.nanoTime());
        return batch;
    }

    @Override
    public boolean hasAdvanced() {
        return hasAdvanced;
    }

    @Override
    public boolean isLagging() {
        return parts.stream().anyMatch(part -> part.reader.isLagging());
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
     * Waits for one reply of each part that has no queued event, while the other parts read ahead. Their getMore commands
     * continue after the call, and a part's failure is reported after its queued events.
     */
    private List<Bytes> readParts(long targetBytes) {
        Set<Integer> awaitedIndexes = IntStream.range(0, parts.size())
                .filter(index -> merger.getQueuedBytes(index) == 0)
                .boxed()
                .collect(toCollection(HashSet::new));
        long readAheadBytes = 2 * Math.min(targetBytes, MAX_READ_AHEAD_BYTES / 2);
        hasAdvanced = awaitedIndexes.isEmpty();
        while (true) {
            List<CompletableFuture<?>> runningReads = new ArrayList<>();
            for (int index = 0; index < parts.size(); index++) {
                Part part = parts.get(index);
                CompletableFuture<List<Bytes>> read = part.pendingBatch;
                if (read != null && read.isDone()) {
                    if (!awaitedIndexes.remove(index) && read.isCompletedExceptionally()) {
                        continue;
                    }
                    merger.addEvents(index, awaitBatch(read));
                    part.pendingBatch = null;
                    hasAdvanced |= part.reader.hasAdvanced();
                }
                if (part.pendingBatch == null && merger.getQueuedBytes(index) < readAheadBytes) {
                    part.pendingBatch = startRead(part, targetBytes / parts.size());
                }
                if (part.pendingBatch != null) {
                    runningReads.add(part.pendingBatch);
                }
            }
            if (awaitedIndexes.isEmpty()) {
                return merger.takeEvents(targetBytes);
            }
            CompletableFuture.anyOf(runningReads.toArray(CompletableFuture<?>[]::new))
                    .exceptionally(failure -> List.of())
                    .join();
        }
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
