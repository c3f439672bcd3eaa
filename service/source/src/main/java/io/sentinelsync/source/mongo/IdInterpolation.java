package io.sentinelsync.source.mongo;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.bson.BsonBinary;
import org.bson.BsonDouble;
import org.bson.BsonNumber;
import org.bson.BsonObjectId;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.types.ObjectId;

/** Spaces values evenly between a collection's lowest and highest {@code _id}. */
final class IdInterpolation {
    private static final int SIGNIFICANT_BYTE_COUNT = 4;

    private IdInterpolation() {}

    /** Returns {@code count} values from about {@code first} on, or none unless both are of one usual type. */
    static List<BsonValue> interpolateIds(BsonValue first, BsonValue last, int count) {
        if (first instanceof BsonNumber low && last instanceof BsonNumber high) {
            double step = (high.doubleValue() - low.doubleValue()) / count;
            return IntStream.range(0, count)
                    .<BsonValue>mapToObj(index -> new BsonDouble(low.doubleValue() + index * step))
                    .toList();
        }
        if (first instanceof BsonObjectId low && last instanceof BsonObjectId high) {
            return interpolateBytes(
                    low.getValue().toByteArray(),
                    high.getValue().toByteArray(),
                    count,
                    bytes -> new BsonObjectId(new ObjectId(bytes)));
        }
        if (first instanceof BsonBinary low && last instanceof BsonBinary high) {
            return interpolateBytes(
                    low.getData(), high.getData(), count, bytes -> new BsonBinary(low.getType(), bytes));
        }
        if (first instanceof BsonString low && last instanceof BsonString high) {
            // Unlike UTF-8, ISO 8859-1 decodes any bytes. ASCII keeps its order.
            return interpolateBytes(
                    low.getValue().getBytes(UTF_8),
                    high.getValue().getBytes(UTF_8),
                    count,
                    bytes -> new BsonString(new String(bytes, ISO_8859_1)));
        }
        return List.of();
    }

    /** Interpolates the first bytes in which the arrays differ. Each result has the length of the longer one. */
    private static List<BsonValue> interpolateBytes(
            byte[] low, byte[] high, int count, Function<byte[], BsonValue> decoder) {
        int offset = Math.max(0, Arrays.mismatch(low, high));
        int length = Math.max(low.length, high.length);
        long lowValue = readUnsigned(low, offset);
        long span = readUnsigned(high, offset) - lowValue;
        return IntStream.range(0, count)
                .mapToObj(index -> ByteBuffer.allocate(offset + SIGNIFICANT_BYTE_COUNT)
                        .put(low, 0, offset)
                        .putInt((int) (lowValue + span * index / count))
                        .array())
                .map(bytes -> decoder.apply(Arrays.copyOf(bytes, length)))
                .toList();
    }

    private static long readUnsigned(byte[] bytes, int offset) {
        return Integer.toUnsignedLong(
                ByteBuffer.wrap(Arrays.copyOfRange(bytes, offset, offset + SIGNIFICANT_BYTE_COUNT))
                        .getInt());
    }
}
