package io.sentinelsync.raft;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies a member's files before Ratis opens them, and repairs a torn tail or a state that does not match the log. */
final class LogInspector {
    /**
     * The verified content of a directory.
     *
     * @param appliedEntry the entry after which replay starts
     * @param hasData the log holds an entry that only an established leader can have written
     */
    record Summary(
            long term, long firstIndex, EntryId lastEntry, EntryId appliedEntry, List<Member> voters, boolean hasData) {
        boolean isEmpty() {
            return lastEntry.equals(EntryId.NONE);
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(LogInspector.class);

    private final LogDirectory directory;
    private final long stateIndex;
    private final long syncedIndex;
    private final Predicate<List<Member>> isReplaceable;
    private long firstIndex;
    private EntryId lastEntry = EntryId.NONE;
    private @Nullable EntryId appliedEntry;
    private boolean hasData;

    /** The configuration entries of the log and of the configuration file, by index. */
    private final NavigableMap<Long, LogEntryProto> configurations = new TreeMap<>();

    private boolean isConfigurationFileDamaged;

    private LogInspector(
            LogDirectory directory, long stateIndex, long syncedIndex, Predicate<List<Member>> isReplaceable) {
        this.directory = directory;
        this.stateIndex = stateIndex;
        this.syncedIndex = syncedIndex;
        this.isReplaceable = isReplaceable;
    }

    /**
     * Returns the directory's content. Damage beyond a torn tail empties the directory if {@code isReplaceable} accepts the
     * latest voters that could be read, and is otherwise thrown. An I/O error is always thrown, because it proves no damage.
     *
     * @param syncedIndex an index that the log has synced and, unless it is replaceable, must reach; 0 if none is known
     */
    static Summary inspectLog(
            LogDirectory directory,
            LogStateMachine stateMachine,
            long stateIndex,
            long syncedIndex,
            Predicate<List<Member>> isReplaceable)
            throws IOException {
        directory.checkUnlocked();
        var inspector = new LogInspector(directory, stateIndex, syncedIndex, isReplaceable);
        try {
            return inspector.readSummary(stateMachine);
        } catch (DamagedFileException e) {
            if (!isReplaceable.test(inspector.listVoters())) {
                throw e;
            }
            LOG.warn(
                    "Discarding the damaged log in {}; it will be copied from the other members, or rebuilt",
                    directory,
                    e);
            directory.discardLog();
            stateMachine.reset();
            return new LogInspector(directory, 0, 0, isReplaceable).readSummary(stateMachine);
        }
    }

    private Summary readSummary(LogStateMachine stateMachine) throws IOException {
        long term = directory.readTerm();
        try {
            directory.readConfiguration().ifPresent(entry -> configurations.put(entry.getIndex(), entry));
        } catch (DamagedFileException e) {
            isConfigurationFileDamaged = true;
        }
        LogDirectory.Manifest manifest = directory.loadManifest();
        NavigableMap<Long, Path> segments = directory.listSegments();
        lastEntry = manifest.snapshotEntry();
        hasData = !lastEntry.equals(EntryId.NONE);
        firstIndex = segments.isEmpty() ? lastEntry.index() + 1 : segments.firstKey();
        if (stateIndex == manifest.snapshotStateIndex() && firstIndex == lastEntry.index() + 1) {
            appliedEntry = lastEntry;
        }
        for (Map.Entry<Long, Path> segment : segments.entrySet()) {
            long startIndex = segment.getKey();
            if (startIndex != firstIndex && startIndex != lastEntry.index() + 1) {
                throw new DamagedFileException(segment.getValue(), "it does not continue index=" + lastEntry.index());
            }
            readSegment(segment.getValue(), startIndex, startIndex == segments.lastKey());
        }
        if (appliedEntry == null) {
            if (firstIndex > 0) {
                throw new DamagedFileException(
                        directory.getStorageDirectory(),
                        "the state at index=%d is outside the log's range %d to %d"
                                .formatted(stateIndex, firstIndex, lastEntry.index()));
            }
            stateMachine.reset();
            appliedEntry = EntryId.NONE;
        }
        // With no voters, the restart rule would find no member missing.
        if (configurations.isEmpty() && !lastEntry.equals(EntryId.NONE)) {
            throw new DamagedFileException(
                    directory.getStorageDirectory(), "neither raft-meta.conf nor the log has a valid configuration");
        }
        if (isConfigurationFileDamaged) {
            repairConfigurationFile(appliedEntry.index());
        }
        return new Summary(
                Math.max(term, lastEntry.term()), firstIndex, lastEntry, appliedEntry, listVoters(), hasData);
    }

    /** After a failed write of the file, its entry is still in the log, and Ratis writes it again when it applies that entry. */
    private void repairConfigurationFile(long appliedIndex) throws IOException {
        LOG.warn("Restoring the damaged raft-meta.conf in {} from the log", directory);
        Map.Entry<Long, LogEntryProto> applied = configurations.floorEntry(appliedIndex);
        if (applied == null) {
            directory.deleteConfiguration();
        } else {
            directory.writeConfiguration(applied.getValue());
        }
    }

    private void readSegment(Path file, long startIndex, boolean isLast) throws IOException {
        var parser = new SegmentParser(Files.readAllBytes(file));
        long nextIndex = startIndex;
        for (LogEntryProto entry = parser.readRecord(); entry != null; entry = parser.readRecord()) {
            if (entry.getIndex() != nextIndex) {
                throw new DamagedFileException(
                        file, "expected index=%d, found index=%d".formatted(nextIndex, entry.getIndex()));
            }
            recordEntry(entry);
            nextIndex++;
        }
        boolean isDamaged = switch (parser.classifyTail()) {
            case EMPTY -> false;
            case INCOMPLETE_RECORD -> !isLast;
            // An entry is synced before it is applied, so no power loss explains zeros in an applied one.
            case UNWRITTEN_SECTOR -> !isLast || (nextIndex <= stateIndex && !isReplaceable.test(listVoters()));
            case DAMAGED -> true;
        };
        if (isDamaged) {
            throw new DamagedFileException(
                    file,
                    "the record with index=%d at offset=%d is invalid"
                            .formatted(nextIndex, parser.getValidByteCount()));
        }
        if (!isLast) {
            return;
        }
        if (syncedIndex > 0 && nextIndex <= syncedIndex && !isReplaceable.test(listVoters())) {
            throw new DamagedFileException(
                    file,
                    "it ends at index=%d, but this node has applied index=%d".formatted(nextIndex - 1, syncedIndex));
        }
        if (nextIndex == startIndex) {
            Files.deleteIfExists(file);
            return;
        }
        // A cut entry may have been acknowledged; the restart rule covers that, as it covers any old disk. The force
        // makes entries durable that a killed process wrote but did not sync.
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.truncate(parser.getValidByteCount()).force(true);
        }
        Files.move(file, directory.getOpenSegmentFile(startIndex), StandardCopyOption.ATOMIC_MOVE);
    }

    private void recordEntry(LogEntryProto entry) throws IOException {
        lastEntry = new EntryId(entry.getTerm(), entry.getIndex());
        if (entry.hasConfigurationEntry()) {
            // The copy does not keep the segment's content on the heap.
            LogEntryProto stored = configurations.put(entry.getIndex(), LogEntryProto.parseFrom(entry.toByteArray()));
            isConfigurationFileDamaged |= stored != null && !stored.equals(entry);
            return;
        }
        hasData = true;
        if (entry.getIndex() == stateIndex) {
            appliedEntry = lastEntry;
        }
    }

    private List<Member> listVoters() {
        return configurations.isEmpty()
                ? List.of()
                : RatisPeers.listVoters(configurations.lastEntry().getValue());
    }
}
