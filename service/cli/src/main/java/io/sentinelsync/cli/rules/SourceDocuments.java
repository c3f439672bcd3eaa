package io.sentinelsync.cli.rules;

import com.mongodb.client.MongoDatabase;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rules.explain.DocumentSource;
import io.sentinelsync.source.RawBson;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;

/** Reads the current documents of the source for an explanation. It never writes. */
record SourceDocuments(MongoDatabase database) implements DocumentSource {
    @Override
    public List<String> listCollections() {
        return database.listCollectionNames().into(new ArrayList<>());
    }

    @Override
    public void scanDocuments(String collection, BsonDocument filter, Consumer<Bytes> consumer) {
        database.getCollection(collection, RawBsonDocument.class)
                .find(filter)
                .forEach(document -> consumer.accept(RawBson.encodeDocument(document)));
    }
}
