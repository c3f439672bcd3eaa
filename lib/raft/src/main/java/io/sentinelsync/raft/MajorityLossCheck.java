package io.sentinelsync.raft;

import io.sentinelsync.core.NodeId;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides from the logs of a group's remaining members whether they can ever elect a leader without the others. */
final class MajorityLossCheck {
    private MajorityLossCheck() {}

    /** See {@link RaftHost#hasLostMajority}. */
    static CompletableFuture<Boolean> probeMembers(HostContext host, long groupId, List<Member> remainingMembers) {
        List<CompletableFuture<RaftProtocol.ProbeReply>> calls = remainingMembers.stream()
                .map(member -> RecoveryProbe.probeMember(host, groupId, member, true))
                .toList();
        return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                .thenApply(unused -> {
                    List<MemberReport> reports = calls.stream()
                            .flatMap(call -> Stream.ofNullable(call.join().report()))
                            .toList();
                    // A silent member can have a later configuration than the others.
                    return reports.size() == calls.size() && isMajorityLost(reports);
                });
    }

    /** The configuration of the best log decides, because its member refuses to vote for any other log. */
    private static boolean isMajorityLost(List<MemberReport> reports) {
        List<Member> voters = reports.stream()
                .filter(report -> report.founding() || !report.lastEntry().equals(EntryId.NONE))
                .max(Comparator.comparing(MemberReport::lastEntry))
                .map(MemberReport::voters)
                .orElse(List.of());
        Set<NodeId> voterIds = voters.stream().map(Member::id).collect(Collectors.toSet());
        long remainingCount = reports.stream()
                .filter(report -> voterIds.contains(report.id()))
                .count();
        return 2 * remainingCount <= voters.size() && reports.stream().noneMatch(MemberReport::noOpCommitted);
    }
}
