package io.sentinelsync.ingest.protocol;

import static java.util.Objects.requireNonNull;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Codec;
import io.sentinelsync.ingest.protocol.SpoolMethods.HeadRequest;
import io.sentinelsync.ingest.protocol.SpoolMethods.ReadReply;
import io.sentinelsync.ingest.protocol.SpoolMethods.ReadRequest;
import io.sentinelsync.ingest.protocol.SpoolMethods.StreamPosition;
import io.sentinelsync.ingest.spool.EventCodec;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.TrafficClass;
import io.sentinelsync.source.ChangeEvent;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The RPC methods that carry the requests of all streams of one node to a spool. They need feature level 6. */
public final class SharedReadMethods {
    /**
     * Submits {@code newReads}, and waits for the results of any reads of the channel, which is one node's connection to one spool.
     */
    public record Poll(long channelId, List<ReadRequest> newReads) {
        void writeTo(BinaryWriter writer) {
            writeList(newReads, ReadRequest::writeTo, writer.writeLong(channelId));
        }

        static Poll readFrom(BinaryReader reader, boolean withholdsOversizedEvents) {
            return new Poll(
                    reader.readLong(),
                    reader.readList(unused -> ReadRequest.readFrom(reader, true, withholdsOversizedEvents)));
        }
    }

    /**
     * The result of the read with {@code readId}.
     *
     * @param reply null if the read has failed
     * @param isDeferrable whether the reply has only sentinel events that carry no stamp for the stream
     */
    public record ReadResult(long readId, @Nullable ReadReply reply, boolean isDeferrable) {}

    /**
     * A reader's position for one {@link HeadRequest}. Both counters are 0 unless the reader is ahead and can serve the stream.
     *
     * @param stampedCounter that of the last sentinel event that carries a stamp for the stream
     */
    record ReaderHead(long counter, long stampedCounter) {
        static final ReaderHead NONE = new ReaderHead(0, 0);

        void writeTo(BinaryWriter writer) {
            writer.writeVarLong(counter).writeVarLong(stampedCounter);
        }

        static ReaderHead readFrom(BinaryReader reader) {
            return new ReaderHead(reader.readVarLong(), reader.readVarLong());
        }
    }

    public record Positions(List<StreamPosition> positions) {}

    /** With one for each read of a stream's window, the spool never has a read that it cannot answer for lack of a poll. */
    static final int POLL_COUNT = SpoolCursor.WINDOW_SIZE;

    /** A spool of feature level 6 returns any further poll at once. */
    static final int LEVEL_6_POLL_COUNT = 2;

    static final RpcMethod<Poll, List<ReadResult>> POLL_READS = createPollMethod(1);

    /** Like {@link #POLL_READS}, but its reads withhold oversized events. Needs feature level 7. */
    static final RpcMethod<Poll, List<ReadResult>> POLL_BOUNDED_READS = createPollMethod(2);

    /** Returns a head for each request, once the reader is ahead for any of them. */
    static final RpcMethod<List<HeadRequest>, List<ReaderHead>> AWAIT_HEADS = new RpcMethod<>(
            "ingest.awaitHeads",
            TrafficClass.CONTROL,
            createListCodec(HeadRequest::writeTo, HeadRequest::readFrom),
            createListCodec(ReaderHead::writeTo, ReaderHead::readFrom));

    static final RpcMethod<Positions, Boolean> REPORT_POSITIONS = new RpcMethod<>(
            "ingest.reportPositions", TrafficClass.CONTROL, Codec.ofJson(Positions.class), RpcMethod.ACKNOWLEDGEMENT);

    private SharedReadMethods() {}

    private static RpcMethod<Poll, List<ReadResult>> createPollMethod(int version) {
        return new RpcMethod<>(
                "ingest.pollReads",
                version,
                TrafficClass.FEED,
                new Codec<>(Poll::writeTo, reader -> Poll.readFrom(reader, version >= 2)),
                new Codec<>(SharedReadMethods::writeResults, SharedReadMethods::readResults));
    }

    /** Writes each event once, however many streams receive it, and the replies as indexes of those events. */
    @SuppressWarnings("IdentityHashMapUsage")
    private static void writeResults(List<ReadResult> results, BinaryWriter writer) {
        Map<ChangeEvent, Integer> indexes = new IdentityHashMap<>();
        List<ChangeEvent> distinctEvents = new ArrayList<>();
        for (ReadResult result : results) {
            for (ChangeEvent event : result.reply() == null
                    ? List.<ChangeEvent>of()
                    : result.reply().events()) {
                if (indexes.putIfAbsent(event, distinctEvents.size()) == null) {
                    distinctEvents.add(event);
                }
            }
        }
        EventCodec.writeEvents(distinctEvents, writer);
        writer.writeVarLong(results.size());
        for (ReadResult result : results) {
            writer.writeLong(result.readId()).writeBoolean(result.isDeferrable());
            writer.writeNullable(
                    result.reply(),
                    (reply, unused) -> reply.writeTo(
                            writer,
                            (events, output) -> writeList(
                                    events,
                                    (event, same) -> output.writeVarLong(requireNonNull(indexes.get(event))),
                                    output)));
        }
    }

    /** Copies the documents, because a slow stream's views would keep the other streams' events on the heap too. */
    private static List<ReadResult> readResults(BinaryReader reader) {
        List<ChangeEvent> distinctEvents = EventCodec.readCopiedEvents(reader);
        return reader.readList(unused -> {
            long readId = reader.readLong();
            boolean isDeferrable = reader.readBoolean();
            ReadReply reply = reader.readNullable(input ->
                    ReadReply.readFrom(input, list -> list.readList(index -> distinctEvents.get(list.readVarInt()))));
            return new ReadResult(readId, reply, isDeferrable);
        });
    }

    private static <T> Codec<List<T>> createListCodec(
            BiConsumer<T, BinaryWriter> encoder, Function<BinaryReader, T> decoder) {
        return new Codec<>(
                (elements, writer) -> writeList(elements, encoder, writer),
                reader -> reader.readList(unused -> decoder.apply(reader)));
    }

    private static <T> void writeList(List<T> elements, BiConsumer<T, BinaryWriter> encoder, BinaryWriter writer) {
        writer.writeVarLong(elements.size());
        elements.forEach(element -> encoder.accept(element, writer));
    }
}
