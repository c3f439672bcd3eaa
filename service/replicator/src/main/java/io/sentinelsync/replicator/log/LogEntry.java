package io.sentinelsync.replicator.log;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexChange;
import io.sentinelsync.stream.CheckpointRecord;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.ObservedRequest;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.OperationLists;
import io.sentinelsync.stream.StreamHead;
import java.util.Arrays;
import java.util.List;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;

/**
 * One entry of a stream log: operations, index changes, resume position and checkpoint, which commit together (I3).
 *
 * @param predecessorHash the hash of the encoded entry that this one follows, or 0 for the first
 * @param indexChanges in key order
 */
public record LogEntry(
        long predecessorHash,
        StreamProgress progress,
        List<ObservedRequest> requests,
        List<Operation> operations,
        List<IndexChange> indexChanges) {

    private static final int FORMAT_VERSION = 1;

    /** An entry of this version is the size of one of version 1, and that entry as an LZ4 block. */
    private static final int COMPRESSED_VERSION = 2;

    private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

    public Bytes encode() {
        var writer = new BinaryWriter(estimateEncodedSize());
        progress.writeTo(writer.writeByte(FORMAT_VERSION).writeLong(predecessorHash));
        writer.writeList(requests, ObservedRequest::writeTo);
        return OperationLists.writeOperations(operations, writer)
                .writeList(indexChanges, IndexChange::writeTo)
                .toBytes();
    }

    /** Returns the compressed form, unless that is no smaller. */
    public Bytes encodeCompressed() {
        Bytes plain = encode();
        LZ4Compressor compressor = LZ4.fastCompressor();
        Bytes header = new BinaryWriter()
                .writeByte(COMPRESSED_VERSION)
                .writeInt(plain.length())
                .toBytes();
        byte[] output =
                Arrays.copyOf(header.toArray(), header.length() + compressor.maxCompressedLength(plain.length()));
        int length = header.length()
                + compressor.compress(plain.array(), plain.offset(), plain.length(), output, header.length());
        // The log keeps recent entries in memory and counts only their length, so the unused part is cut off.
        return length < plain.length() ? Bytes.wrap(Arrays.copyOf(output, length)) : plain;
    }

    /** Returns an entry whose rows and index changes are views of {@code encoded}, or of its decompressed copy. */
    public static LogEntry decode(Bytes encoded) {
        var reader = new BinaryReader(encoded);
        if (reader.readVersion("stream log entry", COMPRESSED_VERSION) == COMPRESSED_VERSION) {
            byte[] plain = new byte[reader.readInt()];
            Bytes block = reader.readRemaining();
            int length = LZ4.safeDecompressor().decompress(block.array(), block.offset(), block.length(), plain, 0);
            return decode(Bytes.wrap(plain, 0, length));
        }
        return new LogEntry(
                reader.readLong(),
                StreamProgress.readFrom(reader),
                reader.readList(ObservedRequest::readFrom),
                OperationLists.readOperations(reader),
                reader.readList(IndexChange::readFrom));
    }

    public FeedEntry toFeedEntry(StreamHead head) {
        return new FeedEntry(head, operations, requests, listCheckpoints());
    }

    /** Returns a stream shard's checkpoints in this entry, in ascending ID order. */
    public List<CheckpointRecord> listCheckpoints() {
        return StoredCheckpoints.listRecords(indexChanges);
    }

    private int estimateEncodedSize() {
        int size = 512 + 24 * requests.size() + OperationLists.estimateSize(operations);
        for (IndexChange change : indexChanges) {
            size += change.estimateSize();
        }
        return size;
    }
}
