package io.sentinelsync.rules.bson;

import io.sentinelsync.core.Bytes;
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
    private final BsonCursor cursor;
    /** Zero for a field that the scan has not reached. */
    private final int[] nameOffsets;

    private final @Nullable Object[] decodedValues;
    private int scannedEnd;

    public DocumentView(String collection, Bytes document, FieldTable fields, BsonTranscoder transcoder) {
        this.collection = collection;
        this.document = document;
        this.fields = fields;
        this.transcoder = transcoder;
        cursor = new BsonCursor(document);
        scannedEnd = cursor.valueEnd;
        nameOffsets = new int[fields.getSlotCount()];
        decodedValues = new Object[fields.getSlotCount()];
    }

    public String getCollection() {
        return collection;
    }

    public int getByteCount() {
        return document.length();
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
        }
        return decodedValues[slot];
    }

    /** Returns the BSON type byte and the encoded value of a field in hexadecimal, or the empty string if it is missing. */
    public String formatRawValue(int slot) {
        return seekField(slot)
                ? HexFormat.of().toHexDigits((byte) cursor.type.getValue())
                        + HexFormat.of().formatHex(cursor.bytes, cursor.valueOffset, cursor.valueEnd)
                : "";
    }

    /** Writes the value of a field that exists and is not a blob. */
    public void writeValue(int slot, JsonOutput output) {
        seekField(slot);
        transcoder.writeColumn(cursor, output);
    }

    /** Writes {@code "name":value,} for every field except blobs and {@code excludedSlots}. */
    public void writeFields(BitSet excludedSlots, boolean includesUnderscoreFields, JsonOutput output) {
        var field = new BsonCursor(document);
        while (field.readElement()) {
            int slot = fields.findSlot(field.bytes, field.nameOffset, field.getNameLength());
            if ((slot == FieldTable.NO_SLOT || !excludedSlots.get(slot))
                    && (includesUnderscoreFields || field.bytes[field.nameOffset] != '_')
                    && !BsonTranscoder.isBlob(field)) {
                BsonTranscoder.writeName(field, output);
                transcoder.writeColumn(field, output);
                output.writeByte(',');
            }
        }
    }

    private boolean seekField(int slot) {
        if (nameOffsets[slot] != 0) {
            if (cursor.nameOffset != nameOffsets[slot]) {
                cursor.seekElement(nameOffsets[slot]);
            }
            return true;
        }
        int terminatorOffset = document.offset() + document.length() - 1;
        while (scannedEnd < terminatorOffset) {
            cursor.seekElement(scannedEnd + 1);
            scannedEnd = cursor.valueEnd;
            int scannedSlot = fields.findSlot(cursor.bytes, cursor.nameOffset, cursor.getNameLength());
            if (scannedSlot != FieldTable.NO_SLOT && nameOffsets[scannedSlot] == 0) {
                nameOffsets[scannedSlot] = cursor.nameOffset;
                if (scannedSlot == slot) {
                    return true;
                }
            }
        }
        return false;
    }
}
