package io.sentinelsync.raft;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.io.MoreFiles;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Directories;
import io.sentinelsync.core.DurableFiles;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.util.SizeInBytes;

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
     */
    record Manifest(
            @JsonProperty("lineage") long historyId,
            EntryId catchUpTarget,
            EntryId snapshotEntry,
            long snapshotStateIndex) {
        static final Manifest EMPTY = new Manifest(0, EntryId.NONE, EntryId.NONE, 0);
    }

    private static final int FORMAT_VERSION = 1;
    private static final Pattern SEGMENT_NAME = Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-\\d+)?");

    private final Path root;
    private final RaftGroupId ratisGroupId;
    private volatile Manifest manifest = Manifest.EMPTY;

    LogDirectory(Path hostDirectory, long groupId) {
        // Ratis needs an absolute path.
        root = hostDirectory.resolve(Long.toHexString(groupId)).toAbsolutePath().normalize();
        ratisGroupId = RaftGroupId.valueOf(new UUID(1, groupId));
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
        if (Files.exists(getManifestFile())) {
            var reader = new BinaryReader(Bytes.wrap(Files.readAllBytes(getManifestFile())));
            manifest = Json.decode(
                    reader.checkVersion("Raft manifest " + getManifestFile(), FORMAT_VERSION)
                            .readRemaining(),
                    Manifest.class);
        }
        return manifest;
    }

    void writeManifest(Manifest newManifest) throws IOException {
        DurableFiles.writeFile(
                getManifestFile(),
                new BinaryWriter()
                        .writeByte(FORMAT_VERSION)
                        .writeRaw(Json.encode(newManifest))
                        .toBytes());
        manifest = newManifest;
    }

    void writeHistoryId(long historyId) throws IOException {
        writeManifest(new Manifest(
                historyId, manifest.catchUpTarget(), manifest.snapshotEntry(), manifest.snapshotStateIndex()));
    }

    long readTerm() throws IOException {
        try (RaftStorage storage = openStorage()) {
            return storage.getMetadataFile().getMetadata().getTerm();
        }
    }

    /** Stores {@code term} with a vote for {@code self}, so that the member grants no other vote in it. */
    void writeTerm(long term, NodeId self) throws IOException {
        try (RaftStorage storage = openStorage()) {
            storage.getMetadataFile().persist(RaftStorageMetadata.valueOf(term, RatisPeers.toPeerId(self)));
        }
        DurableFiles.syncPath(getSegmentDirectory());
    }

    /** Returns the last applied configuration entry. */
    Optional<LogEntryProto> readConfiguration() throws IOException {
        Path file = getConfigurationFile();
        return Files.exists(file) ? Optional.of(LogEntryProto.parseFrom(Files.readAllBytes(file))) : Optional.empty();
    }

    void writeConfiguration(LogEntryProto entry) throws IOException {
        DurableFiles.writeFile(getConfigurationFile(), Bytes.wrap(entry.toByteArray()));
    }

    /** Returns the segment files by their first index. */
    NavigableMap<Long, Path> listSegments() throws IOException {
        NavigableMap<Long, Path> segments = new TreeMap<>();
        if (Files.isDirectory(getSegmentDirectory())) {
            for (Path file : MoreFiles.listFiles(getSegmentDirectory())) {
                Matcher name = SEGMENT_NAME.matcher(file.getFileName().toString());
                if (name.matches()) {
                    segments.put(Long.parseLong(name.group(1)), file);
                }
            }
        }
        return segments;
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

    private RaftStorage openStorage() throws IOException {
        RaftStorage storage = RaftStorage.newBuilder()
                .setDirectory(getGroupDirectory().toFile())
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setStorageFreeSpaceMin(SizeInBytes.ZERO)
                .build();
        storage.initialize();
        return storage;
    }

    private Path getGroupDirectory() {
        return getStorageDirectory().resolve(ratisGroupId.getUuid().toString());
    }

    private Path getSegmentDirectory() {
        return getGroupDirectory().resolve(RaftStorageDirectory.CURRENT_DIR_NAME);
    }

    private Path getConfigurationFile() {
        return getSegmentDirectory().resolve("raft-meta.conf");
    }

    private Path getManifestFile() {
        return getStorageDirectory().resolve("manifest");
    }
}
