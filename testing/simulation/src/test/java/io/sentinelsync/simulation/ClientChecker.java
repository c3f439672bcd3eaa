package io.sentinelsync.simulation;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.sentinelsync.simulation.ModelSource.Commit;
import io.sentinelsync.simulation.PromiseChecker.Violation;
import io.sentinelsync.simulation.UnreportedChanges.DocumentId;
import io.sentinelsync.simulation.UnreportedChanges.StaleVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Checks what one client completes against the source's true history. It reads no stream's log, so a write that a stream skipped (P1,
 * P5) and a checkpoint that a gateway assembled wrongly (P2) both show as rows that the source never had.
 */
final class ClientChecker {
    /**
     * @param ownerMask the owners whose documents both the user and the rules of the checkpoint select
     * @param confirmsEdits whether it has a write checkpoint, with which an SDK discards the edits whose answers are at most {@code id}
     * @param versions the version of each row
     */
    record Checkpoint(long id, int ownerMask, boolean confirmsEdits, Map<DocumentId, Long> versions) {}

    /** The request for {@code checkpointId} followed the source's commit with {@code sequence}. */
    private record Answer(long checkpointId, long sequence) {}

    private final ModelSource source;
    private final UnreportedChanges unreportedChanges;
    private final List<Checkpoint> checkpoints = new ArrayList<>();
    private final List<Answer> answers = new ArrayList<>();
    private long announcedCheckpointId;

    ClientChecker(Simulation simulation) {
        source = simulation.source;
        unreportedChanges = simulation.unreportedChanges;
    }

    void checkAnnouncement(long checkpointId) {
        if (checkpointId < announcedCheckpointId) {
            throw new Violation("P4: a client receives checkpointId=%d after checkpointId=%d"
                    .formatted(checkpointId, announcedCheckpointId));
        }
        announcedCheckpointId = checkpointId;
    }

    void checkCheckpoint(Checkpoint checkpoint) {
        if (!matchesSource(checkpoint, 0)) {
            throw new Violation("P2: a client completes %s, which no write of the sentinel with that ID matches"
                    .formatted(checkpoint));
        }
        checkpoints.add(checkpoint);
        answers.stream()
                .filter(answer -> answer.checkpointId() <= checkpoint.id())
                .max((left, right) -> Long.compare(left.sequence(), right.sequence()))
                .ifPresent(answer -> checkConfirmation(checkpoint, answer));
    }

    /** A checkpoint can reach the client before the answer does. */
    void checkAnswer(long checkpointId, long sequence) {
        var answer = new Answer(checkpointId, sequence);
        answers.add(answer);
        checkpoints.stream()
                .filter(checkpoint -> checkpoint.id() >= checkpointId)
                .forEach(checkpoint -> checkConfirmation(checkpoint, answer));
    }

    /** Returns whether the last checkpoint confirms every answer, and has the source's current documents of {@code ownerMask}. */
    boolean hasConverged(int ownerMask) {
        if (checkpoints.isEmpty()) {
            return false;
        }
        Checkpoint last = checkpoints.get(checkpoints.size() - 1);
        return last.confirmsEdits()
                && answers.stream().allMatch(answer -> answer.checkpointId() <= last.id())
                && last.versions().equals(computeVersions(source.getLastCommit(), ownerMask));
    }

    private void checkConfirmation(Checkpoint checkpoint, Answer answer) {
        if (checkpoint.confirmsEdits() && !matchesSource(checkpoint, answer.sequence())) {
            throw new Violation(
                    "P3: a client completes checkpointId=%d, which confirms %s but lacks a change up to that sequence"
                            .formatted(checkpoint.id(), answer));
        }
    }

    /** Returns whether {@code checkpoint} is a state of the source that has every change through {@code sequence}. */
    private boolean matchesSource(Checkpoint checkpoint, long sequence) {
        return source.findSentinelWrites(checkpoint.id() >> 16).stream()
                .anyMatch(commit -> commit.sequence > sequence && matchesCommit(checkpoint, commit, sequence));
    }

    private boolean matchesCommit(Checkpoint checkpoint, Commit commit, long sequence) {
        Map<DocumentId, Long> expected = computeVersions(commit, checkpoint.ownerMask());
        if (expected.equals(checkpoint.versions())) {
            return true;
        }
        ListMultimap<DocumentId, StaleVersion> allowed = unreportedChanges.listAllowedVersions(commit);
        return Sets.union(expected.keySet(), checkpoint.versions().keySet()).stream()
                .allMatch(document -> {
                    Long shown = checkpoint.versions().get(document);
                    return Objects.equals(shown, expected.get(document))
                            || allowed.get(document).stream()
                                    .anyMatch(stale -> stale.change().sequence > sequence
                                            && Objects.equals(
                                                    shown, findVersion(stale.findVersion(), checkpoint.ownerMask())));
                });
    }

    private static Map<DocumentId, Long> computeVersions(Commit commit, int ownerMask) {
        Map<DocumentId, Long> versions = new HashMap<>();
        commit.collections.forEach((name, stored) -> stored.documents()
                .forEach((id, document) -> versions.put(new DocumentId(name, id), findVersion(document, ownerMask))));
        return Maps.filterValues(versions, Objects::nonNull);
    }

    /** Returns null if {@code document} is null, or has no row for {@code ownerMask}. */
    private static Long findVersion(ModelDocument document, int ownerMask) {
        return document == null || document.isInvalid() || (document.ownerMask() & ownerMask) == 0
                ? null
                : document.version();
    }
}
