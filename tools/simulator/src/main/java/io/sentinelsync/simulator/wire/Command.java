package io.sentinelsync.simulator.wire;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.simulator.query.Namespace;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonString;

/**
 * A driver's command.
 *
 * @param rawBody the encoded command document
 * @param body its decoded fields, except the statements of a write
 * @param statements the encoded {@code documents}, {@code updates} or {@code deletes}
 */
public record Command(Bytes rawBody, BsonDocument body, List<Bytes> statements) {
    public String getName() {
        return body.getFirstKey();
    }

    public String getDatabase() {
        return body.getString("$db", new BsonString("admin")).getValue();
    }

    /** Returns the collection that the first field names. */
    public Namespace getNamespace() {
        return new Namespace(getDatabase(), body.getString(getName()).getValue());
    }

    public long getLong(String name, long defaultValue) {
        return body.getNumber(name, new BsonInt64(defaultValue)).longValue();
    }

    /** Returns the document in the field {@code name}, or an empty one. */
    public BsonDocument getDocument(String name) {
        return body.isNull(name) ? new BsonDocument() : body.getDocument(name, new BsonDocument());
    }

    /** Returns the {@code comment}, by which the service identifies its stream, or an empty string. */
    public String getStream() {
        return body.get("comment") instanceof BsonString comment ? comment.getValue() : "";
    }
}
