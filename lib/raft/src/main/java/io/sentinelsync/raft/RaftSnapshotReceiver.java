package io.sentinelsync.raft;

import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sentinelsync.core.Directories;
import io.sentinelsync.core.DurableFiles;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.apache.ratis.util.function.CheckedConsumer;

/** Assembles the chunks of the latest incoming snapshot in a temporary directory. A repeated request has no effect. Thread-safe. */
final class RaftSnapshotReceiver {
    /** Bounds the unsynced data, behind which the sync of a log entry on the same disk would wait. */
    private static final int CHUNKS_PER_SYNC = 16;

    private final Path directory;

    @GuardedBy("this")
    private long transferId;

    @GuardedBy("this")
    private int chunkCount;

    @GuardedBy("this")
    private long installedTransferId;

    RaftSnapshotReceiver(LogDirectory logDirectory) {
        directory = logDirectory.getTemporaryDirectory().resolve("incoming");
    }

    synchronized void writeChunk(RaftProtocol.SnapshotChunk chunk) throws IOException {
        if (chunk.transferId() == transferId && chunk.sequence() < chunkCount) {
            return;
        }
        checkSequence(chunk.transferId(), chunk.sequence());
        Path file = directory.resolve(chunk.path()).normalize();
        if (!file.startsWith(directory) || chunk.data().computeHash() != chunk.dataHash()) {
            throw new ServiceException(
                    RaftError.SNAPSHOT_TRANSFER_FAILED,
                    "Chunk %d of path=%s has an invalid path or hash.".formatted(chunk.sequence(), chunk.path()));
        }
        MoreFiles.createParentDirectories(file);
        try (OutputStream output = Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            output.write(
                    chunk.data().array(), chunk.data().offset(), chunk.data().length());
        }
        if (++chunkCount % CHUNKS_PER_SYNC == 0) {
            DurableFiles.syncPath(file);
        }
    }

    /** Makes the complete snapshot durable, passes its directory to {@code installer} and then deletes it. */
    synchronized void finishTransfer(RaftProtocol.InstallRequest request, CheckedConsumer<Path, IOException> installer)
            throws IOException {
        if (request.transferId() == installedTransferId) {
            return;
        }
        checkSequence(request.transferId(), request.chunkCount());
        for (Path path : MoreFiles.fileTraverser().depthFirstPostOrder(directory)) {
            DurableFiles.syncPath(path);
        }
        installer.accept(directory);
        installedTransferId = transferId;
        discardTransfer();
    }

    synchronized void discardTransfer() throws IOException {
        chunkCount = 0;
        Directories.deleteIfExists(directory);
    }

    @GuardedBy("this")
    private void checkSequence(long id, int sequence) throws IOException {
        if (sequence == 0) {
            Directories.deleteIfExists(directory);
            Files.createDirectory(directory);
            transferId = id;
            chunkCount = 0;
        }
        if (id != transferId || sequence != chunkCount) {
            throw new ServiceException(
                    RaftError.SNAPSHOT_TRANSFER_FAILED,
                    "Expected chunk %d of transferId=%x, received chunk %d of transferId=%x."
                            .formatted(chunkCount, transferId, sequence, id));
        }
    }
}
