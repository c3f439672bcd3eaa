package io.sentinelsync.source;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSet;
import java.nio.ByteBuffer;
import java.util.Set;
import org.bson.BsonBinary;
import org.bson.BsonDocument;

/**
 * What a round has read, as its bump carries it. Needs feature level 6.
 *
 * @param heldHashes the {@link CatalogExpectation}s that held
 * @param replacedHashes those with a collection that the listing lacked, or that had another identity
 */
public record RoundResult(Set<Long> heldHashes, Set<Long> replacedHashes) {
    public static final RoundResult EMPTY = new RoundResult(Set.of(), Set.of());

    private static final String FIELD = "round";

    public boolean isEmpty() {
        return heldHashes.isEmpty() && replacedHashes.isEmpty();
    }

    /** Returns a copy of a bump's {@code fields} that has this result. */
    public BsonDocument addTo(BsonDocument fields) {
        var round = new BsonDocument(SentinelStore.NONCE_FIELD, fields.get(SentinelStore.NONCE_FIELD))
                .append("held", encodeHashes(heldHashes))
                .append("replaced", encodeHashes(replacedHashes));
        return fields.clone().append(FIELD, round);
    }

    /**
     * Returns the result that the last bump of {@code sentinel} has written. A bump without a round leaves the previous
     * result in the document, so a result counts only beside the nonce of its own bump.
     */
    public static RoundResult parse(BsonDocument sentinel) {
        return sentinel.get(FIELD) instanceof BsonDocument round
                        && round.getInt64(SentinelStore.NONCE_FIELD).equals(sentinel.get(SentinelStore.NONCE_FIELD))
                ? new RoundResult(decodeHashes(round.getBinary("held")), decodeHashes(round.getBinary("replaced")))
                : EMPTY;
    }

    private static BsonBinary encodeHashes(Set<Long> hashes) {
        ByteBuffer buffer = ByteBuffer.allocate(Long.BYTES * hashes.size());
        hashes.forEach(buffer::putLong);
        return new BsonBinary(buffer.array());
    }

    private static Set<Long> decodeHashes(BsonBinary binary) {
        ByteBuffer buffer = ByteBuffer.wrap(binary.getData());
        checkArgument(buffer.remaining() % Long.BYTES == 0, "a list of hashes has byteCount=%s", buffer.remaining());
        ImmutableSet.Builder<Long> hashes = ImmutableSet.builder();
        while (buffer.hasRemaining()) {
            hashes.add(buffer.getLong());
        }
        return hashes.build();
    }
}
