package io.sentinelsync.rules.explain;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.rules.value.TextFunctions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.bson.BsonArray;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonObjectId;
import org.bson.BsonString;
import org.bson.RawBsonDocument;
import org.bson.types.ObjectId;

/** Finds a document by the text form of its {@code _id}, which is how a client row shows it. */
public final class DocumentFinder {
    private DocumentFinder() {}

    /** Throws {@link IllegalArgumentException} unless exactly one document matches. */
    public static Bytes findDocument(DocumentSource source, String collection, String id) {
        var candidates = new BsonArray(List.of(new BsonString(id)));
        Optional.ofNullable(Ints.tryParse(id)).map(BsonInt32::new).ifPresent(candidates::add);
        Optional.ofNullable(Longs.tryParse(id)).map(BsonInt64::new).ifPresent(candidates::add);
        if (ObjectId.isValid(id)) {
            candidates.add(new BsonObjectId(new ObjectId(id)));
        }
        if (TextFunctions.isUuid(id)) {
            candidates.add(new BsonBinary(UUID.fromString(id)));
        }
        List<Bytes> matches = new ArrayList<>();
        source.scanDocuments(collection, new BsonDocument("_id", new BsonDocument("$in", candidates)), bson -> {
            if (candidates.contains(new RawBsonDocument(bson.toArray()).get("_id"))) {
                matches.add(bson);
            }
        });
        checkArgument(
                matches.size() == 1,
                "Collection '%s' has %s documents with _id %s, expected 1.",
                collection,
                matches.size(),
                id);
        return matches.get(0);
    }
}
