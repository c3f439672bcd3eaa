package io.sentinelsync.ingest.protocol;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.ingest.spool.EventCodec;
import io.sentinelsync.ingest.spool.HeldEvents;
import io.sentinelsync.ingest.spool.ResumePoint;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.TrafficClass;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.CollectionFilter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The RPC methods of a spool. */
public final class SpoolMethods {
    /** An event of a segment. It means the same in every spool that has a copy of the segment. */
    public record SegmentOffset(long segmentId, long eventIndex) {
        void writeTo(BinaryWriter writer) {
            writer.writeLong(segmentId).writeVarLong(eventIndex);
        }

        static SegmentOffset readFrom(BinaryReader reader) {
            return new SegmentOffset(reader.readLong(), reader.readVarLong());
        }
    }

    /**
     * Asks for the stream's events from {@code offset}, or, if that leads to no further sentinel event, from {@code
     * sentinel} in another segment.
     *
     * @param sentinel the last sentinel event before {@code offset}
     * @param id identifies the read
     * @param previousId if it is not 0, the spool ignores {@code sentinel} and {@code offset}, and continues where its reply to
     *     that read ends. The replies are thus those that the stream would get by sending each read after the previous reply
     * @param shardId the shard that reads, or null at feature level 5, where every stream has one
     * @param withholdsOversizedEvent whether the reply ends before an oversized event, and names its size. The version of the RPC method
     *     implies it, so {@link #writeTo} omits it
     */
    public record ReadRequest(
            StreamId streamId,
            SentinelId sentinel,
            @Nullable SegmentOffset offset,
            int maxBytes,
            long id,
            long previousId,
            @Nullable ShardId shardId,
            boolean withholdsOversizedEvent) {
        /** Creates a request of feature level 5. */
        public ReadRequest(
                StreamId streamId,
                SentinelId sentinel,
                @Nullable SegmentOffset offset,
                int maxBytes,
                long id,
                long previousId) {
            this(streamId, sentinel, offset, maxBytes, id, previousId, null, false);
        }

        ReadRequest startAt(SentinelId newSentinel, @Nullable SegmentOffset newOffset) {
            return new ReadRequest(
                    streamId, newSentinel, newOffset, maxBytes, id, previousId, shardId, withholdsOversizedEvent);
        }

        void writeTo(BinaryWriter writer) {
            sentinel.writeTo(writer.writeLong(streamId.value()));
            writer.writeVarLong(maxBytes).writeNullable(offset, SegmentOffset::writeTo);
            writer.writeLong(id).writeLong(previousId);
            if (shardId != null) {
                writer.writeLong(shardId.value());
            }
        }

        static ReadRequest readFrom(BinaryReader reader, boolean hasShardId, boolean withholdsOversizedEvent) {
            var streamId = new StreamId(reader.readLong());
            SentinelId sentinel = SentinelId.readFrom(reader);
            int maxBytes = reader.readVarInt();
            SegmentOffset offset = reader.readNullable(SegmentOffset::readFrom);

            return new ReadRequest(
                    streamId,
                    sentinel,
                    offset,
                    maxBytes,
                    reader.readLong(),
                    reader.readLong(),
                    hasShardId ? new ShardId(reader.readLong()) : null,
                    withholdsOversizedEvent);
        }
    }

    /** What a spool has for a {@link ReadRequest}. */
    public enum ReadOutcome {
        /** The events follow the request's offset. */
        CONTINUED,
        /** The events start with the request's sentinel event. */
        RESTARTED,
        /** The spool's cursor has yet to deliver the request's sentinel event. */
        BEHIND,
        /** No segment continues from the request's sentinel event, and the spool's cursor will not deliver it. */
        ABSENT
    }

    /**
     * Events of one segment.
     *
     * @param cursorId identifies the cursor of the source that delivered them
     * @param hasBacklog whether further events are waiting, because a size limit or the end of an old segment ended the reply
     * @param withheldBytes the size of the oversized event at {@code nextOffset}, or 0. It implies {@code hasBacklog}
     */
    public record ReadReply(
            ReadOutcome outcome,
            List<ChangeEvent> events,
            @Nullable SegmentOffset nextOffset,
            long cursorId,
            boolean hasBacklog,
            int withheldBytes) {
        /** Replaces the boolean {@code hasBacklog} before {@code withheldBytes}, which only a request of feature level 7 receives. */
        private static final int WITHHELD_MARKER = 2;

        /**
         * Returns whether the reads that follow this reply's are void. A large event ends the chain, so that a stream's memory
         * exceeds its limit by one such event, not by one for each read.
         */
        boolean endsChain(int maxBytes) {
            return nextOffset == null
                    || withheldBytes > 0
                    || EventCodec.estimateSize(events) - maxBytes > LARGE_EVENT_BYTES;
        }

        void writeTo(BinaryWriter writer, BiConsumer<List<ChangeEvent>, BinaryWriter> eventEncoder) {
            eventEncoder.accept(events, writer.writeString(outcome.name()));
            writer.writeNullable(nextOffset, SegmentOffset::writeTo);

            writer.writeLong(cursorId);
            if (withheldBytes > 0) {
                writer.writeByte(WITHHELD_MARKER).writeVarLong(withheldBytes);
            } else {
                writer.writeBoolean(hasBacklog);
            }
        }

        static ReadReply readFrom(BinaryReader reader, Function<BinaryReader, List<ChangeEvent>> eventDecoder) {
            ReadOutcome outcome = ReadOutcome.valueOf(reader.readString());
            List<ChangeEvent> events = eventDecoder.apply(reader);
            SegmentOffset nextOffset = reader.readNullable(SegmentOffset::readFrom);
            long cursorId = reader.readLong();
            int backlog = reader.readByte();
            return new ReadReply(
                    outcome,
                    events,
                    nextOffset,
                    cursorId,
                    backlog != 0,
                    backlog == WITHHELD_MARKER ? reader.readVarInt() : 0);
        }
    }

    /**
     * Asks a reader for its last sentinel event, once that is above {@code knownCounter}.
     *
     * @param positionCounter a counter from which the spool must be able to serve the stream, or 0
     */
    record HeadRequest(StreamId streamId, long positionCounter, long knownCounter) {
        void writeTo(BinaryWriter writer) {
            writer.writeLong(streamId.value()).writeVarLong(positionCounter).writeVarLong(knownCounter);
        }

        static HeadRequest readFrom(BinaryReader reader) {
            return new HeadRequest(new StreamId(reader.readLong()), reader.readVarLong(), reader.readVarLong());
        }
    }

    /** Tells a spool that a stream has waited in vain for the events after {@code sentinel}. */
    record SilenceReport(StreamId streamId, SentinelId sentinel) {
        void writeTo(BinaryWriter writer) {
            sentinel.writeTo(writer.writeLong(streamId.value()));
        }

        static SilenceReport readFrom(BinaryReader reader) {
            return new SilenceReport(new StreamId(reader.readLong()), SentinelId.readFrom(reader));
        }
    }

    /** The counter of a stream's committed position, or {@link Long#MAX_VALUE} if it needs no past events. */
    public record StreamPosition(@JsonProperty("streamId") ShardId shardId, long counter) {}

    /**
     * What a spool tells its peers in each heartbeat.
     *
     * @param isLive whether it has a reader that gets events from the source, however slowly
     * @param resumePoint where its cursor is
     * @param hasCopiedAll whether it holds every needed event that it has been offered
     * @param heldEvents null for a peer that has not reported them, which is assumed to hold all collections
     */
    record PeerState(
            boolean isLive,
            @Nullable ResumePoint resumePoint,
            boolean hasCopiedAll,
            List<CounterRange> heldCounters,
            @Nullable HeldEvents heldEvents) {
        Iterable<Range<Long>> selectCounters(CollectionFilter collections) {
            return heldEvents == null
                    ? Lists.transform(heldCounters, CounterRange::toRange)
                    : heldEvents.selectCounters(collections).asRanges();
        }

        long getCounter() {
            return resumePoint == null ? 0 : resumePoint.sentinel().counter();
        }

        void writeTo(BinaryWriter writer) {
            writer.writeBoolean(isLive).writeNullable(resumePoint, ResumePoint::writeTo);
            writer.writeBoolean(hasCopiedAll).writeVarLong(heldCounters.size());
            heldCounters.forEach(range -> writer.writeVarLong(range.first()).writeVarLong(range.end()));
            if (heldEvents != null) {
                heldEvents.writeTo(writer);
            }
        }

        static PeerState readFrom(BinaryReader reader) {
            return new PeerState(
                    reader.readBoolean(),
                    reader.readNullable(ResumePoint::readFrom),
                    reader.readBoolean(),
                    reader.readList(unused -> new CounterRange(reader.readVarLong(), reader.readVarLong())),
                    reader.hasRemaining() ? HeldEvents.readFrom(reader) : null);
        }
    }

    /** The counters from {@code first} up to but excluding {@code end}. */
    public record CounterRange(long first, long end) {
        static List<CounterRange> listRanges(RangeSet<Long> counters) {
            return counters.asRanges().stream()
                    .map(range -> new CounterRange(range.lowerEndpoint(), range.upperEndpoint()))
                    .toList();
        }

        public Range<Long> toRange() {
            return Range.closedOpen(first, end);
        }
    }

    public record OfferRequest(List<CounterRange> missingCounters) {}

    record SegmentSummary(long segmentId, CounterRange counters, long storedBytes) {}

    /**
     * Segments that hold missing counters, those that reach furthest first.
     *
     * @param recordingCounter the first counter of the segment that the peer is recording, or {@link Long#MAX_VALUE}
     */
    record Offer(List<SegmentSummary> segments, long recordingCounter) {}

    record BlockRequest(long segmentId, long offset) {}

    static final int LARGE_EVENT_BYTES = 256 << 10;

    /** How long a spool holds a request for which it has nothing. */
    static final Duration MAX_WAIT = Duration.ofMillis(250);

    /** For a call that is repeated at another node. It leaves time for a round trip after {@link #MAX_WAIT}. */
    static final Duration SHORT_TIMEOUT = FailureTimeouts.scaleMillis(500);

    /** Ends a call to a node that is paused or cut off. Nothing waits for it while another spool is ahead. */
    static final Duration TIMEOUT = FailureTimeouts.scaleMillis(3000);

    /** Replies at each sentinel event. From feature level 6 on, {@link SharedReadMethods#POLL_READS} replaces it. */
    static final RpcMethod<ReadRequest, ReadReply> READ_EVENTS =
            createReadMethod("ingest.readEvents", 2, TrafficClass.FEED, EventCodec.PLAIN);

    /** Like {@link #READ_EVENTS}, but compressed and on the bulk connection, so that it delays no live event. */
    static final RpcMethod<ReadRequest, ReadReply> READ_BACKLOG =
            createReadMethod("ingest.readBacklog", 2, TrafficClass.BULK, EventCodec.COMPRESSED);

    /** Like {@link #READ_BACKLOG}, with the request's shard. Needs feature level 6. */
    static final RpcMethod<ReadRequest, ReadReply> READ_SHARD_BACKLOG =
            createReadMethod("ingest.readBacklog", 3, TrafficClass.BULK, EventCodec.COMPRESSED);

    /** Like {@link #READ_SHARD_BACKLOG}, but withholds an oversized event, which that method then reads. Needs feature level 7. */
    static final RpcMethod<ReadRequest, ReadReply> READ_BOUNDED_BACKLOG =
            createReadMethod("ingest.readBacklog", 4, TrafficClass.BULK, EventCodec.COMPRESSED);

    static final RpcMethod<HeadRequest, Optional<SentinelId>> AWAIT_HEAD = new RpcMethod<>(
            "ingest.awaitHead",
            TrafficClass.CONTROL,
            new Codec<>(HeadRequest::writeTo, HeadRequest::readFrom),
            new Codec<>(
                    (head, writer) -> writer.writeNullable(head.orElse(null), SentinelId::writeTo),
                    reader -> Optional.ofNullable(reader.readNullable(SentinelId::readFrom))));

    /** Returns whether the spool has a live reader that will deliver those events. */
    static final RpcMethod<SilenceReport, Boolean> REPORT_SILENCE = new RpcMethod<>(
            "ingest.reportSilence",
            TrafficClass.CONTROL,
            new Codec<>(SilenceReport::writeTo, SilenceReport::readFrom),
            Codec.ofJson(Boolean.class));

    static final RpcMethod<StreamPosition, Boolean> REPORT_POSITION = new RpcMethod<>(
            "ingest.reportPosition",
            TrafficClass.CONTROL,
            Codec.ofJson(StreamPosition.class),
            RpcMethod.ACKNOWLEDGEMENT);

    static final RpcMethod<Boolean, PeerState> GET_STATE = new RpcMethod<>(
            "ingest.getState",
            TrafficClass.CONTROL,
            RpcMethod.ACKNOWLEDGEMENT,
            new Codec<>(PeerState::writeTo, PeerState::readFrom));

    static final RpcMethod<OfferRequest, Offer> OFFER_SEGMENTS = new RpcMethod<>(
            "ingest.offerSegments", TrafficClass.BULK, Codec.ofJson(OfferRequest.class), Codec.ofJson(Offer.class));

    static final RpcMethod<BlockRequest, Bytes> READ_BLOCKS =
            new RpcMethod<>("ingest.readBlocks", TrafficClass.BULK, Codec.ofJson(BlockRequest.class), Codec.BYTES);

    public static final RpcMethod<Boolean, SpoolStatus> GET_STATUS = new RpcMethod<>(
            "ingest.getStatus", TrafficClass.CONTROL, RpcMethod.ACKNOWLEDGEMENT, Codec.ofJson(SpoolStatus.class));

    /** Receives the handlers of the methods. */
    public interface Registry {
        <Q, R> void register(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler);

        /** Returns a registry that runs {@code check} when a reply is ready, and sends its exception instead. */
        default Registry withReplyCheck(Runnable check) {
            return new Registry() {
                @Override
                public <Q, R> void register(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
                    Registry.this.register(
                            method,
                            request -> handler.apply(request).thenApply(reply -> {
                                check.run();
                                return reply;
                            }));
                }
            };
        }
    }

    private SpoolMethods() {}

    private static RpcMethod<ReadRequest, ReadReply> createReadMethod(
            String name, int version, TrafficClass trafficClass, Codec<List<ChangeEvent>> events) {
        return new RpcMethod<>(
                name,
                version,
                trafficClass,
                new Codec<>(ReadRequest::writeTo, reader -> ReadRequest.readFrom(reader, version >= 3, version >= 4)),
                new Codec<>(
                        (reply, writer) -> reply.writeTo(writer, events.encoder()),
                        reader -> ReadReply.readFrom(reader, events.decoder())));
    }
}
