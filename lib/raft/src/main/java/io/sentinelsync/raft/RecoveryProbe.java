package io.sentinelsync.raft;

import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.core.NodeId;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Collects the inputs of the {@link RestartRule} for one start of one member. Not thread-safe. */
final class RecoveryProbe {
    private static final Duration PROBE_TIMEOUT = FailureTimeouts.scaleMillis(800);
    private static final long GRACE_NANOS = FailureTimeouts.scaleMillis(1500).toNanos();

    private final GroupContext group;
    private final HostContext host;
    private final long groupId;
    private final MemberReport local;
    private final Set<Member> contacts;
    private Set<NodeId> respondents = Set.of();
    private long respondentsChangedNanos = System.nanoTime();
    private long highestCommitIndex;

    /** {@code contacts} is a concurrent set of every node that is known to belong to the group. */
    RecoveryProbe(GroupContext group, MemberReport local, Set<Member> contacts) {
        this.group = group;
        host = group.getHost();
        groupId = group.getGroupId();
        this.local = local;
        this.contacts = contacts;
        contacts.addAll(local.voters());
    }

    /** Completes with a reply without a report if {@code target} does not answer. */
    static CompletableFuture<RaftProtocol.ProbeReply> probeMember(
            HostContext host, long groupId, Member target, boolean requestNoOp) {
        var request = new RaftProtocol.ProbeRequest(groupId, host.self(), requestNoOp);
        return host.rpc()
                .call(target.address(), RaftProtocol.PROBE, request, PROBE_TIMEOUT)
                .exceptionally(failure -> RaftProtocol.ProbeReply.createWithoutLog(0));
    }

    /** Blocks for one round of calls. {@code requestNoOp} must be false once this member acknowledges entries. */
    RestartRule.Decision compareLogs(boolean requestNoOp) {
        boolean graceElapsed = System.nanoTime() - respondentsChangedNanos > GRACE_NANOS;
        Set<Member> targets = new HashSet<>(contacts);
        if (graceElapsed) {
            targets.addAll(host.stateProvider().listObservers());
        }
        // Read before the calls, so that it does not include a configuration that was committed after a reply.
        SoleVoterGuard.Evidence localEvidence =
                group.getSoleVoterGuard().getEvidence(local.voters().size());
        List<CompletableFuture<RaftProtocol.ProbeReply>> calls = targets.stream()
                .filter(target -> !target.id().equals(local.id()))
                .map(target -> probeMember(host, groupId, target, requestNoOp))
                .toList();
        Map<NodeId, MemberReport> reports = new TreeMap<>();
        long observedIndex = host.getSeenIndex(groupId);
        for (CompletableFuture<RaftProtocol.ProbeReply> call : calls) {
            RaftProtocol.ProbeReply reply = call.join();
            MemberReport report = reply.report();
            if (report != null
                    && local.historyId() != 0
                    && report.historyId() != 0
                    && report.historyId() != local.historyId()) {
                // It belongs to a separately founded group, whose indexes mean nothing here.
                continue;
            }
            if (report != null && reply.soleVoterEvidence().lacksConfigurationOf(localEvidence)) {
                reports.put(report.id(), report.withEmptyLog());
                continue;
            }
            observedIndex = Math.max(observedIndex, reply.seenIndex());
            if (report != null && !report.id().equals(local.id())) {
                reports.put(report.id(), report);
                contacts.addAll(report.voters());
                highestCommitIndex = Math.max(highestCommitIndex, report.commitIndex());
            }
        }
        if (!respondents.containsAll(reports.keySet())) {
            respondentsChangedNanos = System.nanoTime();
            graceElapsed = false;
        }
        respondents = reports.keySet();
        var evidence = new RestartRule.Evidence(
                Math.max(observedIndex, highestCommitIndex),
                graceElapsed,
                host.stateProvider().isNewGroup(groupId));
        return RestartRule.decideRestart(local, reports.values(), evidence);
    }
}
