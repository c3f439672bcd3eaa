package io.sentinelsync.simulation.log;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.raft.ReplicatedLog;
import io.sentinelsync.replicator.log.LogEntry;
import io.sentinelsync.replicator.log.StreamProgress;
import io.sentinelsync.replicator.log.StreamStateMachine;
import io.sentinelsync.stream.ObservedRequest;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.RowKey;
import io.sentinelsync.stream.RulesRevisions;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Appends a chain of random entries while its member leads. Confined to one thread. */
final class EntryWriter {
    private static final int MAX_PENDING_ENTRIES = 8;

    /** More than one Raft record, and enough of them to close and purge segments within a run. */
    private static final int LARGE_ROW_BYTES = 600_000;

    private final ReplicatedLog log;
    private final StreamStateMachine stateMachine;
    private final CommitHistory history;
    private final Random random;
    private final Deque<CompletableFuture<Bytes>> pendingAppends = new ArrayDeque<>();
    private long lastHash;
    private long lastOpId;
    private long checkpointId;

    EntryWriter(ReplicatedLog log, StreamStateMachine stateMachine, CommitHistory history, Random random) {
        this.log = log;
        this.stateMachine = stateMachine;
        this.history = history;
        this.random = random;
    }

    /** After a failed append, the entries that still follow it are logged and rejected, as those of a deposed leader are. */
    void appendEntry() {
        while (!pendingAppends.isEmpty() && pendingAppends.getFirst().isDone()) {
            if (!isAccepted(pendingAppends.remove())) {
                pendingAppends.clear();
            } else if (log.isRecoveryUnverified()) {
                log.markRecoveryVerified();
            }
        }
        if (!log.isLeader() || pendingAppends.size() == MAX_PENDING_ENTRIES) {
            return;
        }
        if (pendingAppends.isEmpty()) {
            StreamHead head = stateMachine.getState().head();
            lastHash = head.position().hash();
            lastOpId = head.lastOpId();
            checkpointId = head.checkpointId();
        }
        LogEntry entry = createEntry();
        Bytes encoded = entry.encode();
        lastHash = encoded.computeHash();
        history.recordProposal(lastHash, entry);
        pendingAppends.add(log.append(encoded));
        if (random.nextInt(30) == 0) {
            // Every member and every read of the log must reject the second copy.
            var unused = log.append(encoded);
        }
    }

    private static boolean isAccepted(CompletableFuture<Bytes> append) {
        return !append.isCompletedExceptionally() && append.join().equals(StreamStateMachine.ACCEPTED);
    }

    private LogEntry createEntry() {
        List<Operation> operations = Stream.generate(this::createOperation)
                .limit(1 + random.nextInt(3))
                .toList();
        List<ObservedRequest> requests = List.of();
        if (checkpointId == 0) {
            // The first checkpoint ends the snapshot, which a feed reports as a gap.
            checkpointId = 1 << 16;
        } else if (random.nextInt(4) > 0) {
            checkpointId = ((lastOpId >> 16) + 1) << 16;
            requests = List.of(new ObservedRequest(1, random.nextLong(), checkpointId));
        }
        var progress = new StreamProgress(
                StreamState.STREAMING, lastOpId, checkpointId, 0, 0, 0, 0, 0, null, RulesRevisions.INITIAL);
        return new LogEntry(lastHash, progress, requests, operations, List.of());
    }

    /** Each row is written once, so storage compacts nothing and must return every operation. */
    private Operation createOperation() {
        lastOpId = Math.max(lastOpId, checkpointId) + 1;
        byte[] row = new byte[random.nextInt(80) == 0 ? LARGE_ROW_BYTES : 100];
        random.nextBytes(row);
        // Other first bytes can mark a row as compressed.
        row[0] = '{';
        return new Operation(
                CommitHistory.BUCKETS.get(random.nextInt(CommitHistory.BUCKETS.size())),
                lastOpId,
                Operation.Kind.PUT,
                random.nextInt(),
                new RowKey("jobs", "r" + lastOpId, "").encode(),
                Bytes.wrap(row));
    }
}
