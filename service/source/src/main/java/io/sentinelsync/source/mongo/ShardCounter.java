package io.sentinelsync.source.mongo;

import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.util.List;
import java.util.Optional;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;

/** Counts the shards of Azure DocumentDB, whose builds differ in which of two commands they have. Thread-safe. */
final class ShardCounter {
    private static final List<String> COMMAND_NAMES = List.of("listShards", "getShardMap");

    private final boolean assumeSingleShard;

    /** The command that answered the last {@link #countShards}, or none if the source refused both. */
    private volatile List<String> workingCommands = COMMAND_NAMES;

    ShardCounter(boolean assumeSingleShard) {
        this.assumeSingleShard = assumeSingleShard;
    }

    /** Returns the shard count, or empty if the source reports it through neither command. */
    Optional<Integer> countShards(PinnedSession session) {
        for (String commandName : COMMAND_NAMES) {
            Optional<Integer> count = readShardCount(session, commandName);
            if (count.isPresent()) {
                workingCommands = List.of(commandName);
                return count;
            }
        }
        workingCommands = List.of();
        return Optional.empty();
    }

    /** Refuses a source on which a single sentinel may not order all writes. */
    void checkSingleShard(PinnedSession session) {
        checkCount(countShards(session));
    }

    /** Like {@link #checkSingleShard}, for a confirmation: it omits the commands that the source refused the last time. */
    void recheckSingleShard(PinnedSession session) {
        List<String> commandNames = workingCommands;
        if (!commandNames.isEmpty()) {
            checkCount(readShardCount(session, commandNames.get(0)).or(() -> countShards(session)));
        } else if (!assumeSingleShard) {
            checkSingleShard(session);
        }
    }

    private void checkCount(Optional<Integer> shardCount) {
        if (shardCount.isEmpty() && !assumeSingleShard) {
            throw new SourceException(
                    SourceError.SOURCE_SHARD_COUNT_UNKNOWN,
                    "The source reports its shards through neither listShards nor getShardMap. With several shards,"
                            + " a checkpoint could be answered early.",
                    "confirm in the cluster's configuration that it has one shard, and set"
                            + " source.assume_single_shard to true.");
        }
        if (shardCount.orElse(1) > 1) {
            throw SourceDialect.createShardedError();
        }
    }

    private static Optional<Integer> readShardCount(PinnedSession session, String commandName) {
        return session.runOptionalCommand(PinnedSession.ADMIN_DATABASE, new BsonDocument(commandName, new BsonInt32(1)))
                .map(reply -> commandName.equals("listShards")
                        ? reply.getArray("shards", new BsonArray()).size()
                        : reply.getDocument("map", new BsonDocument()).size())
                .filter(count -> count > 0);
    }
}
