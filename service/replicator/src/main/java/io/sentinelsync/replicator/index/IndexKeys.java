package io.sentinelsync.replicator.index;

import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.source.DocumentKey;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;

/**
 * The keys of a stream's index. A document's key is a type byte, the collection name, a zero byte and the canonical
 * {@code _id}, so the keys of a collection are adjacent and in the source's order.
 */
public final class IndexKeys {
    private static final byte STATE = 0;
    private static final byte DOCUMENT = 1;
    private static final byte REJECTION = 2;
    private static final byte DISPUTE = 3;

    public static final Bytes APPLIED_STATE = Bytes.wrap(new byte[] {STATE, 0});
    public static final Bytes SCAN_PLAN = Bytes.wrap(new byte[] {STATE, 1});
    public static final Bytes LOG_OFFSETS = Bytes.wrap(new byte[] {STATE, 2});
    public static final Bytes PROBE_POSITIONS = Bytes.wrap(new byte[] {STATE, 8});
    public static final Bytes RELOAD_STATE = Bytes.wrap(new byte[] {STATE, 10});

    public static final Bytes CHECKPOINT_BOUNDS = Bytes.wrap(new byte[] {STATE, 11});

    /** Reserved: release 0.6 stores a counter here, which later releases ignore. */
    public static final Bytes REQUIRED_CHECK = Bytes.wrap(new byte[] {STATE, 13});

    /** Needs feature level 7. */
    public static final Bytes PAUSE_MARKER = Bytes.wrap(new byte[] {STATE, 14});

    public static final Bytes STAGING_STATE = Bytes.wrap(new byte[] {STATE, 20});
    public static final Bytes SWEEP_POSITIONS = Bytes.wrap(new byte[] {STATE, 21});
    private static final byte CHECKPOINT = 12;

    /** Needs feature level 7. */
    public static final Bytes SUSPECTS_START = Bytes.wrap(new byte[] {STATE, 30});

    public static final Bytes SUSPECTS_END = Bytes.wrap(new byte[] {STATE, 31});

    private static final Bytes REFERENCE_KEY_PREFIX = Bytes.wrap(new byte[] {STATE, 9});
    private static final Bytes DOCUMENTS_START = Bytes.wrap(new byte[] {DOCUMENT});
    public static final Bytes REJECTIONS_START = Bytes.wrap(new byte[] {REJECTION});
    public static final Bytes REJECTIONS_END = Bytes.wrap(new byte[] {REJECTION + 1});

    public static final Bytes DISPUTES_START = Bytes.wrap(new byte[] {DISPUTE});
    public static final Bytes DISPUTES_END = Bytes.wrap(new byte[] {DISPUTE + 1});

    private IndexKeys() {}

    public static Bytes encodeDocumentKey(String collection, DocumentKey key) {
        Bytes name = Bytes.fromUtf8(collection);
        return new BinaryWriter(2 + name.length() + key.bytes().length())
                .writeByte(DOCUMENT)
                .writeRaw(name)
                .writeByte(0)
                .writeRaw(key.bytes())
                .toBytes();
    }

    /** Returns the key whose value names the document by which a stream detects a truncation of {@code collection}. */
    public static Bytes encodeReferenceKey(String collection) {
        return new BinaryWriter()
                .writeRaw(REFERENCE_KEY_PREFIX)
                .writeRaw(Bytes.fromUtf8(collection))
                .toBytes();
    }

    /** Returns the key that holds the cause of the rejection of the document at {@code indexKey}. */
    public static Bytes toRejectionKey(Bytes indexKey) {
        return replaceType(indexKey, REJECTION);
    }

    /** Returns the key that exists while the record at {@code indexKey} satisfies {@link IndexRecords#isDisputed}. */
    public static Bytes toDisputeKey(Bytes indexKey) {
        return replaceType(indexKey, DISPUTE);
    }

    /** Returns the key that exists until the stream has read the document at {@code indexKey} again. */
    public static Bytes toSuspectKey(Bytes indexKey) {
        return new BinaryWriter().writeRaw(SUSPECTS_START).writeRaw(indexKey).toBytes();
    }

    private static Bytes replaceType(Bytes indexKey, byte type) {
        return new BinaryWriter(indexKey.length())
                .writeByte(type)
                .writeRaw(indexKey.slice(1, indexKey.length() - 1))
                .toBytes();
    }

    /** Returns the key of a stream shard's checkpoint record. Later checkpoints have lower keys, so a range reads them first. */
    public static Bytes encodeCheckpointKey(long checkpointId) {
        return new BinaryWriter(2 + Long.BYTES)
                .writeByte(STATE)
                .writeByte(CHECKPOINT)
                .writeLong(Long.MAX_VALUE - checkpointId)
                .toBytes();
    }

    /** Returns whether {@code key} belongs to the stream's own state, whose keys precede all others. */
    public static boolean isStateKey(Bytes key) {
        return key.array()[key.offset()] == STATE;
    }

    public static boolean isCheckpointKey(Bytes key) {
        return isStateKey(key) && key.array()[key.offset() + 1] == CHECKPOINT;
    }

    static boolean isDocumentKey(Bytes key) {
        return key.array()[key.offset()] == DOCUMENT;
    }

    /** Returns a view of the part of a document's key that its whole collection shares. */
    static Bytes getCollectionPrefix(Bytes indexKey) {
        return indexKey.slice(0, findSeparator(indexKey) + 1);
    }

    public static Bytes getSuccessor(Bytes indexKey) {
        return encodeDocumentKey(
                decodeCollection(indexKey), decodeDocumentKey(indexKey).getSuccessor());
    }

    public static String decodeCollection(Bytes indexKey) {
        return indexKey.slice(1, findSeparator(indexKey) - 1).toUtf8();
    }

    public static DocumentKey decodeDocumentKey(Bytes indexKey) {
        int start = findSeparator(indexKey) + 1;
        return new DocumentKey(indexKey.slice(start, indexKey.length() - start));
    }

    /** Returns the collections that have documents in {@code index}, with one seek for each. */
    public static List<String> listCollections(IndexReader index) {
        List<String> collections = new ArrayList<>();
        NavigableMap<Bytes, Bytes> first = index.readRange(DOCUMENTS_START, REJECTIONS_START, 1);
        while (!first.isEmpty()) {
            String collection = decodeCollection(first.firstKey());
            collections.add(collection);
            first = index.readRange(encodeDocumentKey(collection, DocumentKey.AFTER_ALL), REJECTIONS_START, 1);
        }
        return collections;
    }

    private static int findSeparator(Bytes indexKey) {
        int index = 1;
        while (indexKey.array()[indexKey.offset() + index] != 0) {
            index++;
        }
        return index;
    }
}
