package io.sentinelsync.raft;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * Writes the files that a running member would have left after a power loss. A member that starts on them is one with an old disk, to
 * which the {@link RestartRule} applies.
 */
final class LogBackup {
    private LogBackup() {}

    /** The caller must exclude purges. */
    static LogIndexRange writeBackup(RatisMember member, Path hostDirectory, Path stateDirectory) throws IOException {
        GroupContext group = member.getGroup();
        LogDirectory source = group.getDirectory();
        var target = new LogDirectory(hostDirectory, group.getGroupId());
        Files.createDirectories(stateDirectory.resolve("..").normalize());
        // The state comes first, because the log must have the state's last entry.
        StateMachineAdapter.Snapshot snapshot = member.getAdapter().writeState(stateDirectory);
        long firstIndex = member.getFirstIndex();
        long appliedIndex = snapshot.lastEntry().index();
        target.writeConfiguration(snapshot.configuration());
        for (long index = firstIndex; index <= appliedIndex; ) {
            index = copySegments(source, target, index, appliedIndex);
        }
        target.writeTerm(source.readTerm(), group.getHost().self().id());
        target.writeManifest(source.getManifest());
        if (Files.exists(source.getTermGapsFile())) {
            DurableFiles.writeFile(target.getTermGapsFile(), Bytes.wrap(Files.readAllBytes(source.getTermGapsFile())));
        }
        if (!member.isRunning()) {
            throw new IOException("The member of %s restarted during the backup".formatted(group));
        }
        return new LogIndexRange(firstIndex, appliedIndex);
    }

    /**
     * Copies segments from {@code startIndex} on, and returns the index after them. That is at most {@code appliedIndex} if Ratis has
     * closed the last segment meanwhile, which renames it.
     */
    private static long copySegments(LogDirectory source, LogDirectory target, long startIndex, long appliedIndex)
            throws IOException {
        NavigableMap<Long, Path> segments = source.listSegments().subMap(startIndex, true, appliedIndex, true);
        long nextIndex = startIndex;
        for (Map.Entry<Long, Path> segment : segments.entrySet()) {
            Path file = segment.getValue();
            long endIndex = LogDirectory.parseEndIndex(file);
            if (segment.getKey() != nextIndex) {
                // A listing can omit a file that is renamed at the same time.
                break;
            }
            if (endIndex < appliedIndex) {
                // A committed entry follows it, so neither a truncation nor a restart writes to this file again.
                Files.createLink(target.getSegmentDirectory().resolve(file.getFileName()), file);
                nextIndex = endIndex + 1;
            } else {
                try {
                    return copyLastSegment(file, target, nextIndex, appliedIndex);
                } catch (NoSuchFileException e) {
                    break;
                }
            }
        }
        if (nextIndex == startIndex && !source.listSegments().containsKey(startIndex)) {
            throw new IOException("No segment in %s starts at index=%d".formatted(source, startIndex));
        }
        return nextIndex;
    }

    /** Omits the records after {@code appliedIndex}, which Ratis can be writing. */
    private static long copyLastSegment(Path file, LogDirectory target, long startIndex, long appliedIndex)
            throws IOException {
        byte[] content = Files.readAllBytes(file);
        var parser = new SegmentParser(content);
        for (long index = startIndex; index <= appliedIndex; index++) {
            LogEntryProto record = parser.readRecord();
            if (record == null || record.getIndex() != index) {
                if (Files.notExists(file)) {
                    return startIndex;
                }
                throw new IOException("file=%s lacks the applied index=%d".formatted(file, index));
            }
        }
        DurableFiles.writeFile(
                target.getOpenSegmentFile(startIndex), Bytes.wrap(Arrays.copyOf(content, parser.getValidByteCount())));
        return appliedIndex + 1;
    }
}
