package io.sentinelsync.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A member deletes entries only for proven damage, and never those of an irreplaceable log. */
@Execution(ExecutionMode.CONCURRENT)
class DamagedFilesTest {
    private static final int ENTRY_BYTES = 3000;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"in_use.lock", "raft-meta", "raft-meta.conf", "manifest"})
    void keepsLogAfterIoError(String fileName) throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            group.stopNodes(0, 1, 2);
            Path segment = group.listSegments(0).lastEntry().getValue();
            Path file = findFile(group, fileName);
            // Opening a directory as a file fails also for root.
            Files.delete(file);
            Files.createDirectory(file);

            assertThatThrownBy(() -> group.startNodes(0)).hasMessageContaining("The node stops");

            assertThat(segment).isNotEmptyFile();
        }
    }

    /** Ratis renames its temporary file over these files also after the write has failed. */
    @ParameterizedTest
    @ValueSource(strings = {"raft-meta", "raft-meta.conf"})
    void soleVoterRestartsWithEmptyFile(String fileName) throws IOException {
        try (var group = createStoppedSoleVoter()) {
            Files.write(findFile(group, fileName), new byte[0]);

            group.startNodes(0);

            group.awaitConvergence();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void soleVoterKeepsLogWithFlippedBit(int entrySeed) throws IOException {
        try (var group = createStoppedSoleVoter()) {
            Path segment = group.listSegments(0).lastEntry().getValue();
            byte[] content = Files.readAllBytes(segment);
            content[findEntryOffset(content, entrySeed)] ^= 1;
            Files.write(segment, content);

            assertThatThrownBy(() -> group.startNodes(0)).hasMessageContaining("is damaged");

            assertThat(segment).hasBinaryContent(content);
        }
    }

    @Test
    void soleVoterKeepsLogWithZeroedSectorInAppliedEntry() throws IOException {
        try (var group = createStoppedSoleVoter()) {
            Path segment = group.listSegments(0).lastEntry().getValue();
            byte[] content = Files.readAllBytes(segment);
            int offset = findEntryOffset(content, 2);
            Arrays.fill(content, offset, offset + ENTRY_BYTES, (byte) 0);
            Files.write(segment, content);

            assertThatThrownBy(() -> group.startNodes(0)).hasMessageContaining("is damaged");

            assertThat(segment).hasBinaryContent(content);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soleVoterKeepsLogThatEndsBeforeItsState(boolean keepsFileLength) throws IOException {
        try (var group = createStoppedSoleVoter()) {
            Path segment = group.listSegments(0).lastEntry().getValue();
            byte[] original = Files.readAllBytes(segment);
            byte[] prefix = Arrays.copyOf(original, findEntryOffset(original, 3));
            byte[] content = keepsFileLength ? Arrays.copyOf(prefix, original.length) : prefix;
            Files.write(segment, content);

            assertThatThrownBy(() -> group.startNodes(0)).hasMessageContaining("is damaged");

            assertThat(segment).hasBinaryContent(content);
        }
    }

    @Test
    void soleVoterReportsDamagedRebuildableLogAsLost() throws IOException {
        try (var group = createStoppedSoleVoter()) {
            Path segment = group.listSegments(0).lastEntry().getValue();
            byte[] content = Files.readAllBytes(segment);
            content[findEntryOffset(content, 2)] ^= 1;
            Files.write(segment, content);
            group.isEstablishedStream = true;

            group.startNodes(0);

            await().atMost(TestGroup.TIMEOUT).until(group.getNode(0).log()::isLost);
        }
    }

    @Test
    void refusesPurgedLogWithoutConfigurationFile() throws IOException {
        try (var group = new TestGroup(directory, 1)) {
            group.commitEntries(12, 1_000_000);
            await().atMost(TestGroup.TIMEOUT).until(() -> group.listSegments(0).firstKey() > 0);
            group.stopNodes(0);
            Files.delete(findFile(group, "raft-meta.conf"));

            assertThatThrownBy(() -> group.startNodes(0)).hasMessageContaining("has a valid configuration");
        }
    }

    static Stream<Arguments> listCorruptions() {
        UnaryOperator<byte[]> truncate = content -> Arrays.copyOf(content, content.length / 2);
        UnaryOperator<byte[]> fillWithZeros = content -> new byte[content.length];
        return Stream.of(
                Arguments.of("term-gaps", truncate),
                Arguments.of("manifest", fillWithZeros),
                Arguments.of("manifest", flipBitAfter("lineage", 14)),
                Arguments.of("raft-meta.conf", flipBitAfter("127.0.0.1:", 9)),
                Arguments.of("raft-meta.conf", flipBitAfter("n2", 1)));
    }

    @ParameterizedTest(name = "{index}: {0}")
    @MethodSource("listCorruptions")
    void memberRejoinsWithCorruptedFile(String fileName, UnaryOperator<byte[]> corruption) throws IOException {
        try (var group = new TestGroup(directory, 3)) {
            group.awaitConvergence();
            // A full outage creates term-gaps.
            group.stopNodes(0, 1, 2);
            group.startNodes(0, 1, 2);
            group.awaitConvergence();
            group.stopNodes(0);
            Path file = findFile(group, fileName);
            Files.write(file, corruption.apply(Files.readAllBytes(file)));

            group.startNodes(0);

            group.awaitConvergence();
            if (fileName.equals("term-gaps")) {
                assertThat(group.callLeader(ReplicatedLog::proveLogComplete)).isFalse();
            }
        }
    }

    /** The log and the flushed state hold the entries with the seeds 1 to 3. */
    private TestGroup createStoppedSoleVoter() throws IOException {
        var group = new TestGroup(directory, 1);
        group.commitEntries(3, ENTRY_BYTES);
        ListStateMachine state = group.getNode(0).state();
        group.stopNodes(0);
        state.flush();
        return group;
    }

    private static int findEntryOffset(byte[] content, int entrySeed) {
        return Bytes.indexOf(
                content, TestGroup.createEntry(entrySeed, ENTRY_BYTES).toArray());
    }

    private static UnaryOperator<byte[]> flipBitAfter(String marker, int offset) {
        return content -> {
            content[Bytes.indexOf(content, marker.getBytes(UTF_8)) + offset] ^= 1;
            return content;
        };
    }

    private static Path findFile(TestGroup group, String fileName) throws IOException {
        try (Stream<Path> files = Files.walk(group.getDirectory(0))) {
            return files.filter(file -> file.endsWith(fileName)).findAny().orElseThrow();
        }
    }
}
