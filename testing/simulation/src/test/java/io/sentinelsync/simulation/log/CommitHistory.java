package io.sentinelsync.simulation.log;

import com.google.common.collect.Iterables;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.log.LogEntry;
import io.sentinelsync.stream.LogPosition;
import io.sentinelsync.stream.Operation;
import io.sentinelsync.stream.StreamHead;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;

/** The oracle: every entry that a leader has proposed, those reported as committed, and the violations. Thread-safe. */
final class CommitHistory {
    static final List<String> BUCKETS =
            IntStream.range(0, 8).mapToObj(index -> "b" + index).toList();

    enum Violation {
        /** Two committed entries have the same index or the same predecessor, so one of them is lost. */
        LOST_ENTRY,
        STALE_HEAD,
        WRONG_PUSH,
        WRONG_REPLICA,
        FATAL_ERROR
    }

    private final Map<Long, LogEntry> proposalsByHash = new ConcurrentHashMap<>();
    private final NavigableMap<Long, LogPosition> commitsByIndex =
            new ConcurrentSkipListMap<>(Map.of(0L, LogPosition.START));
    private final Map<Long, LogPosition> commitsByPredecessor = new ConcurrentHashMap<>();
    private final Map<Violation, String> firstViolations = new ConcurrentHashMap<>();

    void recordProposal(long hash, LogEntry entry) {
        proposalsByHash.put(hash, entry);
    }

    void recordCommit(LogPosition position) {
        long predecessorHash = proposalsByHash.get(position.hash()).predecessorHash();
        for (LogPosition first : List.of(
                commitsByIndex.computeIfAbsent(position.index(), index -> position),
                commitsByPredecessor.computeIfAbsent(predecessorHash, hash -> position))) {
            if (!first.equals(position)) {
                recordViolation(Violation.LOST_ENTRY, "%s was committed instead of %s".formatted(position, first));
            }
        }
    }

    void recordViolation(Violation violation, String message) {
        firstViolations.putIfAbsent(violation, message);
    }

    Map<Violation, String> getViolations() {
        return firstViolations;
    }

    LogPosition getLastCommit() {
        return commitsByIndex.lastEntry().getValue();
    }

    int countCommits() {
        return commitsByPredecessor.size();
    }

    /** Returns the bytes of the committed entry that precedes the last one by {@code distance} entries. */
    Bytes encodeRecentCommit(int distance) {
        return proposalsByHash
                .get(Iterables.get(commitsByIndex.descendingMap().values(), distance)
                        .hash())
                .encode();
    }

    /** Returns the entries after {@code after} through {@code last}, or empty if {@code last} does not descend from it. */
    Optional<List<LogEntry>> findEntries(LogPosition after, LogPosition last) {
        Deque<LogEntry> entries = new ArrayDeque<>();
        for (long hash = last.hash();
                hash != after.hash();
                hash = entries.getFirst().predecessorHash()) {
            if (!proposalsByHash.containsKey(hash)) {
                return Optional.empty();
            }
            entries.addFirst(proposalsByHash.get(hash));
        }
        return Optional.of(List.copyOf(entries));
    }

    /** Returns the operations of {@code bucket} that the checkpoint of {@code head} covers. */
    List<Operation> listOperations(String bucket, StreamHead head) {
        return findEntries(LogPosition.START, head.position()).orElseThrow().stream()
                .flatMap(entry -> entry.operations().stream())
                .filter(operation -> operation.bucket().equals(bucket) && operation.opId() <= head.checkpointId())
                .toList();
    }
}
