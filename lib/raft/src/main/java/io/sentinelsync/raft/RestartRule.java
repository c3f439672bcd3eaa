package io.sentinelsync.raft;

import io.sentinelsync.core.NodeId;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides when a starting member may take part in its group again (I9). No I/O or clock.
 *
 * <p>Any start may be from an old or empty disk, which has forgotten votes and acknowledgements. The member replaces
 * them with an upper bound from the others: it never votes in a term that they have reached, nor for a log that ends
 * before the best of theirs. Every report must have been produced after the member started.
 */
final class RestartRule {
    enum Verdict {
        WAIT,
        /** Every member is empty and none may found the group. */
        LOST,
        /** No member has ever had an entry. */
        FOUND,
        /** The bounds cover every committed entry. */
        RESUME,
        /** The bounds cover every committed entry unless disks are old in a way that no reachable node can show. */
        RESUME_UNVERIFIED
    }

    /**
     * The outcome of one comparison.
     *
     * @param term the highest term in which the member may have voted
     * @param best the report with the best log; its last entry is the lowest for which the member may vote
     */
    record Decision(Verdict verdict, long term, MemberReport best, String reason) {
        boolean allowsStart() {
            return verdict != Verdict.WAIT && verdict != Verdict.LOST;
        }
    }

    /**
     * What is known besides the members' reports.
     *
     * @param observedIndex the highest index that any node has seen committed
     * @param graceElapsed missing members have had time to start
     * @param knownNew the metadata says that the group has not had a leader
     */
    record Evidence(long observedIndex, boolean graceElapsed, boolean knownNew) {}

    private RestartRule() {}

    static Decision decideRestart(MemberReport local, Collection<MemberReport> others, Evidence evidence) {
        List<MemberReport> reports =
                Stream.concat(Stream.of(local), others.stream()).toList();

        long term = reports.stream().mapToLong(MemberReport::term).max().orElseThrow();
        for (MemberReport report : reports) {
            if (report.noOpCommitted()) {
                // A majority without this member holds an entry newer than anything that it acknowledged or voted for.
                return new Decision(Verdict.RESUME, term, report, "the leader committed an entry without this member");
            }
        }
        MemberReport best = Collections.max(reports, Comparator.comparing(MemberReport::lastEntry));
        Set<NodeId> missing = best.voters().stream().map(Member::id).collect(Collectors.toCollection(TreeSet::new));
        List<MemberReport> present =
                reports.stream().filter(report -> missing.contains(report.id())).toList();
        present.forEach(report -> missing.remove(report.id()));
        int majority = best.voters().size() / 2 + 1;

        if (best.lastEntry().equals(EntryId.NONE)) {
            boolean majoritySuffices = evidence.knownNew() && evidence.graceElapsed() && present.size() >= majority;
            if (local.founding() && (missing.isEmpty() || majoritySuffices)) {
                return new Decision(Verdict.FOUND, term, local, "the founders are empty");
            }
            return missing.isEmpty() && reports.stream().noneMatch(MemberReport::founding)
                    ? new Decision(Verdict.LOST, term, local, "every member has lost its log")
                    : new Decision(Verdict.WAIT, term, local, "no log is reachable; missing members: " + missing);
        }
        if (missing.isEmpty()) {
            // Verified only if every majority includes a member whose disk is known to be current.
            long currentCount = present.stream().filter(MemberReport::recovered).count();
            Verdict verdict = currentCount > present.size() - majority ? Verdict.RESUME : Verdict.RESUME_UNVERIFIED;
            return new Decision(verdict, term, best, "all members compared their logs");
        }
        if (!evidence.graceElapsed()
                || present.stream().filter(MemberReport::intact).count() < majority) {
            return new Decision(Verdict.WAIT, term, best, "missing members: " + missing);
        }
        if (evidence.observedIndex() > best.lastEntry().index()) {
            String reason = "index=%d was committed, but the reachable logs end at index=%d; missing members: %s"
                    .formatted(evidence.observedIndex(), best.lastEntry().index(), missing);
            return new Decision(Verdict.WAIT, term, best, reason);
        }
        return new Decision(Verdict.RESUME_UNVERIFIED, term, best, "a majority is intact; missing members: " + missing);
    }
}
