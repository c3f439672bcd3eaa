package io.sentinelsync.simulator.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sentinelsync.bson.BsonScanner;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.RawBson;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.bson.BsonBinaryReader;
import org.bson.BsonBinaryWriter;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.bson.codecs.BsonDocumentCodec;
import org.bson.codecs.DecoderContext;
import org.bson.codecs.EncoderContext;
import org.bson.io.BasicOutputBuffer;
import org.jspecify.annotations.Nullable;

/** Reads and rewrites encoded documents while decoding only the top-level fields concerned. */
public final class RawDocuments {
    public static final String ID_FIELD = "_id";
    public static final int MAX_DOCUMENT_BYTES = 16 << 20;
    private static final int MAX_DEPTH = 200;
    private static final BsonDocumentCodec CODEC = new BsonDocumentCodec();
    private static final EncoderContext ENCODER_CONTEXT =
            EncoderContext.builder().build();
    private static final DecoderContext DECODER_CONTEXT =
            DecoderContext.builder().build();

    private RawDocuments() {}

    /** Encodes a document that is typically small; the driver's own encoding starts with a 1 KiB buffer. */
    public static Bytes encodeDocument(BsonDocument document) {
        var output = new BasicOutputBuffer(96);
        CODEC.encode(new BsonBinaryWriter(output), document, ENCODER_CONTEXT);
        return Bytes.wrap(output.getInternalBuffer(), 0, output.getSize());
    }

    /** Returns a mutable copy. */
    public static BsonDocument decodeDocument(Bytes document) {
        return CODEC.decode(new BsonBinaryReader(document.toByteBuffer()), DECODER_CONTEXT);
    }

    public static BsonDocument decodeFields(Bytes document, Set<String> names) {
        return names.isEmpty() ? new BsonDocument() : decodeDocument(selectFields(document, names::contains));
    }

    public static Bytes selectFields(Bytes document, Predicate<String> isSelected) {
        List<Bytes> elements = new ArrayList<>();
        visitElements(document, (name, element) -> {
            if (isSelected.test(name)) {
                elements.add(element);
            }
        });
        return joinElements(elements);
    }

    /** Replaces the fields in {@code names} with {@code replacements}. Existing fields keep their order. */
    public static Bytes replaceFields(Bytes document, Set<String> names, BsonDocument replacements) {
        Map<String, Bytes> newElements = new LinkedHashMap<>();
        visitElements(encodeDocument(replacements), newElements::put);
        List<Bytes> elements = new ArrayList<>(16);
        visitElements(document, (name, element) -> {
            Bytes result = names.contains(name) ? newElements.remove(name) : element;
            if (result != null) {
                elements.add(result);
            }
        });
        elements.addAll(newElements.values());
        return joinElements(elements);
    }

    /** Returns the document whose elements are the concatenation of {@code segments}. */
    public static Bytes joinElements(List<Bytes> segments) {
        int length = Integer.BYTES + 1;
        for (Bytes segment : segments) {
            length += segment.length();
        }
        byte[] document = new byte[length];
        ByteBuffer output =
                ByteBuffer.wrap(document).order(ByteOrder.LITTLE_ENDIAN).putInt(length);
        for (Bytes segment : segments) {
            output.put(segment.array(), segment.offset(), segment.length());
        }
        return Bytes.wrap(document);
    }

    /** Returns {@code document} without its length prefix and terminator. */
    public static Bytes getElements(Bytes document) {
        return document.slice(Integer.BYTES, document.length() - Integer.BYTES - 1);
    }

    public static Bytes encodeElement(String name, BsonValue value) {
        return getElements(encodeDocument(new BsonDocument(name, value)));
    }

    /** Returns the bytes that precede the value of an element. */
    public static Bytes encodeHeader(BsonType type, String name) {
        return Bytes.fromUtf8((char) type.getValue() + name + '\0');
    }

    /** Returns a scanner positioned at the top-level field {@code asciiName}, or null if there is none. */
    public static @Nullable BsonScanner findElement(Bytes document, String asciiName) {
        var scanner = RawBson.scanDocument(document);
        while (scanner.nextElement()) {
            if (scanner.hasName(asciiName)) {
                return scanner;
            }
        }
        return null;
    }

    /** Returns the value at {@code path} through nested documents, or null. A document is returned undecoded. */
    static @Nullable BsonValue findValue(Bytes document, List<String> path) {
        Bytes name = Bytes.fromUtf8(path.get(0));
        var scanner = RawBson.scanDocument(document);
        while (scanner.nextElement()) {
            if (!scanner.getName().equals(name)) {
                continue;
            }
            if (path.size() > 1) {
                return scanner.getType() == BsonType.DOCUMENT
                        ? findValue(scanner.getValue(), path.subList(1, path.size()))
                        : null;
            }
            return switch (scanner.getType()) {
                case DOCUMENT -> RawBson.wrapDocument(scanner.getValue());
                case STRING -> new BsonString(scanner.getString().toUtf8());
                case INT32 -> new BsonInt32((int) scanner.getInteger());
                default -> RawBson.wrapDocument(document).get(path.get(0));
            };
        }
        return null;
    }

    /** Returns the key of a document that is about to be stored. */
    public static DocumentKey readKey(Bytes document) {
        BsonScanner id = RawBson.scanDocument(document).seekElement(ID_FIELD);
        BsonType type = id.getType();
        if (type == BsonType.ARRAY || type == BsonType.REGULAR_EXPRESSION || type == BsonType.UNDEFINED) {
            throw ServerCode.BAD_VALUE.createError("_id cannot have the type %s.", type);
        }
        return DocumentKey.fromElement(id);
    }

    /** Returns {@code document} if it is small enough to be stored. */
    public static Bytes checkSize(Bytes document) {
        if (document.length() > MAX_DOCUMENT_BYTES) {
            throw ServerCode.BSON_OBJECT_TOO_LARGE.createError(
                    "The document has %d bytes; the limit is %d.", document.length(), MAX_DOCUMENT_BYTES);
        }
        return document;
    }

    /** Checks the lengths and the nesting depth of a client's document. */
    public static void checkStructure(Bytes document) {
        checkStructure(document, 1);
    }

    private static void checkStructure(Bytes document, int depth) {
        if (depth > MAX_DEPTH) {
            throw ServerCode.OVERFLOW.createError("A document is nested deeper than %d levels.", MAX_DEPTH);
        }
        checkTerminator(document);
        var scanner = RawBson.scanDocument(document);
        while (scanner.nextElement()) {
            if (scanner.getType().isContainer()) {
                checkStructure(scanner.getValue(), depth + 1);
            } else if (scanner.getType() == BsonType.STRING) {
                checkTerminator(scanner.getValue());
            }
        }
    }

    private static void checkTerminator(Bytes value) {
        if (value.length() <= Integer.BYTES || value.array()[value.offset() + value.length() - 1] != 0) {
            throw ServerCode.FAILED_TO_PARSE.createError(
                    "A BSON value of length=%d lacks its terminator.", value.length());
        }
    }

    private static void visitElements(Bytes document, BiConsumer<String, Bytes> visitor) {
        var scanner = RawBson.scanDocument(document);
        int startOffset = document.offset() + Integer.BYTES;
        while (scanner.nextElement()) {
            Bytes value = scanner.getValue();
            int endOffset = value.offset() + value.length();
            visitor.accept(
                    new String(document.array(), startOffset + 1, value.offset() - startOffset - 2, UTF_8),
                    Bytes.wrap(document.array(), startOffset, endOffset - startOffset));
            startOffset = endOffset;
        }
    }
}
