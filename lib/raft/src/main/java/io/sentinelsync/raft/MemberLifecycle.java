package io.sentinelsync.raft;

import io.sentinelsync.core.Directories;
import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;

/**
 * Starts and stops a group's Ratis server. The server runs only after the {@link RestartRule} allows it, so a recovering
 * member cannot vote or acknowledge. A snapshot is installed, and a diverged log discarded, with the server stopped.
 *
 * <p>Methods that change the state must be serialized; the getters are thread-safe.
 */
final class MemberLifecycle {

    private final GroupContext group;
    private final LogDirectory directory;
    private final Member self;
    private final List<Member> expectedVoters;
    private final boolean founding;
    private volatile LogInspector.Summary summary;
    private volatile @Nullable RatisMember member;
    private long stateIndex;

    MemberLifecycle(GroupContext group, List<Member> expectedVoters, boolean founding) throws IOException {
        this.group = group;
        this.expectedVoters = List.copyOf(expectedVoters);
        this.founding = founding;
        directory = group.getDirectory();
        self = group.getHost().self();
        Directories.deleteIfExists(directory.getTemporaryDirectory());
        Files.createDirectories(directory.getTemporaryDirectory());
        group.getEvidence().loadGaps();
        stateIndex = Math.max(0, group.getStateMachine().getDurableIndex());
        // Other members, or the owner of a rebuildable log, supply the entries that a disk has lost.
        boolean isOnlyCopy = !group.getStateMachine().isRebuildable()
                && expectedVoters.stream().allMatch(voter -> voter.id().equals(self.id()));
        inspectLog(isOnlyCopy ? Math.max(stateIndex, group.getHost().getSeenIndex(group.getGroupId())) : 0);
    }

    @Nullable
    RatisMember getMember() {
        return member;
    }

    /** Returns the content of the directory when the server last stopped or, before that, when the log opened. */
    LogInspector.Summary getSummary() {
        return summary;
    }

    /** Returns the history ID, or 0 while the member may still adopt that of a leader. */
    long getFixedHistoryId() {
        RatisMember running = member;
        boolean fixed = summary.hasData()
                || (running != null && running.getDivision().getRaftLog().getLastCommittedIndex() >= 0);
        return fixed ? directory.getManifest().historyId() : 0;
    }

    MemberReport createReport(boolean noOpCommitted) {
        RatisMember running = member;
        LogInspector.Summary disk = summary;
        if (running == null) {

            List<Member> voters = disk.isEmpty() ? expectedVoters : disk.voters();
            return new MemberReport(
                    self.id(),
                    false,
                    isIntact(disk.lastEntry()),
                    founding,
                    getFixedHistoryId(),
                    disk.term(),
                    disk.lastEntry(),
                    disk.appliedEntry().index(),
                    voters,
                    false);
        }
        RaftServer.Division division = running.getDivision();
        var report = new MemberReport(
                self.id(),
                running.isCaughtUp(),
                running.isCaughtUp() || isIntact(running.getLastEntry()),
                founding,
                getFixedHistoryId(),
                division.getInfo().getCurrentTerm(),
                running.getLastEntry(),
                division.getRaftLog().getLastCommittedIndex(),
                RatisPeers.toMembers(division.getRaftConf().getAllPeers()),
                noOpCommitted);
        if (running.isElectedWithShortLog()) {
            throw new ServiceException(RaftError.LOG_RECOVERING, "The log of %s is being discarded.".formatted(group));
        }
        return report;
    }

    void startRecovered(RestartRule.Decision decision) throws IOException {
        MemberReport best = decision.best();

        boolean unverified = decision.verdict() == RestartRule.Verdict.RESUME_UNVERIFIED;
        long termGap = unverified && best.voters().contains(self)
                ? TermGaps.MIN_GAP + ThreadLocalRandom.current().nextInt(TermGaps.MIN_GAP)
                : 0;
        if (summary.isEmpty()) {
            directory.discardLog();
            long historyId = best.historyId() != 0
                    ? best.historyId()
                    : ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
            directory.writeManifest(new LogDirectory.Manifest(historyId, best.lastEntry(), EntryId.NONE, 0, null));
        } else {
            group.getSoleVoterGuard()
                    .recordResume(summary.lastEntry(), best.voters().equals(List.of(self)));
        }
        directory.writeTerm(decision.term() + termGap, self.id());
        group.setMinElectableEntry(best.lastEntry());
        group.setUnverified(unverified);
        boolean isFounding = decision.verdict() == RestartRule.Verdict.FOUND;
        boolean votesWhileEmpty = summary.isEmpty()
                && best.voters().contains(self)
                && (isFounding || best.voters().size() > 1);
        startServer(
                votesWhileEmpty ? best.voters() : List.of(),
                best.voters().indexOf(self) == 0 && (isFounding || best.voters().size() == 1));
    }

    /** Restarts the server from its verified files, without the restart rule. */
    void restartServer() throws IOException {
        RatisMember running = member;
        boolean hadEntries = running != null && running.getAdapter().getAppliedIndex() > 0;
        stopServer();
        inspectLog(0);
        // An emptied member has forgotten its acknowledgements, so it must not vote before the restart rule allows it
        // (I9).
        if (hadEntries && summary.isEmpty()) {
            throw new IOException("its files were damaged while it was open");
        }
        startServer(List.of(), false);
    }

    /** A crash before the manifest is written leaves an empty member. */
    void installRaftSnapshot(RaftProtocol.InstallRequest request, Path files) throws IOException {
        stopServer();
        directory.discardLog();
        group.getStateMachine().installRaftSnapshot(files);
        stateIndex = group.getStateMachine().getDurableIndex();
        directory.writeTerm(request.leaderTerm(), self.id());
        directory.writeConfiguration(request.configuration());
        directory.writeManifest(new LogDirectory.Manifest(
                request.header().historyId(), group.getMinElectableEntry(), request.lastEntry(), stateIndex, null));
        restartServer();
    }

    /** Makes this an empty member, which must pass the restart rule again. */
    void discardLog() throws IOException {
        stopServer();
        directory.discardLog();
        inspectLog(0);
    }

    void stopServer() throws IOException {
        RatisMember running = member;
        member = null;
        if (running != null) {
            stateIndex = running.stopServer();
        }
    }

    private boolean isIntact(EntryId lastEntry) {
        return !lastEntry.equals(EntryId.NONE)
                && !lastEntry.precedes(directory.getManifest().catchUpTarget());
    }

    private void inspectLog(long syncedIndex) throws IOException {
        summary = LogInspector.inspectLog(
                directory, group.getStateMachine(), stateIndex, syncedIndex, this::isReplaceable);
        group.getSoleVoterGuard().loadConfiguration();
        if (summary.appliedEntry().equals(EntryId.NONE)) {
            stateIndex = 0;
        }
    }

    /** The expected voters can include a joining member that has no log yet, so the stored ones take precedence. */
    private boolean isReplaceable(List<Member> storedVoters) {
        List<Member> voters = storedVoters.isEmpty() ? expectedVoters : storedVoters;
        // An empty founder would found the group again under the same ID, instead of reporting its loss.
        return voters.stream().anyMatch(voter -> !voter.id().equals(self.id()))
                || (group.getStateMachine().isRebuildable() && !founding);
    }

    private void startServer(List<Member> initialVoters, boolean campaignsFirst) throws IOException {
        var started = new RatisMember(group, initialVoters, summary.appliedEntry(), stateIndex, campaignsFirst);
        // The adapter's monitor delays onLeaderReady until the log can reach the server.
        synchronized (started.getAdapter()) {
            started.startServer();
            member = started;
        }
    }
}
