package io.sentinelsync.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sentinelsync.core.FailureTimeouts;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.function.CheckedRunnable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a log's member once the restart rule allows it, restarts it when necessary, and schedules its maintenance. */
final class MemberSupervisor {
    private static final Logger LOG = LoggerFactory.getLogger(MemberSupervisor.class);
    private static final long PURGE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    /**
     * Time for a group that has outgrown this node's configuration or disk to make contact. It is counted in ticks, because this
     * process receives no message while it is paused.
     */
    static final int CONTACT_WAIT_TICKS = FailureTimeouts.scaleCount(12);

    private final GroupContext group;
    private final MemberLifecycle lifecycle;
    private final MemberExecutor executor;
    private final LogMaintenance maintenance;
    private final Set<Member> contacts = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean backgroundTaskRunning = new AtomicBoolean();
    private volatile RecoveryProbe probe;
    private volatile boolean recovering = true;
    private volatile boolean lost;
    private volatile long lastWarningNanos = System.nanoTime();
    private int remainingContactTicks;
    private long nextPurgeNanos =
            System.nanoTime() + ThreadLocalRandom.current().nextLong(PURGE_INTERVAL_NANOS);

    MemberSupervisor(
            GroupContext group,
            MemberLifecycle lifecycle,
            MemberExecutor executor,
            LogMaintenance maintenance,
            List<Member> members,
            boolean founding) {
        this.group = group;
        this.lifecycle = lifecycle;
        this.executor = executor;
        this.maintenance = maintenance;
        contacts.addAll(members);
        probe = new RecoveryProbe(group, lifecycle.createReport(false), contacts);
        // A wiped founder or a sole voter would otherwise start before members outside its configuration can contact
        // it.
        boolean mayStartAlone =
                contacts.size() == 1 || (founding && lifecycle.getSummary().isEmpty());
        boolean awaitsContact =
                mayStartAlone && !group.getHost().stateProvider().isNewGroup(group.getGroupId());
        remainingContactTicks = awaitsContact ? CONTACT_WAIT_TICKS : 0;
    }

    boolean isLost() {
        return lost;
    }

    /** Does not block. Called from the host's timer thread only. */
    void onTick() {
        RatisMember member = lifecycle.getMember();
        if (member == null) {
            if (remainingContactTicks > 0) {
                remainingContactTicks--;
            } else if (recovering) {
                runInBackground(this::attemptRecovery, group::reportFatalError);
            }
            return;
        }
        try {
            DivisionInfo info = member.getDivision().getInfo();
            if (info.getLifeCycleState() == LifeCycle.State.CLOSED
                    || member.getAdapter().hasFragmentReadFailed()) {
                runInBackground(
                        () -> executor.runLifecycleStep(() -> handleClosedServer(member))
                                .join(),
                        group::reportFatalError);
                return;
            }
            if (member.isElectedWithoutMajority()) {
                runInBackground(
                        () -> executor.runLifecycleStep(() -> restartAfterStaleElection(member))
                                .join(),
                        group::reportFatalError);
                return;
            }
            if (member.isElectedWithShortLog()) {
                runInBackground(
                        () -> executor.runLifecycleStep(() -> discardDivergedLog(member))
                                .join(),
                        group::reportFatalError);
                return;
            }
            if (member.getInboundHandler().isInactiveVoter()) {
                runInBackground(() -> activateVoter().join(), member::reportFailure);
            }
            maintenance.superviseLeadership(member);
            if (System.nanoTime() - nextPurgeNanos > 0) {
                nextPurgeNanos = System.nanoTime() + PURGE_INTERVAL_NANOS;
                runInBackground(
                        () -> maintenance.purgeLog(
                                member, group.getHost().retainedEntryCount().getAsLong()),
                        member::reportFailure);
            } else if (info.getLeaderId() == null && !member.isCaughtUp()) {
                runInBackground(this::reviseMinElectableEntry, member::reportFailure);
            }
        } catch (RuntimeException e) {
            member.reportFailure(e);
        }
    }

    void recordContact(Member sender) {
        if (recovering) {
            contacts.add(sender);
        }
    }

    void discardDivergedLog(RatisMember member) throws IOException {
        if (member.equals(lifecycle.getMember())) {
            LOG.warn("Discarding the log of {}: it has committed entries that the rest of the group lacks", group);
            lifecycle.discardLog();
            probe = new RecoveryProbe(group, lifecycle.createReport(false), contacts);
            recovering = true;
        }
    }

    private void attemptRecovery() {
        if (!recovering) {
            return;
        }
        RestartRule.Decision decision = probe.compareLogs(true);
        lost = decision.verdict() == RestartRule.Verdict.LOST;
        if (decision.allowsStart()) {
            LOG.info("Starting {} with verdict={}: {}", group, decision.verdict(), decision.reason());
            executor.runLifecycleStep(() -> {
                        recovering = false;
                        if (!group.isStopped()) {
                            lifecycle.startRecovered(decision);
                        }
                    })
                    .join();
        } else if (System.nanoTime() - lastWarningNanos > WARNING_INTERVAL_NANOS) {
            lastWarningNanos = System.nanoTime();
            LOG.warn("{}: {} cannot start yet: {}", RaftError.LOG_RECOVERING, group, decision.reason());
        }
    }

    /** Lowers a minimum electable entry that only a member that has since failed could have reached. */
    private void reviseMinElectableEntry() {
        RestartRule.Decision decision = probe.compareLogs(false);
        if (decision.allowsStart() && decision.best().lastEntry().precedes(group.getMinElectableEntry())) {
            group.setUnverified(true);
            group.getEvidence().recordLoweredMinEntry(group.getMinElectableEntry(), decision.best());
            group.setMinElectableEntry(decision.best().lastEntry());
        }
    }

    /** Ignores a failure, because the next tick retries. */
    private CompletableFuture<Boolean> activateVoter() {
        return executor.callMember(true, member -> {
                    if (member.getInboundHandler().isInactiveVoter()) {
                        member.getInboundHandler().activateVoter();
                    }
                    return completedFuture(true);
                })
                .exceptionally(failure -> false);
    }

    private void handleClosedServer(RatisMember member) throws IOException {
        if (member.equals(lifecycle.getMember()) && !group.isStopped()) {
            StateMachineAdapter adapter = member.getAdapter();
            if (adapter.hasFragmentReadFailed() || adapter.hasTruncationSinceLastApply()) {
                // The restart verifies the files, and a failure with another cause repeats without the truncation.
                LOG.warn(
                        "Restarting the member of {}: a truncation or a stop interrupted the apply of an entry", group);
            } else if (!member.hasBeenOutsideConfiguration()) {
                throw new IOException("Ratis closed the server after an internal error");
            }
            lifecycle.restartServer();
        }
    }

    private void restartAfterStaleElection(RatisMember member) throws IOException {
        if (member.equals(lifecycle.getMember()) && !group.isStopped()) {
            LOG.warn("Restarting the member of {}: it was elected with the votes of an earlier term", group);
            lifecycle.restartServer();
        }
    }

    private void runInBackground(CheckedRunnable<IOException> task, Consumer<Throwable> onFailure) {
        if (backgroundTaskRunning.compareAndSet(false, true)) {
            group.getHost().pool().execute(() -> {
                MemberExecutor.runGuarded(task, onFailure);
                backgroundTaskRunning.set(false);
            });
        }
    }
}
