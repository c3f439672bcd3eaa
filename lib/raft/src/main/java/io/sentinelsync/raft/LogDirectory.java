package io.sentinelsync.raft;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.io.MoreFiles;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Directories;
import io.sentinelsync.core.DurableFiles;
import io.sentinelsync.core.NodeId;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Properties;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;

/**
 * The files of one member: Ratis's log, term and configuration, and a manifest. Only the manifest is changed while Ratis
 * runs.
 */
final class LogDirectory {
    /**
     * The facts that Ratis does not store.
     *
     * @param catchUpTarget the entry that a member that started empty must reach before it counts as intact
     * @param snapshotEntry the last entry of the installed snapshot, which the log continues
     * @param snapshotStateIndex the state machine's durable index after that snapshot
     * @param soleVoterSince see {@link SoleVoterGuard.Evidence}
     */
    record Manifest(
            @JsonProperty("lineage") long historyId,
            EntryId catchUpTarget,
            EntryId snapshotEntry,
            long snapshotStateIndex,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            EntryId soleVoterSince) {
        static final Manifest EMPTY = new Manifest(0, EntryId.NONE, EntryId.NONE, 0, null);
    }

    private static final String TERM_KEY = "term";
    private static final Pattern SEGMENT_NAME = Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-(\\d+))?");

    private final Path root;
    private final RaftGroupId ratisGroupId;
    private volatile Manifest manifest = Manifest.EMPTY;

    LogDirectory(Path hostDirectory, long groupId) {
        // Ratis needs an absolute path.
        root = hostDirectory.resolve(Long.toHexString(groupId)).toAbsolutePath().normalize();
        // Ratis names a group's JMX bean and metrics by the low 48 bits, which the shards of one stream have in common.
        ratisGroupId = RaftGroupId.valueOf(new UUID(1, groupId ^ (groupId >>> 48)));
    }

    RaftGroupId getRatisGroupId() {
        return ratisGroupId;
    }

    Path getStorageDirectory() {
        return root.resolve("log");
    }

    /** Returns the directory for snapshots in transit, which is emptied at each open. */
    Path getTemporaryDirectory() {
        return root.resolve("tmp");
    }

    /** Returns the file of {@link RecoveryEvidence}, which outlasts {@link #discardLog}. */
    Path getTermGapsFile() {
        return root.resolve("term-gaps");
    }

    Manifest getManifest() {
        return manifest;
    }

    Manifest loadManifest() throws IOException {
        if (!Files.notExists(getManifestFile())) {
            manifest = ChecksummedJsonFile.readValue(getManifestFile(), "Raft manifest", Manifest.class);
        }
        return manifest;
    }

    void writeManifest(Manifest newManifest) throws IOException {
        ChecksummedJsonFile.writeValue(getManifestFile(), newManifest);
        manifest = newManifest;
    }

    synchronized void writeHistoryId(long historyId) throws IOException {
        writeManifest(new Manifest(
                historyId, manifest.catchUpTarget(), manifest.snapshotEntry(), manifest.snapshotStateIndex(), null));
    }

    synchronized void writeSoleVoterSince(@Nullable EntryId lastEntry) throws IOException {
        writeManifest(new Manifest(
                manifest.historyId(),
                manifest.catchUpTarget(),
                manifest.snapshotEntry(),
                manifest.snapshotStateIndex(),
                lastEntry));
    }

    /** Fails if a Ratis server of another process uses the directory. Unlike Ratis's own check, it needs no free space. */
    void checkUnlocked() throws IOException {
        Path file = getGroupDirectory().resolve("in_use.lock");
        if (Files.exists(file)) {
            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                if (channel.tryLock() == null) {
                    throw new IOException("Another process has locked " + file);
                }
            } catch (OverlappingFileLockException e) {
                // A server of this process is closing itself. The next server waits for its lock.
            }
        }
    }

    /**
     * Returns 0 if the file has no term, as after a write by Ratis on a full disk. That is the state of an old disk, for which
     * the {@link RestartRule} supplies the term.
     */
    long readTerm() throws IOException {
        var properties = new Properties();
        try {
            properties.load(new ByteArrayInputStream(Files.readAllBytes(getTermFile())));
            return Long.parseLong(properties.getProperty(TERM_KEY, "0"));
        } catch (NoSuchFileException | IllegalArgumentException e) {
            return 0;
        }
    }

    /** Stores {@code term} in Ratis's format, with a vote for {@code self}, so that the member grants no other vote in it. */
    void writeTerm(long term, NodeId self) throws IOException {
        var properties = new Properties();
        properties.setProperty(TERM_KEY, Long.toString(term));
        properties.setProperty("votedFor", self.value());
        var content = new StringWriter();
        properties.store(content, null);
        DurableFiles.writeFile(getTermFile(), Bytes.fromUtf8(content.toString()));
    }

    /** Returns the last applied configuration entry. Throws {@link DamagedFileException} if the file holds none. */
    Optional<LogEntryProto> readConfiguration() throws IOException {
        Path file = getConfigurationFile();
        try {
            LogEntryProto entry = LogEntryProto.parseFrom(Files.readAllBytes(file));
            if (!entry.hasConfigurationEntry() || RatisPeers.listVoters(entry).isEmpty()) {
                throw new DamagedFileException(file, "it has no voters");
            }
            return Optional.of(entry);
        } catch (NoSuchFileException e) {
            return Optional.empty();
        } catch (InvalidProtocolBufferException | RuntimeException e) {
            throw new DamagedFileException(file, e.toString());
        }
    }

    void deleteConfiguration() throws IOException {
        Files.deleteIfExists(getConfigurationFile());
    }

    void writeConfiguration(LogEntryProto entry) throws IOException {
        DurableFiles.writeFile(getConfigurationFile(), Bytes.wrap(entry.toByteArray()));
    }

    /** Returns the segment files by their first index. */
    NavigableMap<Long, Path> listSegments() throws IOException {
        NavigableMap<Long, Path> segments = new TreeMap<>();
        // Files.exists returns false after an I/O error, which would make the log look empty.
        if (!Files.notExists(getSegmentDirectory())) {
            for (Path file : MoreFiles.listFiles(getSegmentDirectory())) {
                Matcher name = SEGMENT_NAME.matcher(file.getFileName().toString());
                if (name.matches()) {
                    segments.put(Long.parseLong(name.group(1)), file);
                }
            }
        }
        return segments;
    }

    /** Returns the last index of a file from {@link #listSegments}, or Long.MAX_VALUE if it is the open segment. */
    static long parseEndIndex(Path segment) {
        Matcher name = SEGMENT_NAME.matcher(segment.getFileName().toString());
        return name.matches() && name.group(2) != null ? Long.parseLong(name.group(2)) : Long.MAX_VALUE;
    }

    Path getOpenSegmentFile(long startIndex) {
        return getSegmentDirectory().resolve("log_inprogress_" + startIndex);
    }

    /** Atomically discards the log, term, configuration and manifest. */
    void discardLog() throws IOException {
        manifest = Manifest.EMPTY;
        if (Files.exists(getStorageDirectory())) {
            DurableFiles.deleteDirectory(
                    getStorageDirectory(),
                    Files.createDirectories(getTemporaryDirectory()).resolve("discarded"));
        }
    }

    void deleteFiles() throws IOException {
        discardLog();
        Directories.deleteIfExists(root);
    }

    @Override
    public String toString() {
        return root.toString();
    }

    private Path getGroupDirectory() {
        return getStorageDirectory().resolve(ratisGroupId.getUuid().toString());
    }

    Path getSegmentDirectory() {
        return getGroupDirectory().resolve(RaftStorageDirectory.CURRENT_DIR_NAME);
    }

    private Path getTermFile() {
        return getSegmentDirectory().resolve("raft-meta");
    }

    private Path getConfigurationFile() {
        return getSegmentDirectory().resolve("raft-meta.conf");
    }

    private Path getManifestFile() {
        return getStorageDirectory().resolve("manifest");
    }
}
