package io.sentinelsync.source.mongo;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.mongodb.MongoCommandException;
import com.mongodb.ServerAddress;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.RateLimitedLogger;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.source.mongo.ShardRoundRecord.CommitListing;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rounds of a sharded MongoDB. Thread-safe.
 *
 * <p>Mongos orders events by cluster time, and each source shard has its own. A bump on one source shard can therefore sort before
 * a write that another one has already acknowledged. A <em>round</em> writes a majority-committed no-op on every source shard,
 * while it reads their list with linearizable read concern. A bump passes the round's cluster time back to mongos, uninterpreted.
 *
 * <p><b>Invariant:</b> a bump follows, in the change stream, every write that was acknowledged before its round started. A source
 * shard that has acknowledged a write is in the list, and only its current primary can commit the no-op, which follows that write.
 *
 * <p>A round must also follow each bump, because mongos delivers an event only once every source shard and the config server have
 * written something later. After such a round, this class lists the committing transactions for {@link TransactionAssembler}.
 */
final class ShardRounds {
    private static final Logger LOG = LoggerFactory.getLogger(ShardRounds.class);

    /** A source shard refuses the no-op unless it gets its lock within 1 ms, and mongos learns of a new one from the list's reply. */
    private static final int MAX_ATTEMPT_COUNT = 3;

    /** Limits the size of a bump. Cursors wait for a later listing instead. */
    private static final int MAX_LISTED_TRANSACTION_COUNT = 4096;

    /** Mongos names a source shard without a primary only after its own server selection has timed out, which takes 15 s. */
    static final Duration PROBE_TIMEOUT = Duration.ofSeconds(30);

    /** A participant alternates between the listings of operations and of idle sessions, but its coordinator stays until the end. */
    private static final BsonDocument LISTING_COMMAND = BsonDocument.parse("""
            {aggregate: 1, cursor: {batchSize: 100000}, pipeline: [
              {$currentOp: {allUsers: true, idleSessions: true}},
              {$match: {$or: [{'twoPhaseCommitCoordinator.numParticipants': {$exists: true}},
                              {'transaction.timePreparedMicros': {$exists: true}}]}},
              {$project: {lsid: {$ifNull: ['$twoPhaseCommitCoordinator.lsid', '$lsid']},
                          txnNumber: {$ifNull: ['$twoPhaseCommitCoordinator.txnNumber', '$transaction.parameters.txnNumber']}}}]}
            """);

    /** A successful round. */
    record ShardRound(long topologyHash, BsonDocument clusterTime, ServerAddress router) {}

    private record WrittenBump(long nonce, BsonDocument clusterTime) {}

    private record TimedListing(CommitListing listing, BsonDocument clusterTime) {}

    private final SourceClients clients;
    private final Executor executor;
    private final AtomicBoolean isListing = new AtomicBoolean();
    private final AtomicBoolean isProbing = new AtomicBoolean();
    private final AtomicLong lastProbeNanos = new AtomicLong(Long.MAX_VALUE);
    private final RateLimitedLogger listingLogger = new RateLimitedLogger(ShardRounds.class);

    /** The timeout of rounds and their bumps. Only a successful probe changes it, so an outage does not raise it. */
    private volatile Duration roundTimeout;

    private volatile @Nullable WrittenBump lastBump;
    private volatile @Nullable TimedListing lastListing;
    private volatile @Nullable ServerAddress lastRouter;
    private volatile @Nullable SourceException outage;

    /** {@code executor} must run each task at once. */
    ShardRounds(SourceClients clients, Executor executor) {
        this.clients = clients;
        this.executor = executor;
        roundTimeout = clients.getBaseTimeout();
    }

    /** Returns a timeout that allows for a majority write on the slowest source shard. */
    Duration getTimeout() {
        return roundTimeout;
    }

    CompletableFuture<ShardRound> startRound() {
        return QueryFutures.startQuery(executor, this::runRound);
    }

    /** Runs a round for a bump, or after one. Blocks. */
    ShardRound runRound() {
        WrittenBump followed = lastBump;
        Duration timeout = roundTimeout;
        ShardRound round = writeNoOps(
                () -> {
                    PinnedSession session =
                            clients.openWriteSession(server -> server.equals(lastRouter), server -> true, timeout);
                    if (followed != null) {
                        session.advanceClusterTime(followed.clusterTime());
                    }
                    return session;
                },
                timeout,
                timeout);
        lastRouter = round.router();
        outage = null;
        if (followed != null && needsListing(followed) && isListing.compareAndSet(false, true)) {
            Futures.onCompletion(
                    QueryFutures.startQuery(executor, () -> listCommits(followed, round)), (listing, failure) -> {
                        if (listing != null) {
                            lastListing = listing;
                        } else {
                            listingLogger
                                    .atWarn()
                                    .log(
                                            "Checkpoints wait for a listing of the source's transactions. {}",
                                            ServiceException.from(requireNonNull(failure))
                                                    .getMessage());
                        }
                        isListing.set(false);
                    });
        }
        return round;
    }

    /** Makes the next write of {@code session} follow {@code round} and the last listing, and returns {@code fields} with their record. */
    BsonDocument prepareBump(PinnedSession session, ShardRound round, BsonDocument fields) {
        TimedListing listing = lastListing;
        session.advanceClusterTime(round.clusterTime());
        if (listing != null) {
            session.advanceClusterTime(listing.clusterTime());
        }
        return new ShardRoundRecord(round.topologyHash(), listing == null ? null : listing.listing()).addTo(fields);
    }

    /** Records that the source has acknowledged a bump with {@code fields} to {@code session}. */
    void recordBump(PinnedSession session, BsonDocument fields) {
        lastBump = new WrittenBump(ShardRoundRecord.readNonce(fields), session.getClusterTime());
    }

    /** Starts a round that waits long enough for mongos to name an unavailable source shard, unless one is running. */
    void startProbe() {
        if (isProbing.compareAndSet(false, true)) {
            // The first probe names a source shard without a majority quickly, and the next shows whether it is only
            // slow.
            Duration majorityTimeout = outage == null ? Comparators.min(roundTimeout, PROBE_TIMEOUT) : PROBE_TIMEOUT;
            Futures.onCompletion(
                    QueryFutures.startQuery(executor, () -> runProbe(majorityTimeout)), (round, failure) -> {
                        outage = failure != null
                                        && ServiceException.from(failure) instanceof SourceException cause
                                        && ServiceException.hasCode(cause, SourceError.SOURCE_SHARD_UNAVAILABLE)
                                ? cause
                                : null;
                        isProbing.set(false);
                    });
        }
    }

    /** Runs a round that waits long enough for mongos to name an unavailable source shard. Blocks. */
    ShardRound runProbe() {
        return runProbe(PROBE_TIMEOUT);
    }

    /** Sets the round timeout to at least three times the shorter of the last two probes. Each value needs a driver client, so there are few. */
    private ShardRound runProbe(Duration majorityTimeout) {
        long startNanos = System.nanoTime();
        ShardRound round = writeNoOps(
                () -> clients.openReadSession(new TimeoutLevel(PROBE_TIMEOUT, 0), server -> true),
                PROBE_TIMEOUT,
                majorityTimeout);
        long probeNanos = System.nanoTime() - startNanos;
        // One probe can be slow because it waited for a failover, and a long timeout would delay the recovery from the
        // next.
        long durationNanos = Math.min(probeNanos, lastProbeNanos.getAndSet(probeNanos));
        Duration timeout = clients.getBaseTimeout();
        while (timeout.toNanos() < 3 * durationNanos && timeout.compareTo(PROBE_TIMEOUT) < 0) {
            timeout = timeout.multipliedBy(4);
        }
        roundTimeout = timeout;
        return round;
    }

    /** Returns the failure of the last probe, if it named a source shard or the config server and no round has succeeded since. */
    Optional<SourceException> findOutage() {
        return Optional.ofNullable(outage);
    }

    private boolean needsListing(WrittenBump followed) {
        TimedListing last = lastListing;
        return last == null
                || last.listing().followedNonce() != followed.nonce()
                || !last.listing().transactionIds().isEmpty();
    }

    private ShardRound writeNoOps(Supplier<PinnedSession> sessions, Duration timeout, Duration majorityTimeout) {
        for (int attempt = 1; ; attempt++) {
            long startNanos = System.nanoTime();
            CompletableFuture<SourceShardList> pendingList = QueryFutures.startQuery(executor, () -> {
                try (PinnedSession session = sessions.get()) {
                    return SourceShardList.readShardList(session);
                }
            });
            try (PinnedSession session = sessions.get()) {
                BsonDocument reply;
                try {
                    reply = appendOplogNote(session, timeout, majorityTimeout);
                } catch (SourceException e) {
                    if (e.getKind() == SourceException.Kind.TRANSIENT
                            && e.getCause() instanceof MongoCommandException) {
                        // On MongoDB 8, the no-op needs the config server too. Only the list's failure names it.
                        awaitShardList(pendingList);
                    }
                    throw e;
                }
                SourceShardList list = awaitShardList(pendingList);
                Map<String, String> failures = list.findFailures(reply);
                if (failures.isEmpty()) {
                    return new ShardRound(
                            list.computeHash(), session.getClusterTime(), requireNonNull(session.getServer()));
                }
                // Only a quick failure is repeated, so that a round ends within about its timeout.
                if (attempt == MAX_ATTEMPT_COUNT
                        || System.nanoTime() - startNanos
                                > clients.getBaseTimeout().toNanos() / 2) {
                    throw createOutageError(failures.entrySet().stream()
                            .map(failure -> "the source shard %s (%s)".formatted(failure.getKey(), failure.getValue()))
                            .collect(Collectors.joining(" and ")));
                }
                LOG.debug("A round is repeated after failures={}.", failures);
            }
        }
    }

    /** Also returns a failed reply, if it has the replies of the source shards. */
    private BsonDocument appendOplogNote(PinnedSession session, Duration timeout, Duration majorityTimeout) {
        BsonDocument command = BsonDocument.parse(
                "{appendOplogNote: 1, data: {sentinelSync: 1}, writeConcern: {w: 'majority', wtimeout: %d}, maxTimeMS: %d}"
                        .formatted(majorityTimeout.toMillis() * 3 / 4, timeout.toMillis() * 9 / 10));
        try {
            return session.runCommand(PinnedSession.ADMIN_DATABASE, command);
        } catch (SourceException e) {
            if (e.getCause() instanceof MongoCommandException rejection
                    && rejection.getResponse().isDocument("raw")) {
                return rejection.getResponse();
            }
            if (DriverErrors.hasServerCode(e, DriverErrors.MAX_TIME_EXPIRED)) {
                // The driver discards the reply that names the source shard.
                throw findOutage()
                        .orElseGet(() -> new SourceException(
                                SourceError.SOURCE_TIMEOUT,
                                "A source shard did not acknowledge the no-op of a round within timeoutMillis=%d."
                                        .formatted(timeout.toMillis()),
                                "if this lasts longer than a failover, run `status` or `doctor`, which name it.",
                                e.getCause()));
            }
            throw SourcePrivileges.translateDenial(e);
        }
    }

    /** Mongos has just answered the no-op, so an error from it concerns the config server. */
    private static SourceShardList awaitShardList(CompletableFuture<SourceShardList> pendingList) {
        try {
            return QueryFutures.awaitResult(pendingList);
        } catch (SourceException e) {
            throw e.getKind() == SourceException.Kind.TRANSIENT && e.getCause() instanceof MongoCommandException cause
                    ? createOutageError(
                            "the config server (code=%d, %s)".formatted(cause.getErrorCode(), cause.getErrorMessage()))
                    : SourcePrivileges.translateDenial(e);
        }
    }

    /** Uses the mongos of {@code round}, which has just reached the current primary of every source shard. */
    private TimedListing listCommits(WrittenBump followed, ShardRound round) {
        Duration timeout = roundTimeout;
        BsonDocument command = LISTING_COMMAND.clone().append("maxTimeMS", new BsonInt64(timeout.toMillis()));
        try (PinnedSession session = clients.openBoundWriteSession(round.router(), timeout)) {
            Set<Long> ids = parseTransactionIds(CommandCursor.readAll(session, PinnedSession.ADMIN_DATABASE, command));
            return new TimedListing(new CommitListing(followed.nonce(), ids), session.getClusterTime());
        } catch (SourceException e) {
            throw SourcePrivileges.translateDenial(e);
        }
    }

    /** A transaction has one of {@code operations} for its coordinator and one for each prepared participant. */
    static Set<Long> parseTransactionIds(List<Bytes> operations) {
        Set<Long> ids = operations.stream()
                .map(operation -> ShardEvent.parse(operation).transactionId())
                .collect(Collectors.toSet());
        if (ids.size() > MAX_LISTED_TRANSACTION_COUNT) {
            throw new SourceException(
                    SourceError.SOURCE_UNAVAILABLE,
                    "The source has over %d committing transactions.".formatted(MAX_LISTED_TRANSACTION_COUNT));
        }
        return ids;
    }

    private static SourceException createOutageError(String servers) {
        return new SourceException(
                SourceError.SOURCE_SHARD_UNAVAILABLE,
                "Every checkpoint waits for a majority write on %s.".formatted(servers),
                "if this lasts longer than a failover, restore that replica set's primary and a majority of its members.");
    }
}
