package io.sentinelsync.source.mongo;

import com.google.common.base.Splitter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.RawBson;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonTimestamp;

/** The source shards of a sharded MongoDB, as the documents of {@code config.shards}. */
record SourceShardList(List<BsonDocument> shards) {
    /**
     * Includes every change that preceded the call. MongoDB guarantees linearizable read concern only for a filter that identifies one
     * document, so the list is read after the time of such a read. That read makes the config server write a no-op, also without a match.
     */
    static SourceShardList readShardList(PinnedSession session) {
        session.runCommand(
                "config",
                BsonDocument.parse(
                        "{find: 'shards', filter: {_id: 'config'}, singleBatch: true, readConcern: {level: 'linearizable'}}"));
        BsonDocument find = BsonDocument.parse("{find: 'shards', readConcern: {level: 'majority'}, batchSize: 100000}");
        find.getDocument("readConcern").append("afterClusterTime", session.getOperationTime());
        return new SourceShardList(CommandCursor.readAll(session, "config", find).stream()
                .<BsonDocument>map(RawBson::wrapDocument)
                .toList());
    }

    /**
     * Returns a hash that changes whenever a source shard is added or removed, and never returns to an earlier value: a
     * removal gives one of the remaining source shards a new {@code topologyTime}.
     */
    long computeHash() {
        return Bytes.fromUtf8(shards.stream()
                        .map(shard -> getName(shard) + "=" + shard.get("topologyTime"))
                        .sorted()
                        .collect(Collectors.joining(",")))
                .computeHash();
    }

    /** Returns, by name, when each source shard was added, or a later time if another one has been removed since. */
    Map<String, BsonTimestamp> getAdditionTimes() {
        return shards.stream()
                .collect(Collectors.toMap(
                        SourceShardList::getName,
                        shard -> shard.get("topologyTime") instanceof BsonTimestamp time
                                ? time
                                : new BsonTimestamp(0, 1)));
    }

    /** Returns the addresses of each source shard's members. */
    Map<String, Set<String>> getMembersByName() {
        Map<String, Set<String>> members = new HashMap<>();
        for (BsonDocument shard : shards) {
            String address = shard.getString("host").getValue();
            members.put(
                    getName(shard),
                    Set.copyOf(Splitter.on(',').splitToList(address.substring(address.indexOf('/') + 1))));
        }
        return members;
    }

    /** Returns, by name, the problem of each source shard that has not acknowledged the command which mongos answered with {@code reply}. */
    Map<String, String> findFailures(BsonDocument reply) {
        Map<String, BsonDocument> repliesByReplicaSet = new HashMap<>();
        reply.getDocument("raw", new BsonDocument())
                .forEach((address, shardReply) ->
                        repliesByReplicaSet.put(parseReplicaSet(address), shardReply.asDocument()));
        Map<String, String> failures = new TreeMap<>();
        for (BsonDocument shard : shards) {
            BsonDocument shardReply = repliesByReplicaSet.get(
                    parseReplicaSet(shard.getString("host").getValue()));
            if (shardReply == null) {
                failures.put(getName(shard), "mongos does not know it yet");
            } else if (shardReply.getNumber("ok").intValue() != 1) {
                failures.put(getName(shard), describeError(shardReply));
            } else if (shardReply.get("writeConcernError") instanceof BsonDocument error) {
                failures.put(getName(shard), describeError(error));
            }
        }
        return failures;
    }

    private static String getName(BsonDocument shard) {
        return shard.getString("_id").getValue();
    }

    /** The members after the slash can differ between the list and a reply. */
    private static String parseReplicaSet(String address) {
        return address.substring(0, (address + "/").indexOf('/'));
    }

    private static String describeError(BsonDocument error) {
        return "code=%d, %s"
                .formatted(
                        error.getNumber("code", new BsonInt32(0)).intValue(),
                        error.getString("errmsg", new BsonString("")).getValue());
    }
}
