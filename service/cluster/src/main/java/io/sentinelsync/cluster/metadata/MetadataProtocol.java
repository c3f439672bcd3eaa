package io.sentinelsync.cluster.metadata;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.raft.Member;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.TrafficClass;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls from any node to the metadata leader. */
final class MetadataProtocol {
    /** Identifies the caller's copy. */
    record CopyId(long clusterId, long commandId) {
        void writeTo(BinaryWriter writer) {
            writer.writeLong(clusterId).writeLong(commandId);
        }

        static CopyId readFrom(BinaryReader reader) {
            return new CopyId(reader.readLong(), reader.readLong());
        }
    }

    record Submission(CopyId copy, Bytes command) {
        void writeTo(BinaryWriter writer) {
            copy.writeTo(writer);
            writer.writeBytes(command);
        }

        static Submission readFrom(BinaryReader reader) {
            return new Submission(CopyId.readFrom(reader), reader.readBytes());
        }
    }

    /** Any node's answer to a search for the leader. Only a leader sends {@code knownNodeIds}, from release 0.5.0 on. */
    record Location(
            long clusterId,
            boolean leading,
            List<Member> voters,
            @Nullable List<NodeId> knownNodeIds) {}

    private static final Codec<CopyId> COPY_ID = new Codec<>(CopyId::writeTo, CopyId::readFrom);

    static final RpcMethod<CopyId, Location> LOCATE =
            new RpcMethod<>("metadata.locate", TrafficClass.CONTROL, COPY_ID, Codec.ofJson(Location.class));

    /** Answers true as soon as the leader's image differs from the copy, or false after a short wait. */
    static final RpcMethod<CopyId, Boolean> WATCH =
            new RpcMethod<>("metadata.watch", TrafficClass.CONTROL, COPY_ID, RpcMethod.ACKNOWLEDGEMENT);

    static final RpcMethod<CopyId, MetadataImage.Delta> READ = new RpcMethod<>(
            "metadata.read",
            TrafficClass.CONTROL,
            COPY_ID,
            new Codec<>(MetadataImage.Delta::writeTo, MetadataImage.Delta::readFrom));

    /** Answers false if the command lost its compare-and-set. */
    static final RpcMethod<Submission, Boolean> SUBMIT = new RpcMethod<>(
            "metadata.submit",
            TrafficClass.CONTROL,
            new Codec<>(Submission::writeTo, Submission::readFrom),
            RpcMethod.ACKNOWLEDGEMENT);

    private MetadataProtocol() {}

    static void checkClusterId(CopyId copy, long leaderClusterId) {
        if (copy.clusterId() != 0 && copy.clusterId() != leaderClusterId) {
            throw new ServiceException(ClusterError.CLUSTER_MISMATCH, """
                    The node's data belongs to clusterId=%x, but the leader has clusterId=%x. \
                    Remedy: correct cluster.founders, or empty the data directory of whichever \
                    side does not belong to the intended cluster.\
                    """.formatted(copy.clusterId(), leaderClusterId));
        }
    }
}
