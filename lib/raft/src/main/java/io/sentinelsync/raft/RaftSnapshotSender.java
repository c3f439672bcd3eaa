package io.sentinelsync.raft;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.core.Backoff;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Directories;
import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.Futures;
import io.sentinelsync.rpc.RpcMethod;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Streams one snapshot to a follower, throttled and with a bounded number of chunks in memory. */
final class RaftSnapshotSender {
    private static final Logger LOG = LoggerFactory.getLogger(RaftSnapshotSender.class);
    private static final int CHUNK_BYTES = 500_000;
    private static final int WINDOW_CHUNKS = 8;
    private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration INSTALL_TIMEOUT = Duration.ofMinutes(10);
    private static final Backoff RESEND_BACKOFF =
            Backoff.createExponential(FailureTimeouts.scaleMillis(2000), 2, FailureTimeouts.scaleMillis(16_000));

    /** A request that can be sent again, and the first outcome of any of its copies. */
    private record PendingCall(Supplier<CompletableFuture<Boolean>> sender, CompletableFuture<Boolean> reply) {
        void sendRequest() {
            Futures.onCompletion(sender.get(), (value, failure) -> {
                if (failure == null) {
                    reply.complete(true);
                } else {
                    reply.completeExceptionally(failure);
                }
            });
        }
    }

    private final RatisMember member;
    private final PipelinedAppender appender;
    private final long term;
    private final Member target;
    private final long transferId = ThreadLocalRandom.current().nextLong();
    private final Deque<PendingCall> window = new ArrayDeque<>();
    private int chunkCount;

    RaftSnapshotSender(RatisMember member, PipelinedAppender appender, long term) {
        this.member = member;
        this.appender = appender;
        this.term = term;
        target = appender.getMember();
    }

    /** Blocks until the transfer has ended. The appender's next probe shows whether it succeeded. */
    void sendSnapshot() {
        Path parent = member.getGroup().getDirectory().getTemporaryDirectory();
        Path directory = parent.resolve("outgoing-" + Long.toHexString(transferId));
        try {
            try {
                member.getGroup().getStateMachine().verifyState();
                transferFiles(directory, member.getAdapter().writeRaftSnapshot(directory));
            } finally {
                Directories.deleteIfExists(directory);
            }
        } catch (IOException | RuntimeException e) {
            LOG.warn(
                    "The snapshot of {} did not reach {} and will be retried: {}",
                    member.getGroup(),
                    target.id(),
                    e.toString());
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
        }
    }

    private void transferFiles(Path directory, StateMachineAdapter.Snapshot snapshot) throws IOException {
        LOG.info("Sending the snapshot at {} of {} to {}", snapshot.lastEntry(), member.getGroup(), target.id());
        for (Path file : MoreFiles.fileTraverser().breadthFirst(directory)) {
            if (Files.isRegularFile(file)) {
                sendFile(file, directory.relativize(file).toString());
            }
        }
        while (!window.isEmpty()) {
            awaitOldestReply();
        }
        var request = new RaftProtocol.InstallRequest(
                member.createHeader(target),
                transferId,
                chunkCount,
                term,
                snapshot.lastEntry(),
                snapshot.configuration());
        window.add(startCall(RaftProtocol.INSTALL_SNAPSHOT, request, INSTALL_TIMEOUT));
        awaitOldestReply();
    }

    private void sendFile(Path file, String relativePath) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            Bytes data;
            do {
                byte[] buffer = new byte[CHUNK_BYTES];
                data = Bytes.wrap(buffer, 0, input.readNBytes(buffer, 0, CHUNK_BYTES));
                member.getHost().snapshotLimiter().acquire(Math.max(1, data.length()));
                if (window.size() == WINDOW_CHUNKS) {
                    awaitOldestReply();
                }
                var chunk = new RaftProtocol.SnapshotChunk(
                        member.createHeader(target), transferId, chunkCount++, relativePath, data.computeHash(), data);
                window.add(startCall(RaftProtocol.WRITE_CHUNK, chunk, CHUNK_TIMEOUT));
            } while (data.length() == CHUNK_BYTES);
        }
    }

    private <Q> PendingCall startCall(RpcMethod<Q, Boolean> method, Q request, Duration timeout) {
        var call = new PendingCall(
                () -> member.getHost().rpc().call(target.address(), method, request, timeout),
                new CompletableFuture<>());
        call.sendRequest();
        return call;
    }

    /**
     * Resends the newest request while no reply arrives, because the timeouts allow for a slow disk and are too long for a lost
     * message. The receiver accepts requests only in sequence, so the newest reply covers the earlier ones.
     */
    private void awaitOldestReply() throws IOException {
        PendingCall newest = window.getLast();
        CompletableFuture<Object> reply =
                CompletableFuture.anyOf(window.remove().reply(), newest.reply());
        for (Duration delay = RESEND_BACKOFF.initial(); ; delay = RESEND_BACKOFF.computeNext(delay)) {
            boolean hasReply = reply.thenApply(value -> true)
                    .completeOnTimeout(false, delay.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
            if (!appender.isRunning()) {
                throw new IOException("this member no longer replicates to the follower");
            }
            if (hasReply) {
                return;
            }
            newest.sendRequest();
        }
    }
}
