package io.sentinelsync.source;

import io.sentinelsync.core.Bytes;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;
import org.bson.codecs.BsonDocumentCodec;

/** Converts between {@link Bytes} and the driver's documents. */
public final class RawBson {
    private static final BsonDocumentCodec CODEC = new BsonDocumentCodec();

    private RawBson() {}

    /** Returns the BSON of {@code document}, without copying if it is a {@link RawBsonDocument}. */
    public static Bytes encodeDocument(BsonDocument document) {
        RawBsonDocument raw = document instanceof RawBsonDocument given ? given : new RawBsonDocument(document, CODEC);
        return Bytes.wrap(raw.getBackingArray(), raw.getByteOffset(), raw.getByteLength());
    }

    /** Returns an immutable view that decodes fields on access. */
    public static RawBsonDocument wrapDocument(Bytes bson) {
        return new RawBsonDocument(bson.array(), bson.offset(), bson.length());
    }
}
