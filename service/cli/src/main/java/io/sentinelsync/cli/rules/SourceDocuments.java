package io.sentinelsync.cli.rules;

import com.mongodb.client.MongoClient;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CollectionNames;
import io.sentinelsync.rules.explain.DocumentSource;
import io.sentinelsync.source.RawBson;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;

/** Reads the current documents of the source for an explanation. It never writes. */
record SourceDocuments(MongoClient client, String database, Set<String> otherDatabases) implements DocumentSource {
    @Override
    public List<String> listCollections() {
        List<String> names = client.getDatabase(database).listCollectionNames().into(new ArrayList<>());
        for (String other : otherDatabases) {
            client.getDatabase(other)
                    .listCollectionNames()
                    .map(name -> CollectionNames.createName(other, name))
                    .into(names);
        }
        return names;
    }

    @Override
    public void scanDocuments(String collection, BsonDocument filter, Consumer<Bytes> consumer) {
        client.getDatabase(CollectionNames.getDatabase(collection, database))
                .getCollection(CollectionNames.getLocalName(collection), RawBsonDocument.class)
                .find(filter)
                .forEach(document -> consumer.accept(RawBson.encodeDocument(document)));
    }
}
