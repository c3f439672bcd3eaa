package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.compatibility.StoredSamples;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.ResumeToken;
import io.sentinelsync.source.mongo.ShardRoundRecord.CommitListing;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

/**
 * Pins what feature level 6 stores for a sharded source: its tokens and the sentinel's record of a round. Both hold hashes, which
 * another release must compute equally. The index, the stream's log and the spools have the formats of a replica set.
 */
class StoredShardedSourceTest {
    private static final String SAMPLE = "sharded-source.txt";

    private static final long TOPOLOGY_HASH = new SourceShardList(List.of(
                    BsonDocument.parse("{_id: 'shard0', topologyTime: {$timestamp: {t: 1800000000, i: 1}}}"),
                    BsonDocument.parse("{_id: 'shard1', topologyTime: {$timestamp: {t: 1800000001, i: 2}}}")))
            .computeHash();
    private static final long TRANSACTION_ID = ShardEvent.parse(RawBson.encodeDocument(BsonDocument.parse(
                    "{lsid: {id: {$uuid: '00112233-4455-4677-8899-aabbccddeeff'}}, txnNumber: {$numberLong: '3'}}")))
            .transactionId();
    private static final ShardedToken TOKEN =
            new ShardedToken(RawBson.encodeDocument(BsonDocument.parse("{_data: '826B49D2'}")), TOPOLOGY_HASH, 2);
    private static final ShardRoundRecord ROUND =
            new ShardRoundRecord(TOPOLOGY_HASH, new CommitListing(4, Set.of(TRANSACTION_ID)));

    @Test
    void writesReleasedTokenAndRoundRecord() throws IOException {
        BsonDocument sentinel = ROUND.addTo(BsonDocument.parse("{nonce: {$numberLong: '5'}}"));

        StoredSamples.assertLinesUnchanged(
                SAMPLE, List.of(encodeLine("token", TOKEN.toBsonDocument()), encodeLine("sentinel", sentinel)));
    }

    @Test
    void readsReleasedTokenAndRoundRecord() throws IOException {
        List<Bytes> values = StoredSamples.readText(SAMPLE)
                .lines()
                .map(line -> Bytes.wrap(HexFormat.of().parseHex(line.substring(line.indexOf(' ') + 1))))
                .toList();

        assertThat(ShardedToken.parse(new ResumeToken(values.get(0)))).isEqualTo(TOKEN);
        assertThat(ShardRoundRecord.parse(RawBson.wrapDocument(values.get(1)))).isEqualTo(ROUND);
    }

    private static String encodeLine(String name, BsonDocument value) {
        return name + " "
                + HexFormat.of().formatHex(RawBson.encodeDocument(value).toArray());
    }
}
