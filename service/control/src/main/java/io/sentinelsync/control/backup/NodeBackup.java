package io.sentinelsync.control.backup;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.MoreFiles;
import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.ClusterSettings;
import io.sentinelsync.cluster.EventLog;
import io.sentinelsync.cluster.metadata.MetadataPlacement;
import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.cluster.metadata.ReplicatedMetadata;
import io.sentinelsync.cluster.metadata.StreamPlacement;
import io.sentinelsync.control.ServerError;
import io.sentinelsync.control.backup.BackupContents.LogRange;
import io.sentinelsync.core.DaemonThreads;
import io.sentinelsync.core.Directories;
import io.sentinelsync.core.DiskBudget;
import io.sentinelsync.core.DurableFiles;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.raft.LogIndexRange;
import io.sentinelsync.raft.RaftHost;
import io.sentinelsync.replicator.index.RocksIndex;
import io.sentinelsync.storage.service.StorageService;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Writes this node's part of a backup: a data directory inside the data directory, whose large files are hard links. It omits the spool,
 * because the source has those events for as long as a backup is useful, and the client list.
 */
public final class NodeBackup implements AutoCloseable {
    static final String NAME_PREFIX = "backup-";
    private static final Pattern NAME_PATTERN = Pattern.compile(NAME_PREFIX + "\\d{8}-\\d{6}-\\d{3}");

    private final ClusterClient cluster;
    private final EventLog events;
    private final RaftHost raftHost;
    private final DiskBudget diskBudget;
    private final ClusterSettings settings;
    private final Path indexDirectory;
    private final @Nullable StorageService storage;
    private final Path temporaryDirectory;

    /** The following fields are confined to this thread. */
    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(DaemonThreads.createFactory("backup"));

    private @Nullable String pendingName;
    private long beginNanos;

    /** {@code indexDirectory} holds the document indexes, and {@code storage} is null without that role. */
    public NodeBackup(
            ClusterClient cluster,
            EventLog events,
            RaftHost raftHost,
            DiskBudget diskBudget,
            ClusterSettings settings,
            Path indexDirectory,
            @Nullable StorageService storage) {
        this.cluster = cluster;
        this.events = events;
        this.raftHost = raftHost;
        this.diskBudget = diskBudget;
        this.settings = settings;
        this.indexDirectory = indexDirectory;
        this.storage = storage;
        temporaryDirectory = settings.dataDirectory().resolve("incomplete-backup");
        cluster.rpc()
                .register(
                        BackupRequest.METHOD,
                        request -> CompletableFuture.supplyAsync(() -> handleRequest(request), executor));
        PeriodicTasks.scheduleTask(executor, this::freeDiskSpace, 0, 1, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        executor.shutdown();
    }

    private BackupContents handleRequest(BackupRequest request) {
        checkArgument(NAME_PATTERN.matcher(request.name()).matches(), "name=%s is invalid.", request.name());
        try {
            return runStep(request);
        } catch (IOException e) {
            throw new ServiceException(ServerError.BACKUP_FAILED, e + ".", e);
        }
    }

    private BackupContents runStep(BackupRequest request) throws IOException {
        String name = request.name();
        if (request.step() != BackupRequest.Step.BEGIN
                && request.step() != BackupRequest.Step.ABORT
                && !name.equals(pendingName)) {
            throw new ServiceException(ServerError.BACKUP_FAILED, "The node has restarted, or begun another backup.");
        }
        switch (request.step()) {
            case BEGIN -> beginBackup(name);
            case WRITE_REPLICAS -> {
                return writeReplicas();
            }
            case WRITE_STREAM_LOGS -> {
                return writeStreamLogs();
            }
            case WRITE_METADATA_LOG -> {
                if (cluster.metadata().getView().get(MetadataPlacement.KEY).stream()
                        .anyMatch(placement -> placement.hasMember(cluster.nodeId()))) {
                    writeLog(MetadataPlacement.GROUP_ID, settings.getMetadataDirectory());
                }
            }
            case COMMIT -> {
                List<Path> earlierBackups = listBackups();
                DurableFiles.movePath(
                        temporaryDirectory, settings.dataDirectory().resolve(name));
                endBackup();
                deleteBackups(earlierBackups);
            }
            case ABORT -> {
                if (name.equals(pendingName)) {
                    endBackup();
                }
                // Another node's commit has failed.
                deleteBackups(listBackups().stream()
                        .filter(backup -> backup.endsWith(name))
                        .toList());
            }
        }
        return BackupContents.EMPTY;
    }

    private void beginBackup(String name) throws IOException {
        if (diskBudget.isLow()) {
            throw new ServiceException(ServerError.BACKUP_FAILED, "Its disk is nearly full.");
        }
        Directories.deleteIfExists(temporaryDirectory);
        Files.createDirectory(temporaryDirectory);
        pendingName = name;
        beginNanos = System.nanoTime();
        suspendPurges(BackupRequest.BACKUP_TIMEOUT);
    }

    private void endBackup() throws IOException {
        pendingName = null;
        suspendPurges(Duration.ZERO);
        Directories.deleteIfExists(temporaryDirectory);
    }

    private void suspendPurges(Duration duration) {
        raftHost.listStoredGroups()
                .forEach(groupId -> raftHost.findLog(groupId).ifPresent(log -> log.suspendPurges(duration)));
    }

    private BackupContents writeReplicas() throws IOException {
        ReplicatedMetadata.copyStoredView(
                settings.getMetadataDirectory(), resolveTarget(settings.getMetadataDirectory()));
        return storage == null
                ? BackupContents.EMPTY
                : new BackupContents(storage.writeBackup(resolveTarget(storage.getDirectory())), List.of());
    }

    private BackupContents writeStreamLogs() throws IOException {
        MetadataView metadata = cluster.metadata().readLatest().join();
        List<LogRange> logs = new ArrayList<>();
        for (StreamPlacement placement : metadata.list(StreamPlacement.TABLE)) {
            if (placement.hasMember(cluster.nodeId())) {
                Path stateDirectory = RocksIndex.getDatabaseDirectory(
                        indexDirectory.resolve(placement.shardId().toString()));
                logs.add(new LogRange(
                        placement.shardId(), writeLog(placement.shardId().value(), stateDirectory)));
            }
        }
        return new BackupContents(List.of(), logs);
    }

    private LogIndexRange writeLog(long groupId, Path stateDirectory) throws IOException {
        return raftHost.findLog(groupId)
                .orElseThrow(() -> new IOException("The log of groupId=%x is not open".formatted(groupId)))
                .writeBackup(resolveTarget(settings.getRaftDirectory()), resolveTarget(stateDirectory));
    }

    private Path resolveTarget(Path source) {
        return temporaryDirectory.resolve(settings.dataDirectory().relativize(source));
    }

    /** Hard links keep the files that compactions and purges delete, so a forgotten backup would fill the disk and stall the streams. */
    private void freeDiskSpace() {
        try {
            boolean isAbandoned = pendingName == null
                    ? Files.exists(temporaryDirectory)
                    : System.nanoTime() - beginNanos > BackupRequest.BACKUP_TIMEOUT.toNanos();
            if (isAbandoned || (pendingName != null && diskBudget.isLow())) {
                endBackup();
            }
            if (pendingName == null && diskBudget.isLow()) {
                List<Path> backups = listBackups();
                deleteBackups(backups);
                backups.forEach(backup -> events.recordEvent(
                        ServerError.BACKUP_DELETED,
                        null,
                        "nodeId=%s deleted directory=%s, because its disk is nearly full. An unfinished copy of it is unusable."
                                .formatted(cluster.nodeId(), backup)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Matches only the names that the command generates, because an operator can keep other files here. */
    private List<Path> listBackups() throws IOException {
        return MoreFiles.listFiles(settings.dataDirectory()).stream()
                .filter(path ->
                        NAME_PATTERN.matcher(path.getFileName().toString()).matches())
                .toList();
    }

    /** Renames each first, so that no incomplete directory has a backup's name. */
    private void deleteBackups(List<Path> backups) throws IOException {
        for (Path backup : backups) {
            DurableFiles.deleteDirectory(backup, temporaryDirectory);
        }
    }
}
