package io.sentinelsync.replicator.protocol;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.replicator.log.ScanPlan.PendingRange;
import java.util.List;

/**
 * Keys that a stream should assign to another channel, so that more chunks are read at once.
 *
 * @param range has the new channel. It can include keys that the stream does not have on the old one
 * @param peerIds the other readers that get this move, and for which the first read on the new channel should wait
 */
public record RangeMove(PendingRange range, List<ShardId> peerIds) {
    public void writeTo(BinaryWriter writer) {
        range.writeTo(writer);
        writePeerIds(peerIds, writer);
    }

    public static RangeMove readFrom(BinaryReader reader) {
        return new RangeMove(PendingRange.readFrom(reader), readPeerIds(reader));
    }

    public static void writePeerIds(List<ShardId> peerIds, BinaryWriter writer) {
        writer.writeList(peerIds, (peerId, output) -> output.writeLong(peerId.value()));
    }

    public static List<ShardId> readPeerIds(BinaryReader reader) {
        return reader.readList(input -> new ShardId(input.readLong()));
    }
}
