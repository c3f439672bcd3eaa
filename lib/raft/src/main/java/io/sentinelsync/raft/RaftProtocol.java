package io.sentinelsync.raft;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.TrafficClass;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/** The messages between the members of a group. Ratis's own messages travel as protocol buffers inside them. */
final class RaftProtocol {
    record Header(long groupId, @JsonProperty("lineage") long historyId, Member sender, NodeId receiver) {
        BinaryWriter writeTo(BinaryWriter writer) {
            return writer.writeLong(groupId)
                    .writeLong(historyId)
                    .writeString(sender.id().value())
                    .writeString(sender.address().host())
                    .writeVarLong(sender.address().port())
                    .writeString(receiver.value());
        }

        static Header readFrom(BinaryReader reader) {
            return new Header(
                    reader.readLong(),
                    reader.readLong(),
                    new Member(new NodeId(reader.readString()), new Address(reader.readString(), reader.readVarInt())),
                    new NodeId(reader.readString()));
        }
    }

    /**
     * Entries, or a heartbeat.
     *
     * @param durable the reply waits until everything received so far is on disk
     * @param replicatedIndex the index that every member holds, for purging
     */
    record AppendRequest(
            Header header, boolean durable, boolean unverified, long replicatedIndex, AppendEntriesRequestProto body) {
        void writeTo(BinaryWriter writer) {
            writeProto(
                    body,
                    header.writeTo(writer)
                            .writeBoolean(durable)
                            .writeBoolean(unverified)
                            .writeLong(replicatedIndex));
        }

        static AppendRequest readFrom(BinaryReader reader) {
            return new AppendRequest(
                    Header.readFrom(reader),
                    reader.readBoolean(),
                    reader.readBoolean(),
                    reader.readLong(),
                    readProto(AppendEntriesRequestProto.parser(), reader));
        }
    }

    record AppendReply(boolean canLead, boolean reachesLeader, AppendEntriesReplyProto body) {
        void writeTo(BinaryWriter writer) {
            writeProto(body, writer.writeBoolean(canLead).writeBoolean(reachesLeader));
        }

        static AppendReply readFrom(BinaryReader reader) {
            return new AppendReply(
                    reader.readBoolean(), reader.readBoolean(), readProto(AppendEntriesReplyProto.parser(), reader));
        }
    }

    record VoteRequest(Header header, RequestVoteRequestProto body) {
        void writeTo(BinaryWriter writer) {
            writeProto(body, header.writeTo(writer));
        }

        static VoteRequest readFrom(BinaryReader reader) {
            return new VoteRequest(Header.readFrom(reader), readProto(RequestVoteRequestProto.parser(), reader));
        }
    }

    record VoteReply(boolean unverified, RequestVoteReplyProto body) {
        void writeTo(BinaryWriter writer) {
            writeProto(body, writer.writeBoolean(unverified));
        }

        static VoteReply readFrom(BinaryReader reader) {
            return new VoteReply(reader.readBoolean(), readProto(RequestVoteReplyProto.parser(), reader));
        }
    }

    record ElectionRequest(Header header, StartLeaderElectionRequestProto body) {
        void writeTo(BinaryWriter writer) {
            writeProto(body, header.writeTo(writer));
        }

        static ElectionRequest readFrom(BinaryReader reader) {
            return new ElectionRequest(
                    Header.readFrom(reader), readProto(StartLeaderElectionRequestProto.parser(), reader));
        }
    }

    record ProbeRequest(
            long groupId,
            Member sender,
            @JsonProperty("requestBarrier") boolean requestNoOp) {}

    /** {@code report} and {@code termGaps} are null if the log is not open. Feature level 1 has no {@code termGaps}. */
    record ProbeReply(
            @Nullable MemberReport report,
            long seenIndex,
            @Nullable TermGaps termGaps,
            SoleVoterGuard.Evidence soleVoterEvidence) {
        ProbeReply {
            // Releases before 0.5.0 do not send the field.
            soleVoterEvidence = Objects.requireNonNullElse(soleVoterEvidence, SoleVoterGuard.Evidence.NONE);
        }

        static ProbeReply createWithoutLog(long seenIndex) {
            return new ProbeReply(null, seenIndex, null, SoleVoterGuard.Evidence.NONE);
        }
    }

    /** A range of the file at the relative {@code path}. Chunks of a transfer are numbered from 0. */
    record SnapshotChunk(Header header, long transferId, int sequence, String path, long dataHash, Bytes data) {
        void writeTo(BinaryWriter writer) {
            header.writeTo(writer)
                    .writeLong(transferId)
                    .writeInt(sequence)
                    .writeString(path)
                    .writeLong(dataHash)
                    .writeBytes(data);
        }

        static SnapshotChunk readFrom(BinaryReader reader) {
            return new SnapshotChunk(
                    Header.readFrom(reader),
                    reader.readLong(),
                    reader.readInt(),
                    reader.readString(),
                    reader.readLong(),
                    reader.readBytes());
        }
    }

    /** Installs a transferred snapshot of the state after {@code lastEntry}. */
    record InstallRequest(
            Header header,
            long transferId,
            int chunkCount,
            long leaderTerm,
            EntryId lastEntry,
            LogEntryProto configuration) {
        void writeTo(BinaryWriter writer) {
            header.writeTo(writer).writeLong(transferId).writeInt(chunkCount).writeLong(leaderTerm);
            writeProto(configuration, writer.writeLong(lastEntry.term()).writeLong(lastEntry.index()));
        }

        static InstallRequest readFrom(BinaryReader reader) {
            return new InstallRequest(
                    Header.readFrom(reader),
                    reader.readLong(),
                    reader.readInt(),
                    reader.readLong(),
                    new EntryId(reader.readLong(), reader.readLong()),
                    readProto(LogEntryProto.parser(), reader));
        }
    }

    /** Heartbeats, small entries and large entries use separate connections, so that none waits behind the next. */
    static final RpcMethod<AppendRequest, AppendReply> HEARTBEAT =
            createAppendMethod("raft.heartbeat", TrafficClass.LIVENESS);

    static final RpcMethod<AppendRequest, AppendReply> APPEND = createAppendMethod("raft.append", TrafficClass.RAFT);
    static final RpcMethod<AppendRequest, AppendReply> APPEND_BULK =
            createAppendMethod("raft.appendBulk", TrafficClass.BULK);
    static final RpcMethod<VoteRequest, VoteReply> VOTE = new RpcMethod<>(
            "raft.vote",
            TrafficClass.LIVENESS,
            new Codec<>(VoteRequest::writeTo, VoteRequest::readFrom),
            new Codec<>(VoteReply::writeTo, VoteReply::readFrom));
    static final RpcMethod<ElectionRequest, StartLeaderElectionReplyProto> START_ELECTION = new RpcMethod<>(
            "raft.startElection",
            TrafficClass.LIVENESS,
            new Codec<>(ElectionRequest::writeTo, ElectionRequest::readFrom),
            new Codec<>(RaftProtocol::writeProto, reader -> readProto(StartLeaderElectionReplyProto.parser(), reader)));
    static final RpcMethod<ProbeRequest, ProbeReply> PROBE = new RpcMethod<>(
            "raft.probe", TrafficClass.CONTROL, Codec.ofJson(ProbeRequest.class), Codec.ofJson(ProbeReply.class));
    static final RpcMethod<SnapshotChunk, Boolean> WRITE_CHUNK = new RpcMethod<>(
            "raft.writeChunk",
            TrafficClass.BULK,
            new Codec<>(SnapshotChunk::writeTo, SnapshotChunk::readFrom),
            RpcMethod.ACKNOWLEDGEMENT);
    static final RpcMethod<InstallRequest, Boolean> INSTALL_SNAPSHOT = new RpcMethod<>(
            "raft.installSnapshot",
            TrafficClass.BULK,
            new Codec<>(InstallRequest::writeTo, InstallRequest::readFrom),
            RpcMethod.ACKNOWLEDGEMENT);

    private RaftProtocol() {}

    private static RpcMethod<AppendRequest, AppendReply> createAppendMethod(String name, TrafficClass trafficClass) {
        return new RpcMethod<>(
                name,
                trafficClass,
                new Codec<>(AppendRequest::writeTo, AppendRequest::readFrom),
                new Codec<>(AppendReply::writeTo, AppendReply::readFrom));
    }

    private static void writeProto(MessageLite message, BinaryWriter writer) {
        int size = message.getSerializedSize();
        Bytes target = writer.writeVarLong(size).allocateRaw(size);
        try {
            message.writeTo(CodedOutputStream.newInstance(target.array(), target.offset(), size));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static <T> T readProto(Parser<T> parser, BinaryReader reader) {
        Bytes bytes = reader.readBytes();
        CodedInputStream input = UnsafeByteOperations.unsafeWrap(bytes.array(), bytes.offset(), bytes.length())
                .newCodedInput();
        input.enableAliasing(true);
        try {
            return parser.parseFrom(input);
        } catch (InvalidProtocolBufferException e) {
            throw new ServiceException(CoreError.MALFORMED_DATA, "Invalid Raft message: " + e.getMessage(), e);
        }
    }
}
