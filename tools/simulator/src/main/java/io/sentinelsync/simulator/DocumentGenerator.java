package io.sentinelsync.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableList;
import io.sentinelsync.core.Bytes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.bson.BsonType;
import org.bson.RawBsonDocument;

/**
 * Computes the documents of one seeded collection. Immutable and thread-safe; every method is a pure function.
 *
 * <p>A document is {@code {_id: int64, owner: int32, region: int32, version: int64 0, sample: int32, ...fields}}. The
 * {@code _id} of a seeded document is its ordinal, and ordinals are consecutive by owner.
 */
public final class DocumentGenerator {
    public static final String OWNER_FIELD = "owner";
    public static final String REGION_FIELD = "region";
    public static final String VERSION_FIELD = "version";
    /** Uniform in [0, SAMPLE_RANGE) and a function of {@code _id}, for filters that keep a fraction. */
    public static final String SAMPLE_FIELD = "sample";

    public static final int SAMPLE_RANGE = 10_000;
    public static final ImmutableList<String> STANDARD_FIELDS =
            ImmutableList.of("_id", OWNER_FIELD, REGION_FIELD, VERSION_FIELD, SAMPLE_FIELD);

    private static final byte[] ID_HEADER = encodeHeader(BsonType.INT64, "_id");
    private static final byte[] OWNER_HEADER = encodeHeader(BsonType.INT32, OWNER_FIELD);
    private static final byte[] REGION_HEADER = encodeHeader(BsonType.INT32, REGION_FIELD);
    private static final byte[] VERSION_HEADER = encodeHeader(BsonType.INT64, VERSION_FIELD);
    private static final byte[] SAMPLE_HEADER = encodeHeader(BsonType.INT32, SAMPLE_FIELD);
    private static final int INTEGER_RANGE = 1 << 16;
    private static final long FIRST_TIMESTAMP_MILLIS = 1_750_000_000_000L;
    private static final int MAX_UNPADDED_VALUE_BYTES = 128;

    private static final class Field {
        final FieldType type;
        final byte[] header;

        Field(String name, FieldType type) {
            this.type = type;
            BsonType bsonType = switch (type) {
                case STRING, TEXT, JSON -> BsonType.STRING;
                case INT -> BsonType.INT32;
                case BOOL -> BsonType.BOOLEAN;
                case TIMESTAMP -> BsonType.DATE_TIME;
                case OBJECT -> BsonType.DOCUMENT;
                case ARRAY -> BsonType.ARRAY;
                case BINARY -> BsonType.BINARY;
            };
            header = encodeHeader(bsonType, name);
        }
    }

    private final SeededCollection collection;
    private final long seed;
    private final int[] firstOwners;
    private final List<Field> fields;
    private final int paddedFieldCount;
    private final int unpaddedBytes;
    private final Supplier<Padding> textPadding;
    private final Supplier<Padding> jsonPadding;
    private final Supplier<Padding> binaryPadding;

    DocumentGenerator(long rootSeed, SeededCollection collection) {
        this.collection = collection;
        seed = rootSeed ^ Bytes.fromUtf8(collection.name()).computeHash();
        firstOwners = new int[collection.ownerCountsByRegion().size() + 1];
        for (int region = 1; region < firstOwners.length; region++) {
            firstOwners[region] = Math.addExact(
                    firstOwners[region - 1], collection.ownerCountsByRegion().get(region - 1));
        }
        fields = collection.fields().entrySet().stream()
                .map(field -> new Field(field.getKey(), field.getValue()))
                .toList();
        paddedFieldCount = (int) fields.stream()
                .filter(field ->
                        field.type == FieldType.TEXT || field.type == FieldType.JSON || field.type == FieldType.BINARY)
                .count();
        textPadding = Suppliers.memoize(() -> new Padding(seed, collection.compressionRatio(), true));
        jsonPadding = Suppliers.memoize(() -> Padding.createJson(seed));
        binaryPadding = Suppliers.memoize(() -> new Padding(seed, collection.compressionRatio(), false));
        int capacity = MAX_UNPADDED_VALUE_BYTES
                + fields.stream()
                        .mapToInt(field -> field.header.length + MAX_UNPADDED_VALUE_BYTES)
                        .sum();
        unpaddedBytes = writeDocument(capacity, 0, 0, 0, 0).position();
    }

    public SeededCollection getCollection() {
        return collection;
    }

    public long getDocumentCount() {
        return getFirstOrdinal(firstOwners[firstOwners.length - 1]);
    }

    /** Returns the first owner of {@code region}; for the region count, the owner count. */
    public int getFirstOwner(int region) {
        return firstOwners[region];
    }

    public long getFirstOrdinal(int owner) {
        return (long) owner * collection.documentsPerOwner();
    }

    public int getOwner(long ordinal) {
        return (int) (ordinal / collection.documentsPerOwner());
    }

    public int getRegion(long ordinal) {
        int owner = getOwner(ordinal);
        int low = 0;
        int high = firstOwners.length - 1;
        while (high - low > 1) {
            int middle = (low + high) >>> 1;
            if (firstOwners[middle] <= owner) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }

    public int getSample(long id) {
        return createRandom(id, 0).nextInt(SAMPLE_RANGE);
    }

    /** Returns the encoded size: the drawn size, unless the fields need more or none of them is padded. */
    public int getSizeBytes(long id) {
        return paddedFieldCount == 0
                ? unpaddedBytes
                : Math.toIntExact(Math.max(unpaddedBytes, collection.sizeBytes().sampleCount(createRandom(id, 1))));
    }

    /** Returns the seeded document with {@code ordinal} in [0, getDocumentCount()). */
    public RawBsonDocument generateDocument(long ordinal) {
        return generateDocument(ordinal, getOwner(ordinal), getRegion(ordinal));
    }

    /** Returns a document of the same shape for any {@code id}, for example to insert it. */
    public RawBsonDocument generateDocument(long id, int owner, int region) {
        return new RawBsonDocument(generateBytes(id, owner, region));
    }

    /** Returns the encoded form of {@link #generateDocument(long, int, int)}. */
    @SuppressWarnings("ByteBufferBackingArray") // The buffer is allocated with the document's exact size.
    public byte[] generateBytes(long id, int owner, int region) {
        int sizeBytes = getSizeBytes(id);
        return writeDocument(sizeBytes, sizeBytes - unpaddedBytes, id, owner, region)
                .array();
    }

    private ByteBuffer writeDocument(int sizeBytes, int paddingBytes, long id, int owner, int region) {
        SplittableRandom random = createRandom(id, 2);
        ByteBuffer output = ByteBuffer.allocate(sizeBytes).order(ByteOrder.LITTLE_ENDIAN);
        output.putInt(sizeBytes).put(ID_HEADER).putLong(id);
        output.put(OWNER_HEADER).putInt(owner).put(REGION_HEADER).putInt(region);
        output.put(VERSION_HEADER).putLong(0).put(SAMPLE_HEADER).putInt(getSample(id));
        int paddedFieldIndex = 0;
        for (Field field : fields) {
            output.put(field.header);
            switch (field.type) {
                case STRING -> writeString(output, random.nextLong());
                case INT -> output.putInt(random.nextInt(INTEGER_RANGE));
                case BOOL -> output.put((byte) random.nextInt(2));
                case TIMESTAMP -> output.putLong(FIRST_TIMESTAMP_MILLIS + random.nextLong(1L << 35));
                case OBJECT -> writeIntegers(output, 'a', 4, random);
                case ARRAY -> writeIntegers(output, '0', 8, random);
                case TEXT, JSON, BINARY -> {
                    int length = (paddingBytes + paddedFieldIndex++) / paddedFieldCount;
                    writePadding(output, field.type, length, random);
                }
            }
        }
        return output.put((byte) 0);
    }

    private void writePadding(ByteBuffer output, FieldType type, int length, SplittableRandom random) {
        if (type != FieldType.BINARY) {
            (type == FieldType.JSON ? jsonPadding : textPadding)
                    .get()
                    .writeBytes(output.putInt(length + 1), length, random);
            output.put((byte) 0);
        } else {
            binaryPadding.get().writeBytes(output.putInt(length).put((byte) 0), length, random);
        }
    }

    private static void writeString(ByteBuffer output, long bits) {
        output.putInt(17);
        for (int shift = 0; shift < Long.SIZE; shift += 4) {
            output.put((byte) ('a' + ((bits >>> shift) & 15)));
        }
        output.put((byte) 0);
    }

    private static void writeIntegers(ByteBuffer output, char firstName, int count, SplittableRandom random) {
        output.putInt(5 + 7 * count);
        for (int index = 0; index < count; index++) {
            output.put((byte) BsonType.INT32.getValue())
                    .put((byte) (firstName + index))
                    .put((byte) 0);
            output.putInt(random.nextInt(INTEGER_RANGE));
        }
        output.put((byte) 0);
    }

    private SplittableRandom createRandom(long id, int sequenceIndex) {
        return new SplittableRandom(seed + 3 * id + sequenceIndex);
    }

    private static byte[] encodeHeader(BsonType type, String name) {
        return ((char) type.getValue() + name + '\0').getBytes(UTF_8);
    }
}
