package io.sentinelsync.rules.bson;

import io.sentinelsync.bson.BsonScanner;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CollectionNames;
import io.sentinelsync.rules.value.EvaluationException;
import io.sentinelsync.rules.value.InvalidUtf8;
import io.sentinelsync.rules.value.JsonOutput;
import java.util.BitSet;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Lazy access to the top-level fields of a raw document, by {@link FieldTable} slot. It scans only as far as the last
 * field requested and decodes only the fields requested. Not thread-safe.
 */
public final class DocumentView {
    private final String collection;
    private final Bytes document;
    private final FieldTable fields;
    private final BsonTranscoder transcoder;
    private final BsonScanner cursor;
    /** Zero for a field that the scan has not reached. */
    private final int[] nameOffsets;

    private final @Nullable Object[] decodedValues;
    private int scannedEnd;
    private boolean hasReadInvalidUtf8;

    public DocumentView(String collection, Bytes document, FieldTable fields, BsonTranscoder transcoder) {
        this.collection = CollectionNames.getLocalName(collection);
        this.document = document;
        this.fields = fields;
        this.transcoder = transcoder;
        cursor = new BsonScanner(document, DocumentView::createMalformedError);
        scannedEnd = cursor.getValueEnd();
        nameOffsets = new int[fields.getSlotCount()];
        decodedValues = new Object[fields.getSlotCount()];
    }

    /** Returns the collection's name within its database. */
    public String getCollection() {
        return collection;
    }

    public int getByteCount() {
        return document.length();
    }

    /** Returns whether a value or name that was decoded or written so far has invalid UTF-8. */
    public boolean hasReadInvalidUtf8() {
        return hasReadInvalidUtf8;
    }

    public boolean hasField(int slot) {
        return seekField(slot);
    }

    public boolean isBlob(int slot) {
        return seekField(slot) && BsonTranscoder.isBlob(cursor);
    }

    /** Returns the field's SQL value, or null if it is missing. */
    public @Nullable Object getValue(int slot) {
        if (decodedValues[slot] == null && seekField(slot)) {
            decodedValues[slot] = transcoder.decodeValue(cursor);
            hasReadInvalidUtf8 |= decodedValues[slot] instanceof String text && InvalidUtf8.hasMarker(text);
        }
        return decodedValues[slot];
    }

    /** Returns the BSON type byte and the encoded value of a field in hexadecimal, or the empty string if it is missing. */
    public String formatRawValue(int slot) {
        return seekField(slot)
                ? HexFormat.of().toHexDigits((byte) cursor.getType().getValue())
                        + HexFormat.of().formatHex(cursor.getArray(), cursor.getValueOffset(), cursor.getValueEnd())
                : "";
    }

    /** Writes the value of a field that exists and is not a blob. */
    public void writeValue(int slot, JsonOutput output) {
        seekField(slot);
        transcoder.writeColumn(cursor, output);
        hasReadInvalidUtf8 |= output.hasInvalidBytes();
    }

    /** Writes {@code "name":value,} for every field except blobs and {@code excludedSlots}. */
    public void writeFields(BitSet excludedSlots, boolean includesUnderscoreFields, JsonOutput output) {
        var field = new BsonScanner(document, DocumentView::createMalformedError);
        boolean hasValidNames = true;
        while (field.nextElement()) {
            int slot = fields.findSlot(field.getArray(), field.getNameOffset(), field.getNameLength());
            if ((slot == FieldTable.NO_SLOT || !excludedSlots.get(slot))
                    && (includesUnderscoreFields || field.getArray()[field.getNameOffset()] != '_')
                    && !BsonTranscoder.isBlob(field)) {
                hasValidNames &= BsonTranscoder.writeName(field, output);
                transcoder.writeColumn(field, output);
                output.writeByte(',');
            }
        }
        hasReadInvalidUtf8 |= output.hasInvalidBytes();
        if (!hasValidNames) {
            BsonTranscoder.checkDistinctNames(new BsonScanner(document, DocumentView::createMalformedError));
        }
    }

    private boolean seekField(int slot) {
        if (nameOffsets[slot] != 0) {
            if (cursor.getNameOffset() != nameOffsets[slot]) {
                cursor.moveToElement(nameOffsets[slot]);
            }
            return true;
        }
        int terminatorOffset = document.offset() + document.length() - 1;
        while (scannedEnd < terminatorOffset) {
            cursor.moveToElement(scannedEnd + 1);
            scannedEnd = cursor.getValueEnd();
            int scannedSlot = fields.findSlot(cursor.getArray(), cursor.getNameOffset(), cursor.getNameLength());
            if (scannedSlot != FieldTable.NO_SLOT && nameOffsets[scannedSlot] == 0) {
                nameOffsets[scannedSlot] = cursor.getNameOffset();
                if (scannedSlot == slot) {
                    return true;
                }
            }
        }
        return false;
    }

    private static RuntimeException createMalformedError(String violation) {
        return new EvaluationException("malformed BSON: " + violation);
    }
}
