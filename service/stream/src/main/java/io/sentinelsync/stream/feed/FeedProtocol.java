package io.sentinelsync.stream.feed;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.primitives.Longs;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.raft.VoterHistory;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.TrafficClass;
import io.sentinelsync.stream.CheckpointPage;
import io.sentinelsync.stream.FeedEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.OperationLists;
import io.sentinelsync.stream.StreamHead;
import java.time.Duration;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages between {@link FeedClient} and {@link FeedServer}. */
final class FeedProtocol {
    static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(100);

    /** How far the sent bytes of a bucket feed can exceed {@link Update#consumedBytes}. */
    static final int WINDOW_BYTES = 16 << 20;

    /** A smaller window would limit a feed's rate by the round trip of its updates. */
    private static final int MIN_WINDOW_BYTES = 256 << 10;

    private static final Codec<ShardId> STREAM_ID =
            new Codec<>((id, writer) -> writer.writeLong(id.value()), reader -> new ShardId(reader.readLong()));

    static final RpcMethod<ShardId, MemberState> GET_STATE = new RpcMethod<>(
            "feed.getState", TrafficClass.CONTROL, STREAM_ID, new Codec<>(MemberState::writeTo, MemberState::readFrom));
    static final RpcMethod<ShardId, StreamHead> READ_LATEST_HEAD =
            new RpcMethod<>("feed.readLatestHead", TrafficClass.CLIENT_READ, STREAM_ID, StreamHead.CODEC);

    /** Requires feature level 6, as every stream with several shards does. */
    static final RpcMethod<CheckpointRead, CheckpointPage> READ_CHECKPOINTS = new RpcMethod<>(
            "feed.readCheckpoints",
            TrafficClass.CLIENT_READ,
            new Codec<>(CheckpointRead::writeTo, CheckpointRead::readFrom),
            CheckpointPage.CODEC);

    static final RpcMethod<FlushReport, Boolean> REPORT_FLUSH = new RpcMethod<>(
            "feed.reportFlush", TrafficClass.CONTROL, Codec.ofJson(FlushReport.class), RpcMethod.ACKNOWLEDGEMENT);

    static final RpcMethod<Open, Boolean> OPEN = new RpcMethod<>(
            "feed.open", TrafficClass.FEED, new Codec<>(Open::writeTo, Open::readFrom), RpcMethod.ACKNOWLEDGEMENT);
    static final RpcMethod<Update, Boolean> UPDATE = new RpcMethod<>(
            "feed.update",
            TrafficClass.FEED,
            new Codec<>(Update::writeTo, Update::readFrom),
            RpcMethod.ACKNOWLEDGEMENT);

    static final RpcMethod<PartitionRead, PartitionBatch> READ_PARTITIONS = new RpcMethod<>(
            "feed.readPartitions",
            2,
            TrafficClass.BULK,
            new Codec<>(PartitionRead::writeTo, PartitionRead::readFrom),
            new Codec<>(PartitionBatch::writeTo, reader -> PartitionBatch.readFrom(reader, 0)));
    /** Like {@link #READ_PARTITIONS}, but withholds an oversized batch, which that method then reads. Needs feature level 7. */
    static final RpcMethod<PartitionRead, PartitionBatch> READ_BOUNDED_PARTITIONS = new RpcMethod<>(
            "feed.readPartitions",
            3,
            TrafficClass.BULK,
            READ_PARTITIONS.requestCodec(),
            new Codec<>(
                    (batch, writer) -> batch.writeTo(writer.writeVarLong(batch.withheldBytes())),
                    reader -> PartitionBatch.readFrom(reader, reader.readVarInt())));

    static final RpcMethod<Push, Boolean> PUSH = new RpcMethod<>(
            "feed.push", 2, TrafficClass.FEED, new Codec<>(Push::writeTo, Push::readFrom), RpcMethod.ACKNOWLEDGEMENT);

    private FeedProtocol() {}

    /** Returns a gateway's window for a stream shard with {@code shareBytes} of the feeds' memory. Storage's batches take the other half. */
    static long computeWindowBytes(long shareBytes) {
        return Longs.constrainToRange(shareBytes / 2, MIN_WINDOW_BYTES, WINDOW_BYTES);
    }

    /** Returns the {@link Update#consumedBytes} with which a member of any release keeps to {@code windowBytes}. It can be negative. */
    static long computeReportedBytes(long consumedBytes, long windowBytes) {
        return consumedBytes + windowBytes - WINDOW_BYTES;
    }

    record MemberRole(boolean knowsLeader, boolean isLeader) {
        static final MemberRole ISOLATED = new MemberRole(false, false);

        /** The leader applies an entry first; a member without a known leader receives no entries. */
        boolean isBetterThan(MemberRole other) {
            return (isLeader && !other.isLeader) || (knowsLeader && !other.knowsLeader);
        }

        void writeTo(BinaryWriter writer) {
            writer.writeBoolean(knowsLeader).writeBoolean(isLeader);
        }

        static MemberRole readFrom(BinaryReader reader) {
            return new MemberRole(reader.readBoolean(), reader.readBoolean());
        }
    }

    record MemberState(MemberRole role, long headIndex, VoterHistory voterHistory) {
        void writeTo(BinaryWriter writer) {
            role.writeTo(writer);
            writer.writeVarLong(headIndex);
            voterHistory.writeTo(writer);
        }

        static MemberState readFrom(BinaryReader reader) {
            return new MemberState(MemberRole.readFrom(reader), reader.readVarLong(), VoterHistory.readFrom(reader));
        }
    }

    /** A {@link StorageProgress} as JSON. */
    record FlushReport(
            @JsonProperty("streamId") ShardId shardId,
            NodeId nodeId,
            long index,
            long appliedIndex,
            @Nullable String partitions) {
        static FlushReport fromProgress(ShardId shardId, NodeId nodeId, StorageProgress progress) {
            BitSet complete = progress.completePartitions();
            return new FlushReport(
                    shardId,
                    nodeId,
                    progress.flushedIndex(),
                    progress.appliedIndex(),
                    complete == null ? null : HexFormat.of().formatHex(complete.toByteArray()));
        }

        StorageProgress toProgress() {
            return new StorageProgress(
                    index,
                    appliedIndex,
                    partitions == null ? null : BitSet.valueOf(HexFormat.of().parseHex(partitions)));
        }
    }

    record CheckpointRead(ShardId shardId, long maxId, int maxCount) {
        void writeTo(BinaryWriter writer) {
            writer.writeLong(shardId.value()).writeLong(maxId).writeVarLong(maxCount);
        }

        static CheckpointRead readFrom(BinaryReader reader) {
            return new CheckpointRead(new ShardId(reader.readLong()), reader.readLong(), reader.readVarInt());
        }
    }

    record PartitionRead(ShardId shardId, BitSet partitions, LogPosition after) {
        void writeTo(BinaryWriter writer) {
            after.writeTo(writer.writeLong(shardId.value()).writeBytes(Bytes.wrap(partitions.toByteArray())));
        }

        static PartitionRead readFrom(BinaryReader reader) {
            return new PartitionRead(
                    new ShardId(reader.readLong()),
                    BitSet.valueOf(reader.readBytes().toArray()),
                    LogPosition.readFrom(reader));
        }
    }

    /** {@code merged} is null if no entry was committed while the read waited, or if it has {@code withheldBytes} and is withheld. */
    record PartitionBatch(boolean hasMore, @Nullable FeedEntry merged, int withheldBytes) {
        void writeTo(BinaryWriter writer) {
            writer.writeBoolean(hasMore).writeNullable(merged, FeedEntry.CODEC.encoder());
        }

        static PartitionBatch readFrom(BinaryReader reader, int withheldBytes) {
            return new PartitionBatch(
                    reader.readBoolean(), reader.readNullable(FeedEntry.CODEC.decoder()), withheldBytes);
        }
    }

    /** Changes a bucket feed's filter, opens its window and renews its lease. */
    record Update(
            ShardId shardId,
            long subscriptionId,
            long filterVersion,
            long consumedBytes,
            List<String> added,
            List<String> removed,
            List<Long> addedUserKeys,
            List<Long> removedUserKeys) {
        void writeTo(BinaryWriter writer) {
            writer.writeLong(shardId.value())
                    .writeLong(subscriptionId)
                    .writeVarLong(filterVersion)
                    .writeVarLong(consumedBytes)
                    .writeStrings(added)
                    .writeStrings(removed)
                    .writeList(addedUserKeys, (userKey, output) -> output.writeLong(userKey))
                    .writeList(removedUserKeys, (userKey, output) -> output.writeLong(userKey));
        }

        static Update readFrom(BinaryReader reader) {
            return new Update(
                    new ShardId(reader.readLong()),
                    reader.readLong(),
                    reader.readVarLong(),
                    reader.readVarLong(),
                    reader.readStrings(),
                    reader.readStrings(),
                    reader.readList(BinaryReader::readLong),
                    reader.readList(BinaryReader::readLong));
        }
    }

    /** Starts a bucket feed with its filter and position together; without a position it starts with a gap. */
    record Open(Update filter, Address subscriber, @Nullable StreamHead after) {
        void writeTo(BinaryWriter writer) {
            filter.writeTo(writer);
            writer.writeString(subscriber.toString()).writeNullable(after, StreamHead::writeTo);
        }

        static Open readFrom(BinaryReader reader) {
            return new Open(
                    Update.readFrom(reader),
                    Address.parse(reader.readString()),
                    reader.readNullable(StreamHead::readFrom));
        }
    }

    /**
     * One message of a bucket feed.
     *
     * @param sequence counts from 1, so that the subscriber detects a lost message
     * @param filterVersion the filter that applies to all entries after this one
     */
    record Push(
            long subscriptionId, long sequence, long filterVersion, boolean isGap, MemberRole role, FeedEntry entry) {
        void writeTo(BinaryWriter writer) {
            role.writeTo(writer.writeLong(subscriptionId)
                    .writeVarLong(sequence)
                    .writeVarLong(filterVersion)
                    .writeBoolean(isGap));
            FeedEntry.CODEC.encoder().accept(entry, writer);
        }

        /** See {@link OperationLists#copyRows}. */
        Push copyRows() {
            var copy = new FeedEntry(
                    entry.head(), OperationLists.copyRows(entry.operations()), entry.requests(), entry.checkpoints());
            return new Push(subscriptionId, sequence, filterVersion, isGap, role, copy);
        }

        static Push readFrom(BinaryReader reader) {
            return new Push(
                    reader.readLong(),
                    reader.readVarLong(),
                    reader.readVarLong(),
                    reader.readBoolean(),
                    MemberRole.readFrom(reader),
                    FeedEntry.CODEC.decoder().apply(reader));
        }
    }
}
