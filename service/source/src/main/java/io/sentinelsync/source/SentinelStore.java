package io.sentinelsync.source;

import com.google.common.collect.ImmutableSet;
import io.sentinelsync.core.Bytes;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Blocking access to the sentinel document. Writes have majority write concern. A write that fails with
 * {@link SourceException} may have been applied, and any write may be applied twice.
 */
public interface SentinelStore {
    String COLLECTION = "_sentinel_sync";
    String DOCUMENT_ID = "sentinel";
    String EPOCH_FIELD = "epoch";
    String COUNTER_FIELD = "counter";
    String NONCE_FIELD = "nonce";

    /** Holds the negated counter, so that a foreign write to the counter is visible whatever value it sets. */
    String COMPLEMENT_FIELD = "complement";

    String VERSION_FIELD = "version";

    /** Names the cluster that owns the source. The first release did not write it. */
    String CLUSTER_FIELD = "cluster";

    String RULES_GENERATION_FIELD = "rulesGeneration";
    String MEMBERSHIP_GENERATION_FIELD = "membershipGeneration";
    String PROGRESS_GENERATION_FIELD = "progressGeneration";
    String RULES_DIGEST_FIELD = "rulesDigest";

    /** A bump only raises these fields, because its writer's copy of the metadata can be stale or restored. */
    ImmutableSet<String> GENERATION_FIELDS = ImmutableSet.of(
            RULES_GENERATION_FIELD, MEMBERSHIP_GENERATION_FIELD, PROGRESS_GENERATION_FIELD, RULES_DIGEST_FIELD);

    /** The lists of a bump's barriers and checkpoint requests. */
    ImmutableSet<String> STAMP_FIELDS = ImmutableSet.of("barriers", "requests");

    /** Returns the sentinel as BSON, possibly stale, or null if it does not exist. */
    @Nullable
    Bytes readSentinel();

    /**
     * Like {@link #readSentinel}, but the result includes every write that was acknowledged before the call. It first
     * writes a temporary marker on the same server, which fails on a deposed primary.
     */
    @Nullable
    Bytes readLatestSentinel();

    /**
     * Increments the counter and sets {@code fields}, if the sentinel has {@code epoch} and
     * {@code minCounter <= counter < ceiling}, and if setting them replaces no other version or cluster. Each of
     * the {@link #GENERATION_FIELDS} keeps a higher value.
     *
     * @param acceptsConnection is called after any wait for a server, and must not block. If it returns false, the bump fails unsent
     * @return the new counter, or empty if the condition did not hold or the epoch or counter is not an integer
     */
    OptionalLong bumpSentinel(
            long epoch, long minCounter, long ceiling, BsonDocument fields, BooleanSupplier acceptsConnection);

    /** Bumps through any connection, so {@code fields} must have no stamp that a stream or client waits for. */
    default OptionalLong bumpSentinel(long epoch, long minCounter, long ceiling, BsonDocument fields) {
        return bumpSentinel(epoch, minCounter, ceiling, fields, () -> true);
    }

    /**
     * Returns, without blocking, whether the source is known to be sharded. A round must then precede and follow every bump.
     * {@link #bumpSentinel} runs both itself, and {@link #bumpAfterRound} leaves the following one to its caller.
     */
    default boolean isSharded() {
        return false;
    }

    /**
     * Starts the step that precedes a bump with checkpoint requests, which must all have arrived before this call. It does
     * not block, and the result completes within a fraction of the operation timeout, never with a failure. A source
     * that reports every change reads nothing.
     */
    default CompletableFuture<Round> startRound(RoundRequest request) {
        return CompletableFuture.completedFuture(Round.NONE);
    }

    /**
     * Like {@link #bumpSentinel}, after {@code round}. It discards that round's result unless the bump goes to
     * the server that the round has read, with no reconnection since, because another server can have had later writes.
     */
    default OptionalLong bumpAfterRound(
            Round round,
            long epoch,
            long minCounter,
            long ceiling,
            BsonDocument fields,
            BooleanSupplier acceptsConnection) {
        return bumpSentinel(epoch, minCounter, ceiling, fields, acceptsConnection);
    }

    /**
     * Writes {@code replacement} if the sentinel still has the epoch, version and cluster of {@code expected}, or is
     * still absent when {@code expected} is null. Returns whether that condition held.
     */
    boolean replaceSentinel(@Nullable Bytes expected, BsonDocument replacement);

    /**
     * Stores {@code nonce} in the document {@code markerId} beside the sentinel, by which two nodes can tell that they reach
     * one database.
     */
    void writeMarker(String markerId, long nonce);

    /** The result can be stale. */
    boolean hasMarker(String markerId, long nonce);

    void deleteMarker(String markerId);

    /**
     * Returns the UUID of the sentinel's collection, or nothing unless the sentinel has {@code epoch}. The text is empty for
     * MongoDB, which refuses another database's resume tokens by itself.
     */
    Optional<String> readCollectionUuid(long epoch);

    /** Returns, without blocking, a number that rises whenever writes may have begun to reach another server. No other process has the same. */
    long getConnectionGeneration();

    /** Returns, without blocking, how far the clock of the last writable server is ahead of this node's, or zero if that is unknown. */
    Duration getClockOffset();

    /** Returns, without blocking, whether a server that accepts writes has recently answered a heartbeat. */
    boolean isReachable();

    /** Returns, without blocking, why a new connection could not log in at the last check. Open connections may still work. */
    default Optional<SourceException> findLoginFailure() {
        return Optional.empty();
    }
}
