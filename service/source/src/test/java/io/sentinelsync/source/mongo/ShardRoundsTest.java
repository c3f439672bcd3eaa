package io.sentinelsync.source.mongo;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SourceError;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;

class ShardRoundsTest {
    @Test
    void limitsTransactionsInsteadOfTheirOperations() {
        assertThat(ShardRounds.parseTransactionIds(listOperations(4096))).hasSize(4096);
        MongoSourceFixture.assertFailsWith(
                SourceError.SOURCE_UNAVAILABLE, "4096", () -> ShardRounds.parseTransactionIds(listOperations(4097)));
    }

    /** Each transaction has a coordinator and two participants. */
    private static List<Bytes> listOperations(int transactionCount) {
        return IntStream.range(0, 3 * transactionCount)
                .mapToObj(index -> RawBson.encodeDocument(
                        BsonDocument.parse("{lsid: {id: %d}, txnNumber: 1}".formatted(index / 3))))
                .toList();
    }
}
