package io.sentinelsync.gateway.service;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.sentinelsync.core.PeriodicTasks;
import io.sentinelsync.gateway.GatewaySettings;
import io.sentinelsync.gateway.OverloadException;
import io.sentinelsync.rpc.Transports;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;

/** The threads of one gateway. They are separate from the RPC event loops, so that clients cannot delay Raft. */
final class GatewayThreads implements AutoCloseable {
    private static final int MAX_QUEUED_SIGNATURES = 20_000;

    final EventLoopGroup eventLoops;
    /** Its queue has at most one task per connection. */
    final ExecutorService encodingExecutor;

    /** Its queue has at most one task per sync stream. */
    final ExecutorService resolutionExecutor =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("gateway-resolution", true));

    final ExecutorService signatureExecutor;
    final ExecutorService urgentSignatureExecutor;
    /** Runs rare, slow tasks: JWKS fetches and the compilation of rules. */
    final ExecutorService backgroundExecutor =
            Executors.newCachedThreadPool(new DefaultThreadFactory("gateway-background", true));

    GatewayThreads(GatewaySettings settings) {
        int workerCount = settings.workerThreadCount();
        eventLoops = Transports.createEventLoops("gateway", settings.threadCount());
        encodingExecutor =
                Executors.newFixedThreadPool(workerCount, new DefaultThreadFactory("gateway-encoding", true));
        signatureExecutor = createSignatureExecutor("gateway-signature", workerCount);
        urgentSignatureExecutor = createSignatureExecutor("gateway-urgent-signature", workerCount);
    }

    private static ExecutorService createSignatureExecutor(String threadName, int workerCount) {
        return new ThreadPoolExecutor(
                workerCount,
                workerCount,
                0,
                SECONDS,
                new LinkedBlockingQueue<>(MAX_QUEUED_SIGNATURES),
                new DefaultThreadFactory(threadName, true),
                (task, executor) -> {
                    throw new OverloadException(
                            "This node has %d signatures to verify. Retry later.".formatted(MAX_QUEUED_SIGNATURES));
                });
    }

    /** Returns an executor that discards tasks once {@code loop} has stopped, because callbacks outlive the service. */
    static Executor createExecutor(EventLoop loop, boolean runsAfterIo) {
        return task -> {
            try {
                if (runsAfterIo) {
                    PeriodicTasks.scheduleOnce(loop, task, 0, NANOSECONDS);
                } else {
                    loop.execute(task);
                }
            } catch (RejectedExecutionException e) {
                checkState(loop.isShuttingDown(), "A running event loop rejected a task");
            }
        };
    }

    @Override
    public void close() {
        // The quiet period lets one loop finish the tasks that closing sockets hands it from another.
        eventLoops.shutdownGracefully(50, 2_000, MILLISECONDS).awaitUninterruptibly();
        List.of(encodingExecutor, resolutionExecutor, signatureExecutor, urgentSignatureExecutor, backgroundExecutor)
                .forEach(ExecutorService::shutdownNow);
    }
}
