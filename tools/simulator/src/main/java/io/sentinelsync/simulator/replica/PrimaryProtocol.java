package io.sentinelsync.simulator.replica;

import com.google.common.collect.Range;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.TrafficClass;
import io.sentinelsync.simulator.CommitPage;
import io.sentinelsync.simulator.query.OverlayPage;
import io.sentinelsync.simulator.query.RawDocuments;
import io.sentinelsync.source.DocumentKey;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** The calls from routers to the primary. Any other voter fails them with SIMULATOR_NOT_PRIMARY. */
public final class PrimaryProtocol {
    /** The longest time that the primary holds a poll. */
    public static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private static final Codec<Long> LONG_CODEC =
            new Codec<>((value, writer) -> writer.writeLong(value), BinaryReader::readLong);
    private static final Codec<LogRequest> LOG_REQUEST = new Codec<>(LogRequest::writeTo, LogRequest::readFrom);
    private static final Codec<LogResponse> LOG_RESPONSE = new Codec<>(LogResponse::writeTo, LogResponse::readFrom);

    /** Succeeds on the node that considers itself the primary. */
    public static final RpcMethod<Bytes, Bytes> PROBE =
            new RpcMethod<>("simulator.probe", TrafficClass.CONTROL, Codec.BYTES, Codec.BYTES);

    /** Starts a transfer of leadership to another voter. */
    public static final RpcMethod<Bytes, Bytes> STEP_DOWN =
            new RpcMethod<>("simulator.stepDown", TrafficClass.CONTROL, Codec.BYTES, Codec.BYTES);

    /** Returns the BSON reply. */
    public static final RpcMethod<Mutation, Bytes> MUTATE = new RpcMethod<>(
            "simulator.mutate", TrafficClass.FEED, new Codec<>(Mutation::writeTo, Mutation::readFrom), Codec.BYTES);

    /** Returns the head linearizably. */
    public static final RpcMethod<LogRequest, LogResponse> READ_HEAD =
            new RpcMethod<>("simulator.readHead", TrafficClass.CONTROL, LOG_REQUEST, LOG_RESPONSE);

    /** Returns the head when the state changes. */
    public static final RpcMethod<LogRequest, LogResponse> POLL_STATE =
            new RpcMethod<>("simulator.pollState", TrafficClass.CONTROL, LOG_REQUEST, LOG_RESPONSE);

    /** Returns the events after those of the session's previous poll, when there are any. */
    public static final RpcMethod<EventPoll, LogResponse> POLL_EVENTS = new RpcMethod<>(
            "simulator.pollEvents",
            TrafficClass.FEED,
            new Codec<>(EventPoll::writeTo, EventPoll::readFrom),
            LOG_RESPONSE);

    /** Returns the next events, on the connection for cursors that are catching up. */
    public static final RpcMethod<LogRequest, LogResponse> READ_EVENTS =
            new RpcMethod<>("simulator.readEvents", TrafficClass.BULK, LOG_REQUEST, LOG_RESPONSE);

    public static final RpcMethod<PageRequest, OverlayPage> READ_PAGE = new RpcMethod<>(
            "simulator.readPage",
            TrafficClass.BULK,
            new Codec<>(PageRequest::writeTo, PageRequest::readFrom),
            new Codec<>(OverlayPage::writeTo, OverlayPage::readFrom));

    /** Maps a number of scanned bytes to the nanoseconds that their reply must wait. */
    public static final RpcMethod<Long, Long> RESERVE_SCAN =
            new RpcMethod<>("simulator.reserveScan", TrafficClass.CONTROL, LONG_CODEC, LONG_CODEC);

    /** Maps a commit index to the encoded {@link CommitPage} after it, linearizably. */
    public static final RpcMethod<Long, Bytes> READ_COMMITS =
            new RpcMethod<>("simulator.readCommits", TrafficClass.BULK, LONG_CODEC, Codec.BYTES);

    /** Returns all {@link Counters} linearizably. */
    public static final RpcMethod<Bytes, CounterValues> READ_COUNTERS = new RpcMethod<>(
            "simulator.readCounters", TrafficClass.CONTROL, Codec.BYTES, Codec.ofJson(CounterValues.class));

    private PrimaryProtocol() {}

    /** The counters and the node that read them. */
    public record CounterValues(NodeId primary, Map<String, Long> values) {}

    /** What the router has: the events through {@code afterIndex} and the state with {@code stateVersion}. */
    public record LogRequest(long afterIndex, int stateVersion) {
        void writeTo(BinaryWriter writer) {
            writer.writeVarLong(afterIndex).writeInt(stateVersion);
        }

        static LogRequest readFrom(BinaryReader reader) {
            return new LogRequest(reader.readVarLong(), reader.readInt());
        }
    }

    /** One of a router's pipelined polls. */
    public record EventPoll(long sessionId, LogRequest request) {
        void writeTo(BinaryWriter writer) {
            request.writeTo(writer.writeLong(sessionId));
        }

        static EventPoll readFrom(BinaryReader reader) {
            return new EventPoll(reader.readLong(), LogRequest.readFrom(reader));
        }
    }

    /** A {@link LogHead} whose {@code state} is null if the router has it, and consecutive batches up to that head. */
    public record LogResponse(
            long entryIndex,
            long commitIndex,
            long truncatedIndex,
            List<EventBatch> batches,
            @Nullable SourceState state) {
        /** Returns the index of the last event that is in the response or truncated. */
        public long getLastIndex() {
            return batches.isEmpty()
                    ? truncatedIndex
                    : batches.get(batches.size() - 1).lastIndex();
        }

        static LogResponse create(LogRequest request, LogHead head, List<EventBatch> batches) {
            boolean isTruncated = request.afterIndex() < head.truncatedIndex()
                    || (!batches.isEmpty() && batches.get(0).firstIndex() > request.afterIndex() + 1);
            return new LogResponse(
                    head.entryIndex(),
                    head.commitIndex(),
                    head.truncatedIndex(),
                    isTruncated
                            ? List.of()
                            : batches.stream()
                                    .filter(batch -> batch.lastIndex() <= head.commitIndex())
                                    .toList(),
                    head.state().version() == request.stateVersion() ? null : head.state());
        }

        void writeTo(BinaryWriter writer) {
            writer.writeBoolean(state != null);
            if (state != null) {
                SourceState.CODEC.encoder().accept(state, writer);
            }
            writer.writeVarLong(entryIndex)
                    .writeVarLong(commitIndex)
                    .writeVarLong(truncatedIndex)
                    .writeList(batches, EventBatch::writeTo);
        }

        static LogResponse readFrom(BinaryReader reader) {
            SourceState state =
                    reader.readBoolean() ? SourceState.CODEC.decoder().apply(reader) : null;
            return new LogResponse(
                    reader.readVarLong(),
                    reader.readVarLong(),
                    reader.readVarLong(),
                    reader.readList(EventBatch::readFrom),
                    state);
        }
    }

    /** Reads {@code ranges} from a state that includes {@code minEntryIndex}, omitting what {@code query} rejects. */
    public record PageRequest(
            long minEntryIndex,
            String namespace,
            int collectionId,
            BsonDocument query,
            List<Range<DocumentKey>> ranges) {
        void writeTo(BinaryWriter writer) {
            writer.writeVarLong(minEntryIndex)
                    .writeString(namespace)
                    .writeInt(collectionId)
                    .writeBytes(RawDocuments.encodeDocument(query));
            writer.writeList(
                    ranges,
                    (range, output) -> output.writeBytes(range.lowerEndpoint().bytes())
                            .writeBytes(range.upperEndpoint().bytes()));
        }

        static PageRequest readFrom(BinaryReader reader) {
            return new PageRequest(
                    reader.readVarLong(),
                    reader.readString(),
                    reader.readInt(),
                    RawDocuments.decodeDocument(reader.readBytes()),
                    reader.readList(
                            input -> Range.closedOpen(DocumentKey.readFrom(input), DocumentKey.readFrom(input))));
        }
    }
}
