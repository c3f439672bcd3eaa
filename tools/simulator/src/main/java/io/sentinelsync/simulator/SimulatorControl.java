package io.sentinelsync.simulator;

import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.HttpCaller;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A blocking, thread-safe client of the control ports. Each call tries the nodes in turn until one reaches the primary,
 * and fails with SIMULATOR_UNAVAILABLE after a minute, or with INVALID_ARGUMENT at once.
 */
public final class SimulatorControl {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration RETRY_DELAY = Duration.ofMillis(20);

    private final List<SimulatorConfig.Node> nodes;
    private final HttpCaller caller =
            HttpCaller.DEFAULT.withAcceptedTypes("application/json, application/octet-stream");
    private volatile int preferredNodeIndex;

    public SimulatorControl(List<SimulatorConfig.Node> nodes) {
        this.nodes = List.copyOf(nodes);
        preferredNodeIndex = ThreadLocalRandom.current().nextInt(Short.MAX_VALUE);
    }

    /** Waits until every node accepts drivers and reaches the primary. */
    public void waitUntilReady() {
        nodes.forEach(node -> sendRequest(List.of(node), "GET", "/primary", Bytes.EMPTY));
    }

    public NodeId findPrimary() {
        return Json.decode(sendRequest(nodes, "GET", "/primary", Bytes.EMPTY), NodeId.class);
    }

    /** Starts {@code fault} exactly once, and returns when it is in effect on every reachable node. */
    public void injectFault(Fault fault) {
        sendRequest(nodes, "POST", "/faults?id=" + ThreadLocalRandom.current().nextLong(), Json.encode(fault));
    }

    /** Ends all {@link Fault.Timed} faults. */
    public void clearFaults() {
        sendRequest(nodes, "DELETE", "/faults", Bytes.EMPTY);
    }

    /** Replaces the configured behavior on all nodes, durably. */
    public void setBehavior(SourceBehavior behavior) {
        sendRequest(nodes, "PUT", "/behavior", Json.encode(behavior));
    }

    /** Returns counters that include every write acknowledged before this call. */
    public SimulatorCounters getCounters() {
        return Json.decode(sendRequest(nodes, "GET", "/counters", Bytes.EMPTY), SimulatorCounters.class);
    }

    /** Returns the next commits after {@code afterIndex}, a few MB at most, without waiting for new ones. */
    public CommitPage readCommitPage(long afterIndex) {
        return CommitPage.decodePage(
                sendRequest(nodes, "GET", "/commits?after=" + afterIndex, Bytes.EMPTY), afterIndex);
    }

    public List<CommitRecord> readCommits(long afterIndex) {
        return readCommitPage(afterIndex).records();
    }

    private Bytes sendRequest(List<SimulatorConfig.Node> candidates, String method, String path, Bytes body) {
        long deadlineNanos = System.nanoTime() + CALL_TIMEOUT.toNanos();
        String lastFailure = "none";
        for (int index = preferredNodeIndex; System.nanoTime() - deadlineNanos < 0; index++) {
            URI uri = URI.create(
                    "http://" + candidates.get(index % candidates.size()).controlAddress() + path);
            try {
                HttpCaller.Response response =
                        caller.sendRequest(method, uri, body, ATTEMPT_TIMEOUT).get();
                Bytes responseBody = response.body();
                if (response.status() == 200) {
                    preferredNodeIndex = index % candidates.size();
                    return responseBody;
                }
                if (response.status() < 500) {
                    throw new ServiceException(CoreError.INVALID_ARGUMENT, responseBody.toUtf8());
                }
                lastFailure = uri + ": " + responseBody.toUtf8();
            } catch (ExecutionException e) {
                lastFailure = uri + ": " + e.getCause();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new ServiceException(SimulatorError.SIMULATOR_UNAVAILABLE, "Interrupted while calling " + uri, e);
            }
            Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
        }
        throw new ServiceException(
                SimulatorError.SIMULATOR_UNAVAILABLE,
                "The simulator did not answer within %d s (%s). Check that a majority of its voters is running."
                        .formatted(CALL_TIMEOUT.toSeconds(), lastFailure));
    }
}
