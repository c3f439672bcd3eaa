package io.sentinelsync.simulator.query;

import org.bson.BsonDocument;
import org.bson.BsonString;

/** A collection and its database, written {@code database.collection}. */
public record Namespace(String database, String collection) {
    private static final int MAX_LENGTH = 255;

    public Namespace {
        if (database.isEmpty()
                || collection.isEmpty()
                || database.contains(".")
                || database.length() + collection.length() >= MAX_LENGTH) {
            throw ServerCode.INVALID_NAMESPACE.createError(
                    "Invalid namespace: database=\"%s\", collection=\"%s\".", database, collection);
        }
    }

    public static Namespace parse(String text) {
        int separatorIndex = text.indexOf('.');
        return new Namespace(text.substring(0, Math.max(0, separatorIndex)), text.substring(separatorIndex + 1));
    }

    /** Returns the {@code ns} field of a change event. */
    public BsonDocument toDocument() {
        return new BsonDocument("db", new BsonString(database)).append("coll", new BsonString(collection));
    }

    @Override
    public String toString() {
        return database + "." + collection;
    }
}
