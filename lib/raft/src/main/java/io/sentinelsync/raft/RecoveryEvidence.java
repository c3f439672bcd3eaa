package io.sentinelsync.raft;

import io.sentinelsync.core.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores a member's {@link TermGaps} until its group is verified, and compares those of all members. Thread-safe. */
final class RecoveryEvidence {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryEvidence.class);

    private final GroupContext group;
    private final Path file;
    private volatile TermGaps gaps = TermGaps.NONE;

    RecoveryEvidence(GroupContext group, Path file) {
        this.group = group;
        this.file = file;
    }

    void loadGaps() throws IOException {
        try {
            gaps = ChecksummedJsonFile.readValue(file, "term gaps", TermGaps.class);
        } catch (NoSuchFileException e) {
            gaps = TermGaps.NONE;
        } catch (DamagedFileException e) {
            LOG.warn("The recovery evidence of {} counts as incomplete: {}", group, e.getMessage());
            gaps = new TermGaps(List.of(), List.of(), true);
        }
    }

    TermGaps getGaps() {
        return gaps;
    }

    /** Call it before the member appends an entry of {@code nextTerm}, which can replace the end of its log. */
    void recordLogEnd(EntryId lastEntry, long nextTerm) {
        if (TermGaps.isGap(lastEntry, nextTerm)) {
            updateGaps(current -> current.withLogEnd(lastEntry));
        }
    }

    void recordGap(TermGaps.Gap gap) {
        updateGaps(current -> current.withGap(gap));
    }

    /** Records that the member has stopped waiting for {@code abandoned}, which can have been committed. */
    void recordLoweredMinEntry(EntryId abandoned, MemberReport best) {
        updateGaps(current -> current.withLogEnd(abandoned)
                .withGap(new TermGaps.Gap(best.lastEntry(), abandoned.term() + 1, best.voters())));
    }

    void clearGaps() {
        if (!gaps.equals(TermGaps.NONE)) {
            updateGaps(current -> TermGaps.NONE);
        }
    }

    /** Returns false if a voter of any gap is not among {@code members}, does not respond, or runs an earlier release. */
    CompletableFuture<Boolean> proveLogComplete(List<Member> members) {
        Map<NodeId, TermGaps> evidence = new ConcurrentHashMap<>();
        return CompletableFuture.allOf(members.stream()
                        .map(member -> RecoveryProbe.probeMember(group.getHost(), group.getGroupId(), member, false)
                                .thenAccept(reply -> {
                                    if (reply.report() != null && reply.termGaps() != null) {
                                        evidence.put(
                                                reply.report().id(),
                                                reply.termGaps()
                                                        .withLogEnd(
                                                                reply.report().lastEntry()));
                                    }
                                }))
                        .toArray(CompletableFuture<?>[]::new))
                .handle((unused, failure) -> TermGaps.provesLogComplete(evidence));
    }

    private synchronized void updateGaps(UnaryOperator<TermGaps> update) {
        TermGaps updated = update.apply(gaps);
        try {
            if (updated.equals(TermGaps.NONE)) {
                Files.deleteIfExists(file);
            } else if (!updated.equals(gaps)) {
                ChecksummedJsonFile.writeValue(file, updated);
            }
        } catch (IOException e) {
            group.reportFatalError(e);
        }
        gaps = updated;
    }
}
