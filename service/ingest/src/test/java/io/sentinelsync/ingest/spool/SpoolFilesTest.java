package io.sentinelsync.ingest.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.sentinel.SentinelDocument;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.source.ChangeEvent;
import io.sentinelsync.source.ChangeEvent.DocumentChange;
import io.sentinelsync.source.ChangeEvent.SentinelChange;
import io.sentinelsync.source.CollectionFilter;
import io.sentinelsync.source.DocumentKey;
import io.sentinelsync.source.ResumeToken;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.bson.BsonInt32;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A spool in real files. Whatever happens to a file, the spool returns a prefix of the recorded events. */
class SpoolFilesTest {
    private static final int BLOCK_COUNT = 4;

    private final List<ChangeEvent> recorded = new ArrayList<>();

    @TempDir
    Path directory;

    private Path file;
    private byte[] content;

    @BeforeEach
    void recordSegment() throws IOException {
        Spool spool = loadSpool(directory.resolve("original"));
        var recorder = new SegmentRecorder(
                spool,
                CollectionFilter.of(List.of("orders"), List.of("log_")),
                new ResumePoint(new ResumeToken(Bytes.fromUtf8("token0")), new SentinelId(1, 1, -1)),
                1 << 20,
                new SplittableRandom(1));
        for (int counter = 1; counter <= BLOCK_COUNT; counter++) {
            DocumentKey key = DocumentKey.fromBsonValue(new BsonInt32(counter));
            List<ChangeEvent> events = List.of(
                    createSentinel("token" + counter, counter),
                    new DocumentChange("orders", key, Bytes.fromUtf8("document" + counter), counter % 2 == 0),
                    new DocumentChange("log_1", key, null),
                    new ChangeEvent.Discontinuity("renamed", List.of("log_1", "log_2")));
            recorded.addAll(events);
            recorder.recordEvents(events, 0);
            spool.flushSegments();
        }
        file = Iterables.getOnlyElement(MoreFiles.listFiles(directory.resolve("original")));
        content = Files.readAllBytes(file);
    }

    @Test
    void returnsAllEventsAndResumePointAfterRestart() {
        Spool spool = loadSpool(file.getParent());

        assertThat(readAllEvents(spool)).isEqualTo(recorded);
        assertThat(spool.findResumePoint(0))
                .isEqualTo(new ResumePoint(new ResumeToken(Bytes.fromUtf8("token3")), new SentinelId(1, 4, -4)));
    }

    @Test
    void keepsWholeBlocksOfFileThatIsTornAtAnyByte() throws IOException {
        Set<Integer> eventCounts = new TreeSet<>();
        for (int length = 0; length < content.length; length++) {
            Files.write(file, Arrays.copyOf(content, length));
            eventCounts.add(assertReturnsPrefix());
        }

        assertThat(eventCounts).containsExactly(0, 4, 8, 12);
    }

    @Test
    void detectsDamageOfAnyByte() throws IOException {
        for (int index = 0; index < content.length; index++) {
            byte[] damaged = content.clone();
            damaged[index] ^= 1;
            Files.write(file, damaged);

            assertThat(assertReturnsPrefix()).isLessThan(recorded.size());
        }
    }

    @Test
    void refusesDamagedCopyAndAcceptsIntactOne() {
        Segment original =
                loadSpool(file.getParent()).listSegments(unused -> true).get(0);
        long segmentId = original.getHeader().id();
        Spool copy = loadSpool(directory.resolve("copy"));
        Bytes start = original.getFile().readBlocks(0, 200);
        Bytes remainder = original.getFile().readBlocks(start.length(), Integer.MAX_VALUE);
        byte[] damaged = remainder.toArray().clone();
        damaged[damaged.length - 1] ^= 1;
        assertThat(copy.appendCopy(segmentId, 0, start)).isTrue();

        assertThatThrownBy(() -> copy.appendCopy(segmentId, start.length(), Bytes.wrap(damaged)))
                .hasMessageContaining("checksum");
        assertThat(copy.appendCopy(segmentId, start.length(), remainder)).isTrue();

        assertThat(readAllEvents(copy)).isEqualTo(recorded);
    }

    @Test
    void reportsLoadedSegmentAsNotInMemory() {
        assertThat(loadSpool(file.getParent())
                        .listSegments(unused -> true)
                        .get(0)
                        .isInMemory(0))
                .isFalse();
    }

    @Test
    void keepsSegmentWhileFileCannotBeOpenedAndDropsItWhenFileIsMissing() throws IOException {
        Spool spool = loadSpool(file.getParent());
        Files.delete(file);
        Files.createDirectory(file);
        assertThatThrownBy(() -> readAllEvents(spool)).hasMessageContaining(file.toString());

        Files.delete(file);
        Files.write(file, content);
        assertThat(readAllEvents(spool)).isEqualTo(recorded);

        Files.delete(file);
        assertThat(readAllEvents(spool)).isEmpty();
        assertThat(spool.getHeldCounters().isEmpty()).isTrue();
    }

    @Test
    void refusesUnknownFormatVersionByName() throws IOException {
        Files.write(file, Block.encodeBlock(Bytes.wrap(new byte[] {9}), 0, 0).toArray());

        assertThatThrownBy(() -> loadSpool(file.getParent()))
                .hasMessageContaining("spool segment")
                .hasMessageContaining("version 9");
    }

    /** The second file is a rollover if it starts with the same record, and otherwise may start at a foreign write. */
    @ParameterizedTest
    @CsvSource({"token2, true", "tokenOfForeignWrite, false"})
    void entersFileOfEarlierReleaseOnlyAtRecordThatAnotherFileContinues(String token, boolean expected) {
        var disk = new SpoolDirectory(directory.resolve("earlier"));
        writeFileOfEarlierRelease(disk, 1, createSentinel("token1", 1), createSentinel("token2", 2), recorded.get(1));
        writeFileOfEarlierRelease(
                disk, 2, createSentinel(token, 2), createSentinel("token3", 3), createSentinel("token4", 4));
        var spool = new Spool(disk);

        assertThat(spool.canEnterAt(spool.getSegment(2), 2)).isEqualTo(expected);
        assertThat(spool.canEnterAt(spool.getSegment(2), 3)).isTrue();
    }

    /** Writes the layout of commit 36bac1b, whose header ends after the first sentinel's identity. */
    private static void writeFileOfEarlierRelease(SpoolDisk disk, long firstCounter, ChangeEvent... events) {
        var header = new BinaryWriter()
                .writeByte(1)
                .writeLong(firstCounter)
                .writeLong(7)
                .writeStrings(List.of("orders"))
                .writeStrings(List.of());
        new SentinelId(1, firstCounter, -firstCounter).writeTo(header);
        long lastCounter = firstCounter
                - 1
                + Arrays.stream(events).filter(SentinelChange.class::isInstance).count();
        disk.writeEnd(
                firstCounter,
                0,
                new BinaryWriter()
                        .writeRaw(Block.encodeBlock(header.toBytes(), 0, 0))
                        .writeRaw(Block.encodeBlock(Block.compressEvents(List.of(events)), events.length, lastCounter))
                        .toBytes());
    }

    private static SentinelChange createSentinel(String token, long counter) {
        return new SentinelChange(
                new ResumeToken(Bytes.fromUtf8(token)),
                new SentinelDocument(1, counter, -counter, List.of(), List.of()).toBytes());
    }

    private int assertReturnsPrefix() {
        List<ChangeEvent> events = readAllEvents(loadSpool(file.getParent()));
        assertThat(events).isEqualTo(recorded.subList(0, events.size()));
        return events.size();
    }

    private static Spool loadSpool(Path spoolDirectory) {
        return new Spool(new SpoolDirectory(spoolDirectory));
    }

    private static List<ChangeEvent> readAllEvents(Spool spool) {
        List<ChangeEvent> events = new ArrayList<>();
        for (Segment segment : spool.listSegments(unused -> true)) {
            while (events.addAll(segment.readEvents(events.size()))) {}
        }
        return events;
    }
}
