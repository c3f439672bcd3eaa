package io.sentinelsync.raft;

import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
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
    private long firstIndex;
    private EntryId lastEntry = EntryId.NONE;
    private @Nullable EntryId appliedEntry;
    private List<Member> voters = List.of();
    private boolean hasData;
    private long validSegmentBytes;

    private LogInspector(LogDirectory directory, long stateIndex) {
        this.directory = directory;
        this.stateIndex = stateIndex;
    }

    /**
     * Returns the directory's content. Damage beyond a torn tail empties the directory if {@code replaceable}, because
     * other members hold the log, and is otherwise thrown.
     */
    static Summary inspectLog(
            LogDirectory directory, LogStateMachine stateMachine, long stateIndex, boolean replaceable)
            throws IOException {
        for (Path segment : directory.listSegments().values()) {
            // Ratis's reader reports a file that it cannot open, for example for lack of permission, as a torn one.
            FileChannel.open(segment, StandardOpenOption.READ, StandardOpenOption.WRITE)
                    .close();
        }
        var inspector = new LogInspector(directory, stateIndex);
        try {
            return inspector.readSummary(stateMachine);
        } catch (IOException | IllegalStateException | ServiceException e) {
            if (ServiceException.hasCode(e, CoreError.UNKNOWN_FORMAT_VERSION)
                    || !(replaceable || inspector.voters.size() > 1)) {
                throw e;
            }
            LOG.warn("Discarding the damaged log in {}; it will be copied from the other members", directory, e);
            directory.discardLog();
            stateMachine.reset();
            return new LogInspector(directory, 0).readSummary(stateMachine);
        }
    }

    private Summary readSummary(LogStateMachine stateMachine) throws IOException {
        directory.readConfiguration().ifPresent(this::recordConfiguration);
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
                throw new IOException("%s does not continue index=%d".formatted(segment.getValue(), lastEntry.index()));
            }
            readSegment(segment.getValue(), startIndex, startIndex == segments.lastKey());
        }
        if (appliedEntry == null) {
            if (firstIndex > 0) {
                throw new IOException("The state at index=%d is outside the log's range %d to %d"
                        .formatted(stateIndex, firstIndex, lastEntry.index()));
            }
            stateMachine.reset();
            appliedEntry = EntryId.NONE;
        }
        return new Summary(
                Math.max(directory.readTerm(), lastEntry.term()), firstIndex, lastEntry, appliedEntry, voters, hasData);
    }

    private void readSegment(Path file, long startIndex, boolean isLast) throws IOException {
        LogSegmentPath segment = LogSegmentPath.matchLogSegment(file);
        validSegmentBytes = SegmentedRaftLogFormat.getHeaderLength();
        if (segment != null) {
            CorruptionPolicy policy = isLast ? CorruptionPolicy.WARN_AND_RETURN : CorruptionPolicy.EXCEPTION;
            LogSegment.readSegmentFile(
                    file.toFile(),
                    segment.getStartEnd(),
                    RatisSettings.MAX_RECORD_SIZE,
                    policy,
                    null,
                    this::recordEntry);
        }
        if (!isLast) {
            return;
        }
        if (lastEntry.index() < startIndex) {
            Files.deleteIfExists(file);
            return;
        }
        // A cut entry may have been acknowledged; the restart rule covers that, as it covers any old disk. The force
        // makes entries durable that a killed process wrote but did not sync.
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.truncate(validSegmentBytes).force(true);
        }
        Files.move(file, file.resolveSibling("log_inprogress_" + startIndex), StandardCopyOption.ATOMIC_MOVE);
    }

    private void recordEntry(LogEntryProto entry) {
        int size = entry.getSerializedSize();
        validSegmentBytes += CodedOutputStream.computeUInt32SizeNoTag(size) + size + Integer.BYTES;
        lastEntry = new EntryId(entry.getTerm(), entry.getIndex());
        if (entry.hasConfigurationEntry()) {
            recordConfiguration(entry);
            return;
        }
        hasData = true;
        if (entry.getIndex() == stateIndex) {
            appliedEntry = lastEntry;
        }
    }

    private void recordConfiguration(LogEntryProto entry) {
        voters = RatisPeers.toMembers(LogProtoUtils.toRaftConfiguration(entry).getAllPeers());
    }
}
