package io.sentinelsync.raft;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.sentinelsync.core.ServiceException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.ratis.util.function.CheckedFunction;
import org.apache.ratis.util.function.CheckedRunnable;

/** Runs calls to a log's running member, and the steps of its {@link MemberLifecycle}, one at a time and in order. */
final class MemberExecutor {
    private final GroupContext group;
    private final MemberLifecycle lifecycle;
    private final InlineSerialExecutor executor;

    MemberExecutor(GroupContext group, MemberLifecycle lifecycle) {
        this.group = group;
        this.lifecycle = lifecycle;
        executor = new InlineSerialExecutor(group.getHost().pool(), group::reportFatalError);
    }

    /** Runs {@code query}, which must not block, whether or not the member is running. */
    <R> CompletableFuture<R> runQuery(Supplier<R> query) {
        return CompletableFuture.supplyAsync(query, task -> executor.execute(false, task))
                .exceptionallyCompose(this::translateFailure);
    }

    <R> CompletableFuture<R> callMember(
            boolean mayBlock, CheckedFunction<RatisMember, CompletableFuture<R>, IOException> handler) {
        var reply = new CompletableFuture<CompletableFuture<R>>();
        executor.execute(mayBlock, () -> {
            try {
                reply.complete(handler.apply(getRunningMember()));
            } catch (IOException | RuntimeException e) {
                reply.completeExceptionally(e);
            }
        });
        return reply.thenCompose(Function.identity()).exceptionallyCompose(this::translateFailure);
    }

    /** A Ratis server that closes during a request throws unchecked exceptions, which are no internal errors. */
    private <R> CompletableFuture<R> translateFailure(Throwable failure) {
        Throwable cause = ServiceException.unwrapFailure(failure);
        return failedFuture(
                cause instanceof ServiceException
                        ? cause
                        : new ServiceException(RaftError.LOG_FAILED, group + ": " + cause, cause));
    }

    /** Runs {@code step} in order with the incoming messages. Its failure is fatal and not passed to the caller. */
    CompletableFuture<Void> runLifecycleStep(CheckedRunnable<IOException> step) {
        return CompletableFuture.runAsync(
                () -> runGuarded(step, group::reportFatalError), task -> executor.execute(true, task));
    }

    static void runGuarded(CheckedRunnable<IOException> task, Consumer<Throwable> onFailure) {
        try {
            task.run();
        } catch (IOException | RuntimeException | Error e) {
            onFailure.accept(e);
        }
    }

    RatisMember getRunningMember() {
        RatisMember member = lifecycle.getMember();
        if (member == null || !member.isRunning()) {
            throw createRecoveringError();
        }
        return member;
    }

    ServiceException createRecoveringError() {
        return new ServiceException(
                group.isStopped() ? RaftError.LOG_CLOSED : RaftError.LOG_RECOVERING,
                "The log of %s is not running.".formatted(group));
    }
}
