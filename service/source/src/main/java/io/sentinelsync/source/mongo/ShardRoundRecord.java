package io.sentinelsync.source.mongo;

import com.google.common.collect.Sets;
import io.sentinelsync.source.SentinelStore;
import java.util.Set;
import java.util.stream.Collectors;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonNumber;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * What a bump of a sharded source records about the round before it. Needs feature level 6.
 *
 * @param topologyHash see {@link SourceShardList#computeHash}
 * @param listing the writer's latest listing, or null if it has none
 */
record ShardRoundRecord(long topologyHash, @Nullable CommitListing listing) {
    private static final String FIELD = "shardRound";

    /**
     * The transactions that were committing after every source shard had passed the bump with {@code followedNonce}. Any other
     * transaction with an event before that bump has no event after the bump that carries this listing.
     */
    record CommitListing(long followedNonce, Set<Long> transactionIds) {
        /** Returns those of {@code ids} that this listing has. Null stands for all transactions. */
        Set<Long> retainListed(@Nullable Set<Long> ids) {
            return ids == null ? transactionIds : Set.copyOf(Sets.intersection(ids, transactionIds));
        }
    }

    /** Returns a copy of a bump's {@code fields} that has this record. */
    BsonDocument addTo(BsonDocument fields) {
        var round = new BsonDocument(SentinelStore.NONCE_FIELD, new BsonInt64(readNonce(fields)))
                .append("topology", new BsonInt64(topologyHash));
        if (listing != null) {
            round.append("follows", new BsonInt64(listing.followedNonce()))
                    .append(
                            "committing",
                            new BsonArray(listing.transactionIds().stream()
                                    .map(BsonInt64::new)
                                    .toList()));
        }
        return fields.clone().append(FIELD, round);
    }

    /**
     * Returns null unless the last write of {@code sentinel} was a bump after a round. Any other write leaves the previous
     * record in the document, so a record counts only beside the nonce of its own bump.
     */
    static @Nullable ShardRoundRecord parse(BsonDocument sentinel) {
        if (!(sentinel.get(FIELD) instanceof BsonDocument round)
                || !new BsonInt64(readNonce(sentinel)).equals(round.get(SentinelStore.NONCE_FIELD))
                || !(round.get("topology") instanceof BsonInt64 topology)) {
            return null;
        }
        CommitListing listing = null;
        if (round.get("follows") instanceof BsonInt64 follows
                && round.get("committing") instanceof BsonArray ids
                && ids.stream().allMatch(BsonValue::isInt64)) {
            listing = new CommitListing(
                    follows.getValue(),
                    ids.stream().map(id -> id.asInt64().getValue()).collect(Collectors.toSet()));
        }
        return new ShardRoundRecord(topology.getValue(), listing);
    }

    /** Returns 0 if {@code sentinel} has no numeric nonce. */
    static long readNonce(BsonDocument sentinel) {
        return sentinel.get(SentinelStore.NONCE_FIELD) instanceof BsonNumber nonce ? nonce.longValue() : 0;
    }
}
