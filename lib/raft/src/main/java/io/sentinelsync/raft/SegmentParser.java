package io.sentinelsync.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/**
 * Parses the content of a segment file: a header, the records, and preallocated zeros. A record is its length, its protocol
 * buffer, and a CRC32C of both. No I/O: Ratis's own reader reports read errors, torn writes and damage alike.
 */
final class SegmentParser {
    /** What follows the last valid record. */
    enum Tail {
        EMPTY,
        /** The start of a record whose write was interrupted. */
        INCOMPLETE_RECORD,
        /** A sector of zeros before further data, as after a power loss during a write of several sectors. */
        UNWRITTEN_SECTOR,
        /** An invalid record that was written completely. */
        DAMAGED
    }

    private static final int SECTOR_BYTES = 512;
    private static final byte[] ZERO_SECTOR = new byte[SECTOR_BYTES];

    /** The tag of the term, which is the first field of every record. */
    private static final int TERM_TAG = LogEntryProto.TERM_FIELD_NUMBER << 3;

    private final byte[] content;
    private int validByteCount;

    SegmentParser(byte[] content) {
        this.content = content;
        int headerLength = SegmentedRaftLogFormat.getHeaderLength();
        if (SegmentedRaftLogFormat.getHeaderBytebuffer()
                .equals(ByteBuffer.wrap(content, 0, Math.min(headerLength, content.length)))) {
            validByteCount = headerLength;
        }
    }

    /** Returns the record at {@code offset}, which shares {@code content}, or null if it is invalid. */
    static @Nullable LogEntryProto parseRecord(byte[] content, int offset) {
        int checksumOffset = findRecordEnd(content, offset) - Integer.BYTES;
        if (checksumOffset <= offset) {
            return null;
        }
        CodedInputStream input = UnsafeByteOperations.unsafeWrap(content, offset, checksumOffset - offset)
                .newCodedInput();
        input.enableAliasing(true);
        try {
            input.readRawVarint32();
            if (content[offset + input.getTotalBytesRead()] != TERM_TAG) {
                return null;
            }
            var checksum = new CRC32C();
            checksum.update(content, offset, checksumOffset - offset);
            return (int) checksum.getValue() == ByteBuffer.wrap(content).getInt(checksumOffset)
                    ? LogEntryProto.parseFrom(input)
                    : null;
        } catch (IOException malformed) {
            return null;
        }
    }

    /** Returns null after the last valid record. */
    @Nullable
    LogEntryProto readRecord() {
        LogEntryProto record = validByteCount == 0 ? null : parseRecord(content, validByteCount);
        if (record != null) {
            validByteCount = findRecordEnd(content, validByteCount);
        }
        return record;
    }

    int getValidByteCount() {
        return validByteCount;
    }

    /** Call it after {@link #readRecord} has returned null. */
    Tail classifyTail() {
        int dataEnd = content.length;
        while (dataEnd > validByteCount && content[dataEnd - 1] == 0) {
            dataEnd--;
        }
        if (dataEnd == validByteCount) {
            return Tail.EMPTY;
        }
        int invalidEnd = validByteCount + 1;
        while (invalidEnd < dataEnd && parseRecord(content, invalidEnd) == null) {
            invalidEnd++;
        }
        if (invalidEnd == dataEnd && findRecordEnd(content, validByteCount) != dataEnd) {
            return Tail.INCOMPLETE_RECORD;
        }
        return hasUnwrittenSector(invalidEnd) ? Tail.UNWRITTEN_SECTOR : Tail.DAMAGED;
    }

    /** The first sector can start with valid records, which an earlier write has stored. */
    private boolean hasUnwrittenSector(int endOffset) {
        for (int sectorEnd = (validByteCount / SECTOR_BYTES + 1) * SECTOR_BYTES;
                sectorEnd <= endOffset;
                sectorEnd += SECTOR_BYTES) {
            int start = Math.max(validByteCount, sectorEnd - SECTOR_BYTES);
            if (Arrays.equals(content, start, sectorEnd, ZERO_SECTOR, 0, sectorEnd - start)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the end that the record at {@code offset} declares, or -1 if its length is invalid. */
    private static int findRecordEnd(byte[] content, int offset) {
        var input = CodedInputStream.newInstance(content, offset, content.length - offset);
        try {
            int length = input.readRawVarint32();
            long end = (long) offset + input.getTotalBytesRead() + length + Integer.BYTES;
            return length > 0 && end <= content.length ? (int) end : -1;
        } catch (IOException malformed) {
            return -1;
        }
    }
}
