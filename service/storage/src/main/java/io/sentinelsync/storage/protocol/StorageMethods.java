package io.sentinelsync.storage.protocol;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.TrafficClass;
import io.sentinelsync.storage.BucketPage;
import io.sentinelsync.storage.BucketRange;
import io.sentinelsync.storage.BucketSummary;
import io.sentinelsync.storage.NodeStatistics;
import io.sentinelsync.storage.engine.RowCursor;
import io.sentinelsync.storage.engine.RowPage;
import io.sentinelsync.stream.StreamHead;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The procedures of a storage node. The suffix of each name is the version of its wire format. */
public final class StorageMethods {
    /** Requests a view of some of {@code partitions} that includes the log entry {@code minIndex}. */
    public record OpenCopyRequest(@JsonProperty("streamId") ShardId shardId, Set<Integer> partitions, long minIndex) {}

    /** A view of {@code partitions} at {@code head}. It expires after its last chunk, or when it is left idle. */
    public record CopySession(long sessionId, Set<Integer> partitions, StreamHead head) {}

    /** Chunks must be read in order from 0, each once. An empty chunk ends the session. */
    public record ChunkRequest(@JsonProperty("streamId") ShardId shardId, long sessionId, long chunkIndex) {}

    private static final Codec<String> BUCKET_CODEC =
            new Codec<>((bucket, writer) -> writer.writeString(bucket), BinaryReader::readString);

    /** Needs feature level 7. */
    public static final RpcMethod<ReadRequest<String>, Boolean> LEASE_BUCKETS = new RpcMethod<>(
            "storage.leaseBuckets.1",
            TrafficClass.CLIENT_READ,
            ReadRequest.createCodec(BUCKET_CODEC),
            RpcMethod.ACKNOWLEDGEMENT);

    /** Summaries are small and delay a client's first checkpoint, so they do not queue behind pages and copies. */
    public static final RpcMethod<ReadRequest<String>, List<Optional<BucketSummary>>> READ_SUMMARIES = createReadMethod(
            "storage.readSummaries.1",
            TrafficClass.CLIENT_READ,
            BUCKET_CODEC,
            new Codec<>(BucketSummary::writeTo, BucketSummary::readFrom));

    public static final RpcMethod<ReadRequest<BucketRange>, List<Optional<BucketPage>>> READ_PAGES = createReadMethod(
            "storage.readPages.1",
            TrafficClass.BULK,
            new Codec<>(BucketRange::writeTo, BucketRange::readFrom),
            new Codec<>(BucketPage::writeTo, BucketPage::readFrom));
    public static final RpcMethod<ReadRequest<RowCursor>, List<Optional<RowPage>>> LIST_ROWS = createReadMethod(
            "storage.listRows.1", TrafficClass.BULK, Codec.ofJson(RowCursor.class), Codec.ofJson(RowPage.class));
    public static final RpcMethod<OpenCopyRequest, CopySession> OPEN_COPY = new RpcMethod<>(
            "storage.openCopy.1",
            TrafficClass.CONTROL,
            Codec.ofJson(OpenCopyRequest.class),
            Codec.ofJson(CopySession.class));
    public static final RpcMethod<ChunkRequest, Bytes> READ_CHUNK =
            new RpcMethod<>("storage.readChunk.1", TrafficClass.BULK, Codec.ofJson(ChunkRequest.class), Codec.BYTES);
    public static final RpcMethod<Boolean, NodeStatistics> GET_STATISTICS = new RpcMethod<>(
            "storage.getStatistics.1",
            TrafficClass.CONTROL,
            RpcMethod.ACKNOWLEDGEMENT,
            Codec.ofJson(NodeStatistics.class));

    private StorageMethods() {}

    /** A result is empty if the replica has no complete copy of the item's partition. */
    private static <T, R> RpcMethod<ReadRequest<T>, List<Optional<R>>> createReadMethod(
            String name, TrafficClass trafficClass, Codec<T> itemCodec, Codec<R> resultCodec) {
        Codec<List<Optional<R>>> responseCodec = new Codec<>(
                (results, writer) -> writer.writeList(results, (result, output) -> {
                    output.writeBoolean(result.isPresent());
                    result.ifPresent(value -> resultCodec.encoder().accept(value, output));
                }),
                reader -> reader.readList(input ->
                        input.readBoolean() ? Optional.of(resultCodec.decoder().apply(input)) : Optional.empty()));
        return new RpcMethod<>(name, trafficClass, ReadRequest.createCodec(itemCodec), responseCodec);
    }
}
