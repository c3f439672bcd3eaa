package io.sentinelsync.raft;

import io.sentinelsync.core.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/**
 * Stores an entry as consecutive Ratis records; its index is that of the last. The low byte of a record's call ID is the
 * entry's fragment count in the last record, and 0 in earlier fragments and in no-op entries, which are never applied.
 */
final class Fragments {
    /** Keeps requests below 1 MiB, above which Netty allocates and zeroes a direct buffer for each. */
    static final int MAX_FRAGMENT_BYTES = 500_000;

    private Fragments() {}

    /** Copies the fragments of a large entry, because a view in Ratis's cache would keep the whole entry on the heap. */
    static List<ByteString> splitEntry(Bytes entry) {
        List<ByteString> fragments = new ArrayList<>(1);
        int offset = 0;
        do {
            int length = Math.min(MAX_FRAGMENT_BYTES, entry.length() - offset);
            fragments.add(
                    length == entry.length()
                            ? UnsafeByteOperations.unsafeWrap(entry.array(), entry.offset(), length)
                            : ByteString.copyFrom(entry.array(), entry.offset() + offset, length));
            offset += length;
        } while (offset < entry.length());
        return fragments;
    }

    static long encodeCallId(long sequence, int fragmentCount) {
        return sequence << Byte.SIZE | fragmentCount;
    }

    static boolean isIncomplete(LogEntryProto record) {
        return getFragmentCount(record) == 0
                && !record.getStateMachineLogEntry().getLogData().isEmpty();
    }

    /** Returns the entry that ends with {@code last}, or null if none does. An entry of one fragment is not copied. */
    static @Nullable Bytes joinEntry(LogEntryProto last, LongFunction<LogEntryProto> recordReader) {
        int fragmentCount = getFragmentCount(last);
        if (fragmentCount == 0) {
            return null;
        }
        ByteString entry = last.getStateMachineLogEntry().getLogData();
        for (int distance = 1; distance < fragmentCount; distance++) {
            entry = recordReader
                    .apply(last.getIndex() - distance)
                    .getStateMachineLogEntry()
                    .getLogData()
                    .concat(entry);
        }
        return ByteStrings.toBytes(entry);
    }

    static int getFragmentCount(LogEntryProto record) {
        return (int) record.getStateMachineLogEntry().getCallId() & 0xFF;
    }
}
