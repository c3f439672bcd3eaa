package io.sentinelsync.simulator.wire;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableSet;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.sentinelsync.bson.BsonScanner;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.simulator.query.RawDocuments;
import io.sentinelsync.simulator.query.ServerCode;
import io.sentinelsync.source.RawBson;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonType;

/**
 * One OP_MSG or OP_QUERY message.
 *
 * @param payload the bytes after the flags
 */
record WireRequest(int requestId, int opCode, int flags, Bytes payload) {
    private static final int OP_REPLY = 1;
    private static final int OP_QUERY = 2004;
    private static final int OP_MSG = 2013;
    private static final int CHECKSUM_FLAG = 1;
    private static final int MORE_TO_COME_FLAG = 2;
    private static final int MAX_REPLY_HEADER_BYTES = 36;
    private static final ImmutableSet<String> STATEMENT_FIELDS = ImmutableSet.of("documents", "updates", "deletes");

    static WireRequest readFrom(ByteBuf frame) {
        int requestId = frame.skipBytes(Integer.BYTES).readIntLE();
        int opCode = frame.skipBytes(Integer.BYTES).readIntLE();
        checkArgument(opCode == OP_MSG || opCode == OP_QUERY, "opCode=%s is not supported.", opCode);
        return new WireRequest(requestId, opCode, frame.readIntLE(), Bytes.wrap(ByteBufUtil.getBytes(frame)));
    }

    boolean expectsReply() {
        return opCode == OP_QUERY || (flags & MORE_TO_COME_FLAG) == 0;
    }

    Command decodeCommand() {
        int checksumBytes = opCode == OP_MSG && (flags & CHECKSUM_FLAG) != 0 ? Integer.BYTES : 0;
        var reader = new BinaryReader(payload.slice(0, payload.length() - checksumBytes));
        List<Bytes> statements = new ArrayList<>();
        Bytes body = null;
        if (opCode == OP_QUERY) {
            skipCString(reader);
            reader.readRaw(2 * Integer.BYTES);
            body = readDocument(reader);
        }
        while (opCode == OP_MSG && reader.hasRemaining()) {
            if (reader.readByte() == 0) {
                body = readDocument(reader);
            } else {
                var section = new BinaryReader(reader.readRaw(Integer.reverseBytes(reader.readInt()) - Integer.BYTES));
                for (skipCString(section); section.hasRemaining(); ) {
                    statements.add(readDocument(section));
                }
            }
        }
        if (body == null || !RawBson.scanDocument(body).nextElement()) {
            throw ServerCode.FAILED_TO_PARSE.createError("The message has no command document.");
        }
        Bytes options = body;
        for (String field : STATEMENT_FIELDS) {
            BsonScanner array = RawDocuments.findElement(body, field);
            if (array != null && array.getType() == BsonType.ARRAY) {
                options = RawDocuments.selectFields(options, name -> !name.equals(field));
                for (BsonScanner element = array.scanChildren(); element.nextElement(); ) {
                    checkArgument(element.getType() == BsonType.DOCUMENT, "%s must contain only documents.", field);
                    statements.add(element.getValue());
                }
            }
        }
        return new Command(body, RawDocuments.decodeDocument(options), statements);
    }

    ByteBuf encodeReply(ByteBufAllocator allocator, Reply reply) {
        int capacity = MAX_REPLY_HEADER_BYTES;
        for (Bytes segment : reply.segments()) {
            capacity += segment.length();
        }
        ByteBuf frame =
                allocator.ioBuffer(capacity).writeZero(2 * Integer.BYTES).writeIntLE(requestId);
        if (opCode == OP_MSG) {
            frame.writeIntLE(OP_MSG).writeIntLE(0).writeByte(0);
        } else {
            // No flags, no cursor, offset 0, one document.
            frame.writeIntLE(OP_REPLY).writeZero(16).writeIntLE(1);
        }
        for (Bytes segment : reply.segments()) {
            frame.writeBytes(segment.array(), segment.offset(), segment.length());
        }
        return frame.setIntLE(0, frame.writerIndex());
    }

    private static Bytes readDocument(BinaryReader reader) {
        int length = Integer.reverseBytes(reader.readInt());
        Bytes content = reader.readRaw(length - Integer.BYTES);
        Bytes document = Bytes.wrap(content.array(), content.offset() - Integer.BYTES, length);
        RawDocuments.checkStructure(document);
        return document;
    }

    private static void skipCString(BinaryReader reader) {
        int character;
        do {
            character = reader.readByte();
        } while (character != 0);
    }
}
