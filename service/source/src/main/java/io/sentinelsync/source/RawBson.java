package io.sentinelsync.source;

import io.sentinelsync.bson.BsonScanner;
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

    /** Returns a scanner that fails with SOURCE_REPLY_INVALID if {@code document} is malformed or lacks a required field. */
    public static BsonScanner scanDocument(Bytes document) {
        return new BsonScanner(
                document,
                violation -> new SourceException(
                        SourceError.SOURCE_REPLY_INVALID, "The source sent invalid BSON: %s.".formatted(violation)));
    }
}
