package io.sentinelsync.ingest.spool;

import static java.util.Objects.requireNonNull;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.Discontinuity;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.ResumeToken;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The binary form of change events, in segment files and in replies to streams. */
public final class EventCodec {
    public static final Codec<List<ChangeEvent>> PLAIN =
            new Codec<>(EventCodec::writeEvents, reader -> readEvents(reader, UnaryOperator.identity()));

    /** About half the size, for a backlog, whose rate one connection would otherwise limit. */
    public static final Codec<List<ChangeEvent>> COMPRESSED = new Codec<>(
            (events, writer) -> writer.writeBytes(Block.compressEvents(events)),
            reader -> Block.decompressEvents(reader.readBytes()));

    private static final int WRITE = 0;
    private static final int DELETE = 1;
    private static final int SENTINEL = 2;
    private static final int DISCONTINUITY = 3;

    private static final int INSERT = 4;

    /** An insert without its document. It appears only in replies to requests of feature level 6, and never in a file. */
    private static final int INSERTED_KEY = 5;

    private static final int EVENT_OVERHEAD_BYTES = 64;

    private EventCodec() {}

    /** Returns about the size of {@code event} when it is encoded or on the heap. */
    public static int estimateSize(ChangeEvent event) {
        if (event instanceof DocumentChange change) {
            return EVENT_OVERHEAD_BYTES + change.key().bytes().length() + getLength(change.document());
        }
        return EVENT_OVERHEAD_BYTES + (event instanceof SentinelChange change ? getLength(change.document()) : 0);
    }

    public static long estimateSize(List<ChangeEvent> events) {
        long byteCount = 0;
        for (ChangeEvent event : events) {
            byteCount += estimateSize(event);
        }
        return byteCount;
    }

    /** Returns the identity of {@code sentinel}, which must be well formed, as every sentinel event of a spool is. */
    public static SentinelId getSentinelId(SentinelChange sentinel) {
        return SentinelDocument.parseId(requireNonNull(sentinel.document()));
    }

    /** Writes each collection's name once, and its index in the order of appearance for every event. */
    public static void writeEvents(List<ChangeEvent> events, BinaryWriter writer) {
        writer.reserveBytes(Math.toIntExact(estimateSize(events)));
        Map<String, Integer> collectionIndexes = new HashMap<>();
        writer.writeVarLong(events.size());
        for (ChangeEvent event : events) {
            if (event instanceof DocumentChange change) {
                Bytes document = change.document();
                writer.writeByte(getType(change));
                writeCollection(change.collection(), collectionIndexes, writer);
                change.key().writeTo(writer);
                if (document != null) {
                    writer.writeBytes(document);
                }
            } else if (event instanceof SentinelChange change) {
                change.token().writeTo(writer.writeByte(SENTINEL));
                writer.writeBytes(requireNonNull(change.document()));
            } else {
                var discontinuity = (Discontinuity) event;
                writer.writeByte(DISCONTINUITY)
                        .writeString(discontinuity.reason())
                        .writeStrings(discontinuity.collections());
            }
        }
    }

    /** Returns events that hold no reference to the input. */
    public static List<ChangeEvent> readCopiedEvents(BinaryReader reader) {
        return readEvents(reader, document -> Bytes.wrap(document.toArray()));
    }

    /** {@code detach} receives each document as a view of the input. */
    private static List<ChangeEvent> readEvents(BinaryReader reader, UnaryOperator<Bytes> detach) {
        List<String> collections = new ArrayList<>();
        return reader.readList(unused -> readEvent(reader, collections, detach));
    }

    private static ChangeEvent readEvent(BinaryReader reader, List<String> collections, UnaryOperator<Bytes> detach) {
        int type = reader.readByte();
        return switch (type) {
            case WRITE, DELETE, INSERT, INSERTED_KEY ->
                new DocumentChange(
                        readCollection(reader, collections),
                        DocumentKey.readFrom(reader),
                        type == DELETE || type == INSERTED_KEY ? null : detach.apply(reader.readBytes()),
                        type == INSERT || type == INSERTED_KEY);
            case SENTINEL -> new SentinelChange(ResumeToken.readFrom(reader), detach.apply(reader.readBytes()));
            case DISCONTINUITY -> new Discontinuity(reader.readString(), reader.readStrings());
            default ->
                throw new ServiceException(CoreError.MALFORMED_DATA, "A change event has type=%d.".formatted(type));
        };
    }

    private static int getType(DocumentChange change) {
        if (change.document() == null) {
            return change.isInsert() ? INSERTED_KEY : DELETE;
        }
        return change.isInsert() ? INSERT : WRITE;
    }

    private static void writeCollection(String collection, Map<String, Integer> indexes, BinaryWriter writer) {
        Integer index = indexes.get(collection);
        if (index == null) {
            writer.writeVarLong(indexes.size()).writeString(collection);
            indexes.put(collection, indexes.size());
        } else {
            writer.writeVarLong(index);
        }
    }

    private static String readCollection(BinaryReader reader, List<String> collections) {
        int index = reader.readVarInt();
        if (index == collections.size()) {
            collections.add(reader.readString());
        }
        return collections.get(index);
    }

    private static int getLength(@Nullable Bytes document) {
        return document == null ? 0 : document.length();
    }
}
