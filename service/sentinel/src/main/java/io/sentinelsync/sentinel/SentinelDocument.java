package io.sentinelsync.sentinel;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.LongMath;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.sentinel.ParsedSentinel.Malformed;
import io.sentinelsync.sentinel.Stamp.Barrier;
import io.sentinelsync.sentinel.Stamp.CheckpointRequest;
import io.sentinelsync.source.RawBson;
import io.sentinelsync.source.SentinelStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.bson.BSONException;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonNumber;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * A well-formed sentinel. Its counter may be used only after {@link SentinelClassifier} has accepted it.
 *
 * @param counter rises by one with each bump, which shows that no event is missing
 * @param offset what checkpoint IDs add to {@code counter}. It rises when they must pass a {@link StreamFence}
 */
public record SentinelDocument(
        long epoch, long counter, long offset, long nonce, List<Barrier> barriers, List<CheckpointRequest> requests)
        implements ParsedSentinel {
    /** Absent until the first fence of an epoch. */
    public static final String OFFSET_FIELD = "offset";

    static final int FORMAT_VERSION = 1;

    public SentinelDocument(
            long epoch, long counter, long nonce, List<Barrier> barriers, List<CheckpointRequest> requests) {
        this(epoch, counter, 0, nonce, barriers, requests);
    }

    /** Parses a post-image or a read of the sentinel; null means that it does not exist. */
    public static ParsedSentinel parse(@Nullable Bytes bson) {
        if (bson == null) {
            return new Malformed(0, "The sentinel document was deleted.");
        }
        BsonDocument document = RawBson.wrapDocument(bson);
        long epoch = 0;
        try {
            // A later version may define every other field differently, so the version is read first.
            if (document.get(SentinelStore.VERSION_FIELD) instanceof BsonNumber version
                    && version.longValue() > FORMAT_VERSION) {
                return new LaterVersion(version.longValue());
            }
            epoch = readPositiveInteger(document, SentinelStore.EPOCH_FIELD);
            long version = readInteger(document, SentinelStore.VERSION_FIELD);
            checkArgument(version == FORMAT_VERSION, "no release writes version=%s", version);
            long counter = readPositiveInteger(document, SentinelStore.COUNTER_FIELD);
            long expectedCounter = -readInteger(document, SentinelStore.COMPLEMENT_FIELD);
            checkArgument(
                    counter == expectedCounter, "counter=%s was overwritten; expected %s", counter, expectedCounter);
            long offset = document.containsKey(OFFSET_FIELD) ? readPositiveInteger(document, OFFSET_FIELD) : 0;
            checkArgument(
                    offset == 0 || offset <= CheckpointIds.MAX_COUNTER - counter,
                    "offset=%s exceeds the range of checkpoint IDs",
                    offset);
            SentinelGenerations.checkFields(document);
            return new SentinelDocument(
                    epoch,
                    counter,
                    offset,
                    readInteger(document, "nonce"),
                    readList(document, "barriers", SentinelDocument::readBarrier),
                    readList(document, "requests", SentinelDocument::readRequest));
        } catch (BSONException | IllegalArgumentException e) {
            return new Malformed(epoch, "The sentinel document is malformed: %s.".formatted(e.getMessage()));
        }
    }

    /** Returns the ID of a sentinel that {@link #parse} has found well-formed, without decoding its stamps. */
    public static SentinelId parseId(Bytes bson) {
        BsonDocument document = RawBson.wrapDocument(bson);
        return new SentinelId(
                readInteger(document, SentinelStore.EPOCH_FIELD),
                readInteger(document, SentinelStore.COUNTER_FIELD),
                readInteger(document, "nonce"));
    }

    /** Returns the fields that every bump overwrites. */
    public static BsonDocument encodeBumpFields(long nonce, List<? extends Stamp> stamps) {
        var barriers = new BsonArray();
        var requests = new BsonArray();
        for (Stamp stamp : stamps) {
            if (stamp instanceof Barrier barrier) {
                barriers.add(new BsonDocument(
                                "stream", new BsonString(barrier.shardId().toString()))
                        .append("nonce", new BsonInt64(barrier.nonce())));
            } else if (stamp instanceof CheckpointRequest request) {
                requests.add(new BsonDocument("ruleSet", new BsonString(request.ruleSet()))
                        .append("userKey", new BsonInt64(request.userKey()))
                        .append("nonce", new BsonInt64(request.nonce())));
            }
        }
        return new BsonDocument(SentinelStore.VERSION_FIELD, new BsonInt32(FORMAT_VERSION))
                .append("nonce", new BsonInt64(nonce))
                .append("barriers", barriers)
                .append("requests", requests);
    }

    public BsonDocument toBsonDocument() {
        var document = new BsonDocument("_id", new BsonString(SentinelStore.DOCUMENT_ID))
                .append(SentinelStore.EPOCH_FIELD, new BsonInt64(epoch))
                .append(SentinelStore.COUNTER_FIELD, new BsonInt64(counter))
                .append(SentinelStore.COMPLEMENT_FIELD, new BsonInt64(-counter));
        if (offset > 0) {
            document.append(OFFSET_FIELD, new BsonInt64(offset));
        }
        document.putAll(encodeBumpFields(
                nonce,
                Stream.<Stamp>concat(barriers.stream(), requests.stream()).toList()));
        return document;
    }

    /** Returns the BSON that {@link #parse} reads. */
    public Bytes toBytes() {
        return RawBson.encodeDocument(toBsonDocument());
    }

    public SentinelId getId() {
        return new SentinelId(epoch, counter, nonce);
    }

    public long getCheckpointCounter() {
        return LongMath.saturatedAdd(counter, offset);
    }

    public long getCheckpointId() {
        return CheckpointIds.fromCounter(getCheckpointCounter());
    }

    private static Barrier readBarrier(BsonDocument element) {
        return new Barrier(ShardId.parse(element.getString("stream").getValue()), readInteger(element, "nonce"));
    }

    private static CheckpointRequest readRequest(BsonDocument element) {
        return new CheckpointRequest(
                element.getString("ruleSet").getValue(),
                readInteger(element, "userKey"),
                readInteger(element, "nonce"));
    }

    private static <T> List<T> readList(BsonDocument document, String field, Function<BsonDocument, T> elementReader) {
        List<T> elements = new ArrayList<>();
        for (BsonValue element : document.getArray(field)) {
            elements.add(elementReader.apply(element.asDocument()));
        }
        return elements;
    }

    private static long readPositiveInteger(BsonDocument document, String field) {
        long value = readInteger(document, field);
        checkArgument(value > 0, "%s=%s is not positive", field, value);
        return value;
    }

    /** Accepts every number type, because the condition of a bump does. */
    static long readInteger(BsonDocument document, String field) {
        BsonValue value = document.get(field);
        if (value == null || !(value.isNumber() || value.isDecimal128())) {
            throw new IllegalArgumentException(field + " is missing or is not a number");
        }
        try {
            return value.isInt64()
                    ? value.asInt64().getValue()
                    : ((BsonNumber) value).decimal128Value().bigDecimalValue().longValueExact();
        } catch (ArithmeticException | NumberFormatException e) {
            throw new IllegalArgumentException(field + " is not a 64-bit integer", e);
        }
    }
}
