package io.sentinelsync.ingest.spool;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.DocumentKey;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.bson.BsonInt32;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A segment cannot end between two bumps, so an outage of the service leaves one of any size. */
class SegmentSearchTest {
    private static final long SEGMENT_ID = 1;
    private static final int BLOCK_COUNT = 256;
    private static final int DOCUMENT_BYTES = 128 << 10;
    private static final SegmentHeader HEADER = new SegmentHeader(
            SEGMENT_ID, 2, CollectionFilter.of(List.of("orders"), List.of()), new SentinelId(1, 1, 1), true);

    private final List<ChangeEvent> events = new ArrayList<>();
    private final Random random = new Random(1);
    private SpoolDisk disk;
    private SegmentFile file;
    private int readCount;

    @BeforeEach
    void writeSegment(@TempDir Path directory) {
        var files = new SpoolDirectory(directory);
        disk = Reflection.newProxy(SpoolDisk.class, (proxy, method, arguments) -> {
            readCount += method.getName().equals("readBytes") ? 1 : 0;
            try {
                return method.invoke(files, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
        file = new SegmentFile(disk, new LargeBlockDecoder(), SEGMENT_ID);
        appendBlocks(DOCUMENT_BYTES);
    }

    @Test
    void boundsReadsOfEachSearchWhileStreamsAreAtDifferentOffsets() {
        assertFindsEvent(BLOCK_COUNT - 1);

        for (int index = 0; index < BLOCK_COUNT / 2; index++) {
            for (int eventIndex : List.of(BLOCK_COUNT / 2 + index, index)) {
                readCount = 0;
                assertFindsEvent(eventIndex);
                assertThat(readCount).isLessThanOrEqualTo(20);
            }
        }
    }

    @Test
    void findsBlocksThatReplaceDamagedOnes() {
        assertFindsEvent(BLOCK_COUNT - 1);
        disk.writeEnd(SEGMENT_ID, file.getSize() / 2, Bytes.fromUtf8("torn"));
        for (int index = 0; index < BLOCK_COUNT; index++) {
            long eventIndex = index;
            if (file.findEvents(block -> block.endEventIndex() > eventIndex).isEmpty()) {
                break;
            }
        }
        assertThat(file.getLastBlock().endEventIndex()).isBetween(1L, BLOCK_COUNT / 2L);
        events.subList((int) file.getLastBlock().endEventIndex(), BLOCK_COUNT).clear();

        appendBlocks(DOCUMENT_BYTES + 1000);

        assertFindsEvent(BLOCK_COUNT - 1);
        assertFindsEvent(BLOCK_COUNT * 3 / 4);
    }

    private void appendBlocks(int documentBytes) {
        while (events.size() < BLOCK_COUNT) {
            byte[] document = new byte[documentBytes];
            random.nextBytes(document);
            var event = new DocumentChange(
                    "orders", DocumentKey.fromBsonValue(new BsonInt32(events.size())), Bytes.wrap(document));
            file.appendEvents(HEADER, events.size(), List.of(event));
            events.add(event);
        }
    }

    private void assertFindsEvent(int eventIndex) {
        assertThat(file.findEvents(block -> block.endEventIndex() > eventIndex)
                        .orElseThrow()
                        .events())
                .containsExactly(events.get(eventIndex));
    }
}
