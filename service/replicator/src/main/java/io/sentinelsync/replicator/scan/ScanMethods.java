package io.sentinelsync.replicator.scan;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import io.sentinelsync.replicator.protocol.ChunkDigest;
import io.sentinelsync.replicator.protocol.ChunkRequest;
import io.sentinelsync.replicator.protocol.RangeMove;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.TrafficClass;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** The calls from leaders to workers. */
public final class ScanMethods {
    /** The response is empty if the worker has started no read for the request after a while. */
    public static final RpcMethod<ReadRequest, Optional<ChunkDigest>> READ_CHUNK = new RpcMethod<>(
            "scan.readChunk",
            TrafficClass.BULK,
            new Codec<>(
                    (request, writer) -> request.chunk()
                            .writeTo(writer.writeLong(request.readerId().value())),
                    reader -> new ReadRequest(new ShardId(reader.readLong()), ChunkRequest.readFrom(reader))),
            new Codec<>(
                    (digest, writer) -> writer.writeList(digest.stream().toList(), ChunkDigest::writeTo),
                    reader -> reader.readList(ChunkDigest::readFrom).stream().findFirst()));

    /**
     * {@link #READ_CHUNK} with {@link ChunkRequest#partCount}, {@link ReadRequest#peerIds} and {@link ChunkDigest#moves}. It needs
     * feature level 7.
     */
    public static final RpcMethod<ReadRequest, Optional<ChunkDigest>> READ_CHUNK_WITH_MOVES = new RpcMethod<>(
            READ_CHUNK.name(),
            2,
            TrafficClass.BULK,
            new Codec<>(ReadRequest::writeWithMoves, ReadRequest::readWithMoves),
            new Codec<>(
                    (digest, writer) -> writer.writeList(digest.stream().toList(), (element, output) -> {
                        output.writeList(element.moves(), RangeMove::writeTo);
                        element.writeTo(output);
                    }),
                    reader -> reader
                            .readList(input -> {
                                List<RangeMove> moves = input.readList(RangeMove::readFrom);
                                return ChunkDigest.readFrom(input).withMoves(moves);
                            })
                            .stream()
                            .findFirst()));

    /** {@link #READ_CHUNK} for a request with {@code prefersTail}. A leader calls only its own node, so it needs no feature level. */
    public static final RpcMethod<ReadRequest, Optional<ChunkDigest>> READ_TAIL = new RpcMethod<>(
            "scan.readTail",
            TrafficClass.BULK,
            new Codec<>(
                    (request, writer) -> request.chunk()
                            .writeTo(writer.writeLong(request.readerId().value())),
                    reader -> new ReadRequest(
                            new ShardId(reader.readLong()),
                            ChunkRequest.readFrom(reader).withTailPreference())),
            READ_CHUNK.responseCodec());

    public static final RpcMethod<RowsRequest, Bytes> READ_ROWS = new RpcMethod<>(
            "scan.readRows", TrafficClass.BULK, new Codec<>(RowsRequest::writeTo, RowsRequest::readFrom), Codec.BYTES);

    static final RpcMethod<SplitRequest, List<PendingRange>> SPLIT_COLLECTION = new RpcMethod<>(
            "scan.splitCollection",
            TrafficClass.BULK,
            Codec.ofJson(SplitRequest.class),
            new Codec<>(
                    (ranges, writer) -> writer.writeList(ranges, PendingRange::writeTo),
                    reader -> reader.readList(PendingRange::readFrom)));

    /**
     * A stream shard's request for its next chunk on a channel. It replaces the previous one, and releases that one's rows.
     *
     * @param readerId has the shard's index and count, with the ID of a revision of the rules in place of the stream's
     * @param peerIds in the first request after a move to this channel, its {@link RangeMove#peerIds}; otherwise empty
     */
    public record ReadRequest(ShardId readerId, ChunkRequest chunk, List<ShardId> peerIds) {
        public ReadRequest(ShardId readerId, ChunkRequest chunk) {
            this(readerId, chunk, List.of());
        }

        private void writeWithMoves(BinaryWriter writer) {
            chunk.writeTo(writer.writeLong(readerId.value()));
            RangeMove.writePeerIds(peerIds, writer.writeVarLong(chunk.partCount()));
        }

        private static ReadRequest readWithMoves(BinaryReader reader) {
            return new ReadRequest(
                    new ShardId(reader.readLong()),
                    ChunkRequest.readFrom(reader).withPartCount(reader.readVarInt()),
                    RangeMove.readPeerIds(reader));
        }
    }

    /**
     * A request for some documents of a chunk, by their numbers in its digest.
     *
     * @param isLast whether the worker discards the rows afterwards
     */
    public record RowsRequest(ShardId readerId, int channel, long readId, BitSet selection, boolean isLast) {
        private static final long WITHDRAWAL_READ_ID = 0;

        /** Returns a request that fetches nothing, and tells the worker to expect no further chunk request on {@code channel}. */
        static RowsRequest createWithdrawal(ShardId readerId, int channel) {
            return new RowsRequest(readerId, channel, WITHDRAWAL_READ_ID, new BitSet(), true);
        }

        boolean isWithdrawal() {
            return readId == WITHDRAWAL_READ_ID && selection.isEmpty();
        }

        private void writeTo(BinaryWriter writer) {
            writer.writeLong(readerId.value())
                    .writeVarLong(channel)
                    .writeLong(readId)
                    .writeBytes(Bytes.wrap(selection.toByteArray()))
                    .writeBoolean(isLast);
        }

        private static RowsRequest readFrom(BinaryReader reader) {
            return new RowsRequest(
                    new ShardId(reader.readLong()),
                    reader.readVarInt(),
                    reader.readLong(),
                    BitSet.valueOf(reader.readBytes().toByteBuffer()),
                    reader.readBoolean());
        }
    }

    record SplitRequest(String collection, String identity, long documentCount) {}

    private ScanMethods() {}
}
