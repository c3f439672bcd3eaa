package io.sentinelsync.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.mongodb.client.model.DeleteOneModel;
import com.mongodb.client.model.InsertOneModel;
import com.mongodb.client.model.UpdateOneModel;
import com.mongodb.client.model.WriteModel;
import io.sentinelsync.bench.fleet.WriteTags;
import io.sentinelsync.bench.workload.WriteOperation;
import io.sentinelsync.simulator.DocumentGenerator;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.LongFunction;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonType;
import org.bson.RawBsonDocument;

/**
 * One write to the source.
 *
 * @param command INSERT, UPDATE or DELETE
 * @param createModel builds the driver's request from the tag of the batch
 */
record Write(String collection, WriteOperation command, long id, LongFunction<WriteModel<BsonDocument>> createModel) {
    private static final BsonDocument VERSION_INCREMENT =
            new BsonDocument(DocumentGenerator.VERSION_FIELD, new BsonInt64(1));
    private static final byte[] TAG_HEADER =
            ((char) BsonType.INT64.getValue() + WriteTags.FIELD + '\0').getBytes(UTF_8);

    /** The document is generated when its batch is sent, so a queued insertion takes little memory. */
    static Write createInsertion(DocumentGenerator generator, long id, int owner, int region) {
        return new Write(
                generator.getCollection().name(),
                WriteOperation.INSERT,
                id,
                tag -> new InsertOneModel<>(appendTag(generator.generateBytes(id, owner, region), tag)));
    }

    static Write createInsertion(String collection, long id, BsonDocument fields) {
        return new Write(
                collection,
                WriteOperation.INSERT,
                id,
                tag -> new InsertOneModel<>(addTag(fields, tag).append("_id", new BsonInt64(id))));
    }

    /** Sets {@code fields} and increments the version. */
    static Write createUpdate(String collection, long id, BsonDocument fields) {
        return new Write(
                collection,
                WriteOperation.UPDATE,
                id,
                tag -> new UpdateOneModel<>(
                        createFilter(id),
                        new BsonDocument("$set", addTag(fields, tag)).append("$inc", VERSION_INCREMENT)));
    }

    static Write createDeletion(String collection, long id) {
        return new Write(collection, WriteOperation.DELETE, id, tag -> new DeleteOneModel<>(createFilter(id)));
    }

    private static BsonDocument createFilter(long id) {
        return new BsonDocument("_id", new BsonInt64(id));
    }

    private static BsonDocument addTag(BsonDocument fields, long tag) {
        return fields.clone().append(WriteTags.FIELD, new BsonInt64(tag));
    }

    private static RawBsonDocument appendTag(byte[] document, long tag) {
        byte[] tagged = Arrays.copyOf(document, document.length + TAG_HEADER.length + Long.BYTES);
        ByteBuffer.wrap(tagged)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(tagged.length)
                .position(document.length - 1)
                .put(TAG_HEADER)
                .putLong(tag);
        return new RawBsonDocument(tagged);
    }
}
