package io.sentinelsync.raft;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads single records from the files of closed segments. Thread-safe.
 *
 * <p>Ratis loads a whole segment to read one record, and caches two. Storage nodes that read at three or more positions
 * would evict each other's segments and load one for each record, so a small lag would sustain itself.
 */
final class ClosedSegmentReader {
    private static final int MAX_CACHED_OFFSET_COUNT = 250_000;
    private static final Pattern CLOSED_SEGMENT_NAME = Pattern.compile("log_(\\d+)-(\\d+)");
    private static final int MAX_VARINT_BYTES = 5;
    private static final long LISTING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private record Segment(Path file, long firstIndex, long lastIndex) {}

    private final LogDirectory directory;

    /** The file offset of each record of a segment, followed by the end of the last. */
    private final Cache<Segment, int[]> offsets = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_CACHED_OFFSET_COUNT)
            .<Segment, int[]>weigher((segment, recordOffsets) -> recordOffsets.length + 256)
            .build();

    @GuardedBy("this")
    private final NavigableMap<Long, Segment> segmentsByLastIndex = new TreeMap<>();

    @GuardedBy("this")
    private long listedAtNanos = System.nanoTime() - LISTING_INTERVAL_NANOS;

    ClosedSegmentReader(LogDirectory directory) {
        this.directory = directory;
    }

    /**
     * Returns null if the record is not in a closed segment that ends at or below {@code commitIndex}, or is unreadable.
     * The caller then reads through Ratis, which reports a purged or damaged segment.
     */
    @Nullable
    LogEntryProto readRecord(long index, long commitIndex) {
        try {
            Segment segment = findSegment(index, commitIndex);
            if (segment == null || index < segment.firstIndex()) {
                return null;
            }
            try (FileChannel channel = FileChannel.open(segment.file())) {
                int[] recordOffsets = offsets.get(segment, () -> readOffsets(segment, channel));
                int position = (int) (index - segment.firstIndex());
                byte[] stored = readBytes(
                        channel, recordOffsets[position], recordOffsets[position + 1] - recordOffsets[position]);
                LogEntryProto record = SegmentParser.parseRecord(stored, 0);
                return record != null && record.getIndex() == index ? record : null;
            }
        } catch (IOException | ExecutionException e) {
            return null;
        }
    }

    /** Lists only committed segments, because a new leader can truncate and rewrite any other. */
    private synchronized @Nullable Segment findSegment(long index, long commitIndex) throws IOException {
        if (segmentsByLastIndex.ceilingKey(index) == null
                && System.nanoTime() - listedAtNanos >= LISTING_INTERVAL_NANOS) {
            listedAtNanos = System.nanoTime();
            segmentsByLastIndex.clear();
            for (Path file : directory.listSegments().values()) {
                Matcher name = CLOSED_SEGMENT_NAME.matcher(file.getFileName().toString());
                if (name.matches() && Long.parseLong(name.group(2)) <= commitIndex) {
                    var segment = new Segment(file, Long.parseLong(name.group(1)), Long.parseLong(name.group(2)));
                    segmentsByLastIndex.put(segment.lastIndex(), segment);
                }
            }
        }
        Map.Entry<Long, Segment> found = segmentsByLastIndex.ceilingEntry(index);
        return found == null ? null : found.getValue();
    }

    private static int[] readOffsets(Segment segment, FileChannel channel) throws IOException {
        var recordOffsets = new int[(int) (segment.lastIndex() - segment.firstIndex()) + 2];
        recordOffsets[0] = SegmentedRaftLogFormat.getHeaderLength();
        for (int position = 1; position < recordOffsets.length; position++) {
            int start = recordOffsets[position - 1];
            var input = CodedInputStream.newInstance(readBytes(channel, start, MAX_VARINT_BYTES));
            int length = input.readRawVarint32();
            if (length < 0 || length > RatisSettings.MAX_RECORD_SIZE.getSizeInt()) {
                throw new IOException("length=%d at offset=%d of %s is invalid".formatted(length, start, segment));
            }
            recordOffsets[position] = start + input.getTotalBytesRead() + length + Integer.BYTES;
        }
        return recordOffsets;
    }

    private static byte[] readBytes(FileChannel channel, int offset, int length) throws IOException {
        var buffer = ByteBuffer.allocate(length);
        while (buffer.hasRemaining()) {
            if (channel.read(buffer, (long) offset + buffer.position()) < 0) {
                throw new EOFException("The segment ends before offset=" + (offset + length));
            }
        }
        return buffer.array();
    }
}
