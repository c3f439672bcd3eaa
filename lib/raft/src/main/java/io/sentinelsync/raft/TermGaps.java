package io.sentinelsync.raft;

import com.google.common.collect.ImmutableList;
import io.sentinelsync.core.NodeId;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * One member's evidence of whether unverified resumes have lost committed entries (I9). No I/O or clock.
 *
 * <p>A group that resumes unverified skips at least {@link #MIN_GAP} terms. A committed entry is on a majority of the
 * disks, of which a minority at most is old or empty. So if the group lost one, some member's log ended, before that
 * member followed the resumed group, beyond the last entry that the group kept.
 *
 * @param gaps the gaps in the committed log
 * @param logEnds where this member's log ended each time before it took part in a term after a gap
 * @param isIncomplete whether evidence was dropped at the size limit
 */
record TermGaps(List<Gap> gaps, List<EntryId> logEnds, boolean isIncomplete) {
    /** Exceeds the elections that an absent member can have seen, so that its entries differ from new ones by term. */
    static final int MIN_GAP = 1 << 16;

    static final TermGaps NONE = new TermGaps(List.of(), List.of(), false);
    private static final int MAX_RECORD_COUNT = 64;

    /** The group of {@code voters} kept its log through {@code lastKept}, and continued it in {@code nextTerm}. */
    record Gap(EntryId lastKept, long nextTerm, List<Member> voters) {
        boolean omits(EntryId entry) {
            return lastKept.precedes(entry) && entry.term() < nextTerm;
        }
    }

    static boolean isGap(EntryId lastEntry, long nextTerm) {
        return nextTerm - lastEntry.term() >= MIN_GAP;
    }

    /** {@code evidence} includes the current last entry of each member that responded as a log end. */
    static boolean provesLogComplete(Map<NodeId, TermGaps> evidence) {
        List<Gap> gaps = evidence.values().stream()
                .flatMap(member -> member.gaps.stream())
                .toList();
        return !gaps.isEmpty() && gaps.stream().allMatch(gap -> losesNothing(gap, evidence));
    }

    TermGaps withGap(Gap gap) {
        return gaps.contains(gap) ? this : limitSize(new TermGaps(appendElement(gaps, gap), logEnds, isIncomplete));
    }

    TermGaps withLogEnd(EntryId lastEntry) {
        return logEnds.contains(lastEntry)
                ? this
                : limitSize(new TermGaps(gaps, appendElement(logEnds, lastEntry), isIncomplete));
    }

    private static boolean losesNothing(Gap gap, Map<NodeId, TermGaps> evidence) {
        int emptyCount = 0;
        for (Member voter : gap.voters()) {
            TermGaps member = evidence.get(voter.id());
            if (member == null || member.isIncomplete || member.logEnds.stream().anyMatch(gap::omits)) {
                return false;
            }
            emptyCount += member.logEnds.contains(EntryId.NONE) ? 1 : 0;
        }
        return 2 * emptyCount < gap.voters().size();
    }

    private TermGaps limitSize(TermGaps extended) {
        return extended.gaps.size() + extended.logEnds.size() > MAX_RECORD_COUNT
                ? new TermGaps(gaps, logEnds, true)
                : extended;
    }

    private static <T> List<T> appendElement(Collection<T> elements, T element) {
        return ImmutableList.<T>builder().addAll(elements).add(element).build();
    }
}
