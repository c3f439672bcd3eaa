package io.sentinelsync.source.mongo;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;

/**
 * The content of a sharded source's {@link ResumeToken}. Needs feature level 6.
 *
 * @param serverToken MongoDB's token of a sentinel event, which the service does not interpret
 * @param topologyHash that of the source shards at some time before that event
 * @param skippedSentinelCount how many sentinel events after that one the position is. It is above 0 if a transaction has
 *     events on both sides of the position: a resumed cursor must see the first ones to omit the others
 */
record ShardedToken(Bytes serverToken, long topologyHash, long skippedSentinelCount) {
    private static final String VERSION_FIELD = "shardedVersion";
    private static final int VERSION = 1;

    static ShardedToken parse(ResumeToken token) {
        BsonDocument document = RawBson.wrapDocument(token.bytes());
        if (!new BsonInt32(VERSION).equals(document.get(VERSION_FIELD))) {
            throw new SourceException(
                    SourceError.RESUME_TOKEN_REJECTED,
                    "The source is sharded, but the stream's position has %s=%s instead of %d."
                            .formatted(VERSION_FIELD, document.get(VERSION_FIELD), VERSION));
        }
        return new ShardedToken(
                Bytes.wrap(document.getBinary("token").getData()),
                document.getInt64("topology").getValue(),
                document.getInt64("skipped").getValue());
    }

    BsonDocument toBsonDocument() {
        return new BsonDocument(VERSION_FIELD, new BsonInt32(VERSION))
                .append("token", new BsonBinary(serverToken.toArray()))
                .append("topology", new BsonInt64(topologyHash))
                .append("skipped", new BsonInt64(skippedSentinelCount));
    }
}
