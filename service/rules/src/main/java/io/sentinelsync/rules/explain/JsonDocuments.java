package io.sentinelsync.rules.explain;

import static com.google.common.base.Preconditions.checkArgument;

import io.sentinelsync.core.Bytes;
import java.util.Set;
import java.util.function.Consumer;
import org.bson.BSONException;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.bson.codecs.BsonDocumentCodec;
import org.bson.json.JsonParseException;

/** Documents in Extended JSON: an object with an array of documents for each collection. */
public final class JsonDocuments implements DocumentSource {
    private final BsonDocument collections;

    /** Throws {@link IllegalArgumentException} if {@code json} is malformed or has another shape. */
    public JsonDocuments(String json) {
        collections = parseDocument(json);
        collections.forEach((name, documents) -> checkArgument(
                documents.isArray() && documents.asArray().stream().allMatch(BsonValue::isDocument),
                "Expected an array of documents for collection '%s'.",
                name));
    }

    /** Converts one document from Extended JSON to BSON. */
    public static Bytes encodeDocument(String json) {
        return encodeDocument(parseDocument(json));
    }

    public static Bytes encodeDocument(BsonDocument document) {
        var raw = new RawBsonDocument(document, new BsonDocumentCodec());
        return Bytes.wrap(raw.getBackingArray(), raw.getByteOffset(), raw.getByteLength());
    }

    @Override
    public Set<String> listCollections() {
        return collections.keySet();
    }

    @Override
    public void scanDocuments(String collection, BsonDocument filter, Consumer<Bytes> consumer) {
        collections
                .getArray(collection, new BsonArray())
                .forEach(document -> consumer.accept(encodeDocument(document.asDocument())));
    }

    private static BsonDocument parseDocument(String json) {
        try {
            return BsonDocument.parse(json);
        } catch (JsonParseException | BSONException e) {
            throw new IllegalArgumentException("Expected an Extended JSON object: " + e.getMessage(), e);
        }
    }
}
