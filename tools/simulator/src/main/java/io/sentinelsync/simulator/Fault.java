package io.sentinelsync.simulator;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.time.Duration;
import java.util.List;

/**
 * A misbehavior of the source. Faults are replicated, so they apply on every node and survive a failover. "The service"
 * is every connection whose application name is {@code sentinel-sync}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(Fault.SourceFailover.class),
    @JsonSubTypes.Type(Fault.DropAcknowledgements.class),
    @JsonSubTypes.Type(Fault.DuplicateWrites.class),
    @JsonSubTypes.Type(Fault.FailCommands.class),
    @JsonSubTypes.Type(Fault.FreezeConnections.class),
    @JsonSubTypes.Type(Fault.CloseCursors.class),
    @JsonSubTypes.Type(Fault.SkipOnResume.class),
    @JsonSubTypes.Type(Fault.InvalidateStream.class),
    @JsonSubTypes.Type(Fault.BlockStream.class),
    @JsonSubTypes.Type(Fault.HoldStream.class),
    @JsonSubTypes.Type(Fault.SkipLostHistory.class),
    @JsonSubTypes.Type(Fault.EarlyEmptyBatches.class),
    @JsonSubTypes.Type(Fault.ReadTimePostImages.class),
    @JsonSubTypes.Type(Fault.OmitEvents.class),
    @JsonSubTypes.Type(Fault.SilentDatabaseScope.class),
    @JsonSubTypes.Type(Fault.ReportSharded.class),
    @JsonSubTypes.Type(Fault.ReportShardKey.class),
    @JsonSubTypes.Type(Fault.DamageSentinel.class),
    @JsonSubTypes.Type(Fault.CreateBackup.class),
    @JsonSubTypes.Type(Fault.RestoreBackup.class)
})
public sealed interface Fault {
    /** A fault that ends after its duration or at {@link SimulatorControl#clearFaults}. */
    sealed interface Timed extends Fault {
        Duration duration();
    }

    /** A fault of the change cursors whose {@code comment} is in {@code streams}, or of all if that is empty. */
    sealed interface OfStreams extends Fault {
        List<String> streams();
    }

    /** A fault that affects each of the service's commands independently. */
    sealed interface Probabilistic extends Timed {
        double probability();
    }

    /** Moves the primary. Meanwhile writes fail with code 91 and cursors stall; afterwards they fail with code 43. */
    record SourceFailover(Duration duration) implements Timed {}

    /** A write of the service commits, and its connection closes without a reply. */
    record DropAcknowledgements(double probability, Duration duration) implements Probabilistic {}

    /** A write of the service executes twice and returns the second result. */
    record DuplicateWrites(double probability, Duration duration) implements Probabilistic {}

    /** The service's {@code commands} fail with {@code code} and no error label, without executing. */
    record FailCommands(List<String> commands, int code, double probability, Duration duration)
            implements Probabilistic {}

    /** A connection of the service that is due a reply never replies again, and stays open. */
    record FreezeConnections(double probability, Duration duration) implements Probabilistic {}

    /** Cursors fail with code 43. Resuming from their tokens repeats up to {@code redeliveredEvents} events. */
    record CloseCursors(List<String> streams, int redeliveredEvents) implements OfStreams {}

    /** Cursors fail with code 43. Their tokens are accepted, but resume at the end of the log. */
    record SkipOnResume(List<String> streams) implements OfStreams {}

    /** Cursors, and permanently all their tokens, fail with code 72. */
    record InvalidateStream(List<String> streams) implements OfStreams {}

    /** Opening and reading cursors fails with code 262. */
    record BlockStream(List<String> streams, Duration duration) implements OfStreams, Timed {}

    /** Cursors return empty batches and do not advance. */
    record HoldStream(List<String> streams, Duration duration) implements OfStreams, Timed {}

    /** Behind retention, a token or a cursor that has delivered nothing yet continues without an error. */
    record SkipLostHistory(List<String> streams, Duration duration) implements OfStreams, Timed {}

    /** {@code getMore} does not wait for {@code maxTimeMS}. */
    record EarlyEmptyBatches(List<String> streams, Duration duration) implements OfStreams, Timed {}

    /** Update events carry the document as it is at delivery, as with MongoDB's {@code updateLookup}. */
    record ReadTimePostImages(List<String> streams, Duration duration) implements OfStreams, Timed {}

    /** Cursors pass over the events of the documents whose {@code _id} is one of the strings in {@code documentIds}. */
    record OmitEvents(List<String> streams, List<String> documentIds, Duration duration) implements OfStreams, Timed {}

    /** Cursors with database scope advance their tokens and deliver no events. */
    record SilentDatabaseScope(Duration duration) implements Timed {}

    /** {@code getShardMap} reports two shards. With {@code asMongoDb}, {@code hello} also resembles a plain mongos. */
    record ReportSharded(boolean asMongoDb, Duration duration) implements Timed {}

    /** {@code listCollections} reports a shard key for {@code collection}, as it does after {@code shardCollection}. */
    record ReportShardKey(String collection, Duration duration) implements Timed {}

    /** Changes the sentinel document by an ordinary write. */
    record DamageSentinel(SentinelDamage mode) implements Fault {}

    /** Marks the state to which {@link RestoreBackup} returns, replacing any earlier backup. */
    record CreateBackup() implements Fault {}

    /**
     * Returns the documents of all existing collections to the backup without change events, empties the change log and
     * closes all cursors. Earlier tokens expire or, with {@code acceptsOldTokens}, resume after the restore.
     */
    record RestoreBackup(boolean acceptsOldTokens) implements Fault {}

    /** What {@link DamageSentinel} does. */
    enum SentinelDamage {
        DELETE,
        /** Halves the counter. */
        DECREASE,
        /** Sets the counter to a string. */
        WRONG_TYPE,
        /** Sets the counter to 2^40. */
        HUGE
    }
}
