package io.sentinelsync.gateway.protocol;

import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.RowKey;
import io.sentinelsync.stream.compression.RowDecompressor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Operations of one bucket. A line that several recipients share caches its encoded forms. */
public final class DataLine implements SyncLine {
    private final String bucket;
    private final long after;
    private final boolean hasMore;
    private final List<Operation> operations;
    private final RowDecompressor decompressor;
    private final boolean isShared;
    private final int estimatedSize;
    // Threads that race to fill a cache compute equal values.
    private volatile @Nullable Bytes json;
    private volatile @Nullable Bytes bson;
    private volatile @Nullable Bytes deflatedJson;
    private volatile @Nullable Bytes deflatedBson;
    private volatile @Nullable List<Bytes> deflatedFragments;

    /** {@code bucket} is the name that clients see, and {@code operations} is not empty. {@code decompressor} has their dictionaries. */
    public DataLine(
            String bucket,
            long after,
            boolean hasMore,
            List<Operation> operations,
            RowDecompressor decompressor,
            boolean isShared) {
        this.isShared = isShared;
        this.decompressor = decompressor;
        this.bucket = bucket;
        this.after = after;
        this.hasMore = hasMore;
        this.operations = operations;
        int size = 128 + bucket.length();
        for (Operation operation : operations) {
            size += 128 + operation.rowKey().length() + operation.getPlainDataLength() * 9 / 8;
        }
        this.estimatedSize = size;
    }

    public String getBucket() {
        return bucket;
    }

    /** Returns the ID of the bucket's operation that precedes the line. */
    public long getAfterOpId() {
        return after;
    }

    public int getOperationCount() {
        return operations.size();
    }

    public long getLastOpId() {
        return operations.get(operations.size() - 1).opId();
    }

    /** Returns whether the line starts with the bucket's first operation above {@code afterOpId}. */
    public boolean startsAfter(long afterOpId) {
        return after <= afterOpId && afterOpId < operations.get(0).opId();
    }

    public boolean hasPutThrough(long opId) {
        return operations.stream()
                .takeWhile(operation -> operation.opId() <= opId)
                .anyMatch(operation -> operation.kind() == Operation.Kind.PUT);
    }

    public boolean startsWithClear() {
        return operations.get(0).kind() == Operation.Kind.CLEAR;
    }

    @Override
    public int estimateSize() {
        return estimatedSize;
    }

    @Override
    public Bytes encode(Encoding encoding, BinaryWriter buffer) {
        if (!isShared) {
            buffer.reserveBytes(estimatedSize);
            return encoding.encodeLine("data", this::writeTo, buffer);
        }
        Bytes encoded = encoding == Encoding.BSON ? bson : json;
        if (encoded == null) {
            encoded = Bytes.wrap(encoding.encodeLine("data", this::writeTo, new BinaryWriter(estimatedSize))
                    .toArray());
            if (encoding == Encoding.BSON) {
                bson = encoded;
            } else {
                json = encoded;
            }
        }
        return encoded;
    }

    /** Returns {@code encoded}, the result of {@link #encode}, as DEFLATE blocks that refer to no earlier output. */
    Bytes getDeflatedBytes(Encoding encoding, Bytes encoded) {
        Bytes deflated = encoding == Encoding.BSON ? deflatedBson : deflatedJson;
        if (deflated == null) {
            deflated = Deflate.deflateBytes(encoded);
            if (encoding == Encoding.BSON) {
                deflatedBson = deflated;
            } else {
                deflatedJson = deflated;
            }
        }
        return deflated;
    }

    /** Returns the BSON line as independently deflated fragments, each of which fits into one RSocket frame. */
    public List<Bytes> getDeflatedFragments() {
        List<Bytes> fragments = deflatedFragments;
        if (fragments == null) {
            fragments =
                    Deflate.deflateFragments(encode(Encoding.BSON, new BinaryWriter()), RSocketFrame.MAX_BODY_BYTES);
            deflatedFragments = fragments;
        }
        return fragments;
    }

    private void writeTo(DocumentWriter writer) {
        writer.startObject();
        writer.writeName("bucket").writeString(bucket);
        writer.writeName("after").writeId(after);
        writer.writeName("next_after").writeId(getLastOpId());
        writer.writeName("has_more").writeBoolean(hasMore);
        writer.writeName("data").startArray();
        for (Operation operation : operations) {
            writeOperation(operation, writer);
        }
        writer.endArray();
        writer.endObject();
    }

    private void writeOperation(Operation operation, DocumentWriter writer) {
        writer.startObject();
        writer.writeName("op_id").writeId(operation.opId());
        writer.writeName("op").writeString(operation.kind().name());
        if (operation.kind() == Operation.Kind.PUT || operation.kind() == Operation.Kind.REMOVE) {
            RowKey rowKey = RowKey.decode(operation.rowKey());
            writer.writeName("object_type").writeString(rowKey.table());
            writer.writeName("object_id").writeString(rowKey.id());
            writer.writeName("subkey").writeString(rowKey.subkey());
        }
        writer.writeName("checksum").writeInt(operation.checksum());
        if (operation.kind() == Operation.Kind.PUT) {
            writer.writeName("data").writeUtf8(decompressor.decompressRow(operation.data()));
        }
        writer.endObject();
    }
}
