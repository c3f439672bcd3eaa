package io.sentinelsync.source.mongo;

import static io.sentinelsync.source.mongo.QueryFutures.awaitResult;
import static java.util.Objects.requireNonNull;

import com.mongodb.ServerAddress;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the getMore commands of one change cursor. Not thread-safe.
 *
 * <p>MongoDB answers a getMore only at a matching event or at the end of its oplog, whatever the maxTimeMS. The writes to
 * skip can outlast any read timeout, and a new cursor skips them all again. So when a getMore times out while the server
 * is still executing it, the stream's next cursor is <em>monitored</em>: its getMore commands run on another thread, and
 * have no timeout as long as {@code $currentOp} shows that they advance.
 */
final class ChangeBatchReader implements RawEventReader {
    private static final Logger LOG = LoggerFactory.getLogger(ChangeBatchReader.class);

    /** Only frees the thread of an abandoned getMore whose socket is frozen. */
    private static final Duration MONITORED_READ_TIMEOUT = Duration.ofDays(1);

    /** The reply of a pipelined cursor is meant to have half of the caller's {@code targetBytes}, and at most this. */
    private static final long MAX_PIPELINED_REPLY_BYTES = 2 << 20;

    private final SourceClients clients;
    private final CursorHistory history;
    private final SourceDialect dialect;
    private final Executor executor;
    private final PinnedSession session;
    private final Duration sessionTimeout;
    private final BatchSizer batchSizer;
    private final long counterAtOpen;

    /** The session of a monitored cursor. It leaves {@code session} free for other commands during a getMore. */
    private final @Nullable PinnedSession monitoredSession;

    /** Null unless the source is sharded. */
    private final @Nullable ShardSkipMonitor shardSkips;

    private final GetMorePipeline pipeline;
    private final boolean isPipelined;

    private @Nullable CommandCursor cursor;
    private @Nullable CompletableFuture<List<Bytes>> pendingBatch;
    private long resumeTokenHash;
    private long yieldCount;
    private long advancedAtNanos;
    private boolean hasAdvanced;
    private volatile boolean isLagging = true;
    private volatile long maxUnreadBytes;

    /** Takes ownership of {@code session}, which must be bound to its server. Only a reader with {@code isPipelined} reads ahead. */
    ChangeBatchReader(
            SourceClients clients,
            PinnedSession session,
            SourceDialect dialect,
            CursorHistory history,
            boolean isPipelined,
            Executor executor) {
        this.clients = clients;
        this.session = session;
        this.dialect = dialect;
        this.history = history;
        this.executor = executor;
        sessionTimeout = history.timeout().getTimeout();
        batchSizer = new BatchSizer(sessionTimeout);
        counterAtOpen = history.lastCounter().get();
        ServerAddress server = requireNonNull(session.getServer());
        monitoredSession =
                history.needsLongGetMore().get() ? clients.openBoundSession(server, MONITORED_READ_TIMEOUT) : null;
        this.isPipelined = isPipelined;
        PinnedSession getMoreSession = monitoredSession == null ? session : monitoredSession;
        pipeline = new GetMorePipeline(
                (getMore, isReadAhead, replyListener) -> getMoreSession.runGetMore(
                        requireNonNull(cursor).getDatabase(), getMore, isReadAhead, replyListener),
                history.transferLimit(),
                executor);
        shardSkips = dialect == SourceDialect.SHARDED_MONGODB
                ? new ShardSkipMonitor(
                        () -> {
                            PinnedSession probe = clients.openBoundSession(server, clients.getBaseTimeout());
                            probe.setAggregatePreference(session.getAggregatePreference());
                            return probe;
                        },
                        session,
                        history.timeout().getAwaitTime().multipliedBy(2))
                : null;
    }

    @Override
    public void openCursor(String database, BsonDocument aggregate) {
        if (monitoredSession == null) {
            cursor = new CommandCursor(session, database, aggregate);
        } else {
            cursor = awaitResult(
                            runAsync(() -> new CommandCursor(monitoredSession, database, aggregate)), sessionTimeout)
                    .orElseThrow(() -> createTimeoutError("aggregate"));
        }
        resumeTokenHash = cursor.getResumeTokenHash();
    }

    /** Returns the next events. They are empty while a getMore is still running on another thread. */
    @Override
    public List<Bytes> readBatch(long targetBytes) {
        CommandCursor current = requireNonNull(cursor);
        if (pendingBatch == null && current.isExhausted()) {
            throw new SourceException(SourceError.SOURCE_UNAVAILABLE, "The source closed the change cursor.");
        }
        if (history.timeout().getTimeout().compareTo(sessionTimeout) < 0) {
            throw new SourceException(
                    SourceError.SOURCE_UNAVAILABLE,
                    "The source is responsive again; the change cursor is closed to restore its shorter read timeout.");
        }
        long replyBytes = isPipelined ? Math.min(targetBytes / 2, MAX_PIPELINED_REPLY_BYTES) : targetBytes;
        int batchSize = Math.min(
                batchSizer.computeEventCount(replyBytes),
                history.transferLimit().getMaxEventCount());
        if (isPipelined) {
            // If a server answered two overlapping commands from one position, the cursor must notice the repetition.
            batchSize = Math.min(batchSize, RepeatDetector.WINDOW_EVENT_COUNT);
            maxUnreadBytes = (TransferLimit.MAX_REPLY_COUNT - 1) * replyBytes;
        }
        Duration awaitTime = dialect == SourceDialect.SHARDED_MONGODB
                ? ShardedEventReader.AWAIT_TIME
                : history.timeout().getAwaitTime();
        BsonDocument getMoreOptions = new BsonDocument("batchSize", new BsonInt32(batchSize))
                .append("maxTimeMS", new BsonInt64(awaitTime.toMillis()));
        List<Bytes> batch = monitoredSession == null
                ? readDirectly(current, getMoreOptions)
                : readMonitored(current, getMoreOptions);
        if (shardSkips != null) {
            hasAdvanced |= shardSkips.checkSkip(hasAdvanced);
        }
        return batch;
    }

    @Override
    public boolean hasAdvanced() {
        return hasAdvanced;
    }

    @Override
    public boolean isLagging() {
        return isLagging;
    }

    @Override
    public void setReadAhead(boolean isAllowed) {
        pipeline.setReadAhead(isAllowed && isPipelined);
    }

    @Override
    public boolean hasRequestedEvents() {
        return pendingBatch != null || pipeline.hasUnreadReplies();
    }

    @Override
    public void close() {
        try (session;
                monitoredSession) {
            if (monitoredSession == null && pendingBatch != null) {
                // The getMore uses session, which is not thread-safe.
                pendingBatch.exceptionally(failure -> List.of()).join();
            }
            if (isPipelined) {
                pipeline.stopCommands();
            }
            if (cursor != null) {
                cursor.killCursor(session);
            }
        }
    }

    private List<Bytes> readDirectly(CommandCursor current, BsonDocument getMoreOptions) {
        try {
            return pendingBatch == null && history.lastCounter().get() > counterAtOpen
                    ? recordReply(current, runGetMore(current, getMoreOptions))
                    : pollReply(current, getMoreOptions);
        } catch (SourceException e) {
            if (dialect == SourceDialect.MONGODB
                    && ServiceException.hasCode(e, SourceError.SOURCE_TIMEOUT)
                    && !session.isServerSilent()) {
                history.needsLongGetMore().set(readYieldCount(current).isPresent());
            }
            throw e;
        }
    }

    /**
     * Reports a reply that is still arriving as an advance, because the caller may have closed the previous cursor as silent during
     * the same reply. The read timeout applies to each read of the socket, so a getMore that outlasts it, and the connect timeout
     * of twice the base timeout, is receiving bytes. After a new sentinel event, the cursor reads on the caller's thread.
     */
    private List<Bytes> pollReply(CommandCursor current, BsonDocument getMoreOptions) {
        Duration pollTimeout = history.timeout().getAwaitTime();
        if (pendingBatch == null) {
            pendingBatch = runAsync(() -> runGetMore(current, getMoreOptions));
            pollTimeout = pollTimeout.plus(sessionTimeout).plus(clients.getBaseTimeout());
        }
        Optional<List<Bytes>> batch = awaitResult(pendingBatch, pollTimeout);
        if (batch.isEmpty()) {
            hasAdvanced = true;
            return List.of();
        }
        pendingBatch = null;
        return recordReply(current, batch.get());
    }

    private List<Bytes> readMonitored(CommandCursor current, BsonDocument getMoreOptions) {
        if (pendingBatch == null) {
            pendingBatch = runAsync(() -> runGetMore(current, getMoreOptions));
            advancedAtNanos = System.nanoTime();
            yieldCount = 0;
        }
        // An idle cursor replies after the await time, and needs no $currentOp.
        Optional<List<Bytes>> batch =
                awaitResult(pendingBatch, history.timeout().getAwaitTime().multipliedBy(2));
        if (batch.isPresent()) {
            pendingBatch = null;
            return recordReply(current, batch.get());
        }
        long currentYieldCount = readYieldCount(current).orElse(yieldCount);
        hasAdvanced = currentYieldCount != yieldCount;
        yieldCount = currentYieldCount;
        long nowNanos = System.nanoTime();
        if (hasAdvanced) {
            advancedAtNanos = nowNanos;
        } else if (nowNanos - advancedAtNanos >= sessionTimeout.toNanos() && !pendingBatch.isDone()) {
            // If this repeats, the timeout grows, so a server that pauses for its disk gets through.
            session.recordTimeout();
            throw createTimeoutError("getMore");
        }
        return List.of();
    }

    private List<Bytes> runGetMore(CommandCursor current, BsonDocument getMoreOptions) {
        var lastReply = new AtomicReference<GetMorePipeline.Reply>();
        List<Bytes> batch = current.readBatch(getMoreOptions, getMore -> {
            GetMorePipeline.Reply reply = pipeline.readReply(getMore, maxUnreadBytes);
            lastReply.set(reply);
            return reply.document();
        });
        GetMorePipeline.Reply reply = lastReply.get();
        if (reply != null) {
            // MongoDB ends a reply early only at the end of its oplog.
            isLagging = batch.size() >= reply.getMore().getInt32("batchSize").getValue();
            history.transferLimit().recordBatch(batch, reply.elapsedNanos());
            batchSizer.recordBatch(batch, reply.elapsedNanos());
        }
        return batch;
    }

    private List<Bytes> recordReply(CommandCursor current, List<Bytes> batch) {
        hasAdvanced = !batch.isEmpty() || current.getResumeTokenHash() != resumeTokenHash;
        resumeTokenHash = current.getResumeTokenHash();
        return batch;
    }

    /**
     * Returns how often the running getMore of {@code current} has yielded its locks, which a scan does every 10 ms. The
     * result is empty if no getMore is running or the server does not say. A user needs no role to list its own operations.
     */
    private OptionalLong readYieldCount(CommandCursor current) {
        BsonDocument aggregate = BsonDocument.parse("""
                {aggregate: 1, cursor: {}, pipeline: [
                  {$currentOp: {}}, {$match: {'command.getMore': NumberLong('%d')}}, {$project: {numYields: 1}}]}
                """.formatted(current.getId()));
        try (PinnedSession probe =
                clients.openBoundSession(requireNonNull(session.getServer()), clients.getBaseTimeout())) {
            return CommandCursor.readAll(probe, PinnedSession.ADMIN_DATABASE, aggregate).stream()
                    .mapToLong(operation -> RawBson.wrapDocument(operation)
                            .getNumber("numYields", new BsonInt32(0))
                            .longValue())
                    .findFirst();
        } catch (SourceException e) {
            LOG.debug("The state of the getMore of cursorId={} is unknown.", current.getId(), e);
            return OptionalLong.empty();
        }
    }

    private <T> CompletableFuture<T> runAsync(Supplier<T> command) {
        try {
            return CompletableFuture.supplyAsync(command, executor);
        } catch (RejectedExecutionException e) {
            throw DriverErrors.createClosedError(e);
        }
    }

    private SourceException createTimeoutError(String commandName) {
        return new SourceException(
                SourceError.SOURCE_TIMEOUT,
                "The source command %s made no progress on server=%s for timeoutMillis=%d."
                        .formatted(commandName, session.getServer(), sessionTimeout.toMillis()));
    }
}
