package io.sentinelsync.raft;

import static io.sentinelsync.raft.LeadershipProofs.IDLE_TIMEOUT_NANOS;
import static io.sentinelsync.raft.LeadershipProofs.NO_OP_INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.ServiceException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;

class LeadershipProofsTest {
    private record Timer(Runnable task, long delayNanos) {}

    private final List<CompletableFuture<Boolean>> noOps = new ArrayList<>();
    private final List<Timer> timers = new ArrayList<>();
    private long nowNanos;
    private boolean isStopping;
    private final LeadershipProofs proofs = new LeadershipProofs(this::appendNoOp, this::scheduleTask, () -> nowNanos);

    @Test
    void sharesNextDataEntryButNotEarlierOne() {
        CompletableFuture<Boolean> earlierEntry = startBusyLog();
        List<CompletableFuture<Void>> calls = List.of(proofs.proveLeadership(), proofs.proveLeadership());
        CompletableFuture<Boolean> nextEntry = appendData();
        timers.get(0).task().run();

        earlierEntry.complete(true);
        assertThat(calls).noneMatch(CompletableFuture::isDone);
        nextEntry.complete(true);
        assertThat(calls).allSatisfy(call -> assertThat(call).isCompleted());
        assertThat(noOps).isEmpty();
    }

    @Test
    void ignoresEntryWhoseAppendBeganBeforeCall() {
        startBusyLog().complete(true);
        List<CompletableFuture<Void>> calls = new ArrayList<>();

        proofs.appendData(() -> {
                    calls.add(proofs.proveLeadership());
                    return CompletableFuture.completedFuture(true);
                })
                .join();

        assertThat(calls.get(0)).isNotDone();
    }

    @Test
    void failsWithSharedEntry() {
        startBusyLog().complete(true);
        CompletableFuture<Void> call = proofs.proveLeadership();

        appendData().completeExceptionally(new ServiceException(RaftError.NOT_LEADER, "The leader was deposed."));

        assertThat(call.handle((unused, failure) -> ServiceException.hasCode(failure, RaftError.NOT_LEADER)))
                .isCompletedWithValue(true);
    }

    @Test
    void commitsNoOpAtEndOfIntervalWithoutData() {
        startBusyLog().complete(true);
        nowNanos += 5;
        CompletableFuture<Void> call = proofs.proveLeadership();
        assertThat(timers).extracting(Timer::delayNanos).containsExactly(NO_OP_INTERVAL_NANOS - 5);

        timers.get(0).task().run();

        assertThat(call).isNotDone();
        noOps.get(0).complete(true);
        assertThat(call).isCompleted();
    }

    @Test
    void commitsNoOpImmediatelyForRareCallAndOnIdleLog() {
        startBusyLog().complete(true);
        List<CompletableFuture<Void>> calls = new ArrayList<>();
        nowNanos += NO_OP_INTERVAL_NANOS;
        calls.add(proofs.proveLeadership());
        nowNanos = IDLE_TIMEOUT_NANOS;
        calls.add(proofs.proveLeadership());
        calls.add(proofs.proveLeadership());

        assertThat(noOps).hasSameSizeAs(calls);
        assertThat(timers).isEmpty();
    }

    @Test
    void commitsNoOpImmediatelyIfTimerIsRefused() {
        startBusyLog().complete(true);
        isStopping = true;

        CompletableFuture<Void> call = proofs.proveLeadership();

        noOps.get(0).complete(true);
        assertThat(call).isCompleted();
    }

    /** Completes one proof, and returns an uncommitted entry with data. */
    private CompletableFuture<Boolean> startBusyLog() {
        CompletableFuture<Void> call = proofs.proveLeadership();
        noOps.remove(0).complete(true);
        assertThat(call).isCompleted();
        return appendData();
    }

    private CompletableFuture<Boolean> appendData() {
        return proofs.appendData(CompletableFuture<Boolean>::new);
    }

    private CompletableFuture<Boolean> appendNoOp() {
        var noOp = new CompletableFuture<Boolean>();
        noOps.add(noOp);
        return noOp;
    }

    private void scheduleTask(Runnable task, long delayNanos) {
        if (isStopping) {
            throw new RejectedExecutionException();
        }
        timers.add(new Timer(task, delayNanos));
    }
}
