package io.sentinelsync.bench.fault;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import io.sentinelsync.bench.BenchError;
import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.access.ServiceControl;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.workload.Action;
import io.sentinelsync.bench.workload.Action.TargetKind;
import io.sentinelsync.bench.workload.ActionKind;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.simulator.Fault;
import io.sentinelsync.simulator.SimulatorControl;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Executes one action on the streams, the source or the nodes, and blocks until it has ended. Thread-safe. */
public final class ActionExecutor {
    private final Fleet fleet;
    private final Optional<ServiceControl> service;
    private final Optional<SimulatorControl> simulator;
    private final Optional<NodeFaults> nodeFaults;

    public ActionExecutor(
            Fleet fleet,
            Optional<ServiceControl> service,
            Optional<SimulatorControl> simulator,
            Optional<NodeFaults> nodeFaults) {
        this.fleet = fleet;
        this.service = service;
        this.simulator = simulator;
        this.nodeFaults = nodeFaults;
    }

    /**
     * Returns details for the report, or throws UNSUPPORTED_ACTION.
     *
     * @param seconds the finite duration
     * @param onStart receives the names of the targets just before the action takes effect
     */
    String executeAction(Action action, double seconds, ExecutorService threads, Consumer<List<String>> onStart)
            throws IOException, InterruptedException, ExecutionException {
        List<String> streamNames = action.streams().stream()
                .map(stream -> fleet.getView(stream).getName())
                .toList();
        switch (action.kind().getSubject()) {
            case LOAD, TABLETS -> onStart.accept(List.of());
            case STREAMS -> {
                onStart.accept(
                        action.parameters() instanceof Action.Cutover cutover
                                ? List.of(fleet.getView(cutover.toStream()).getName())
                                : streamNames);
                changeStreams(action);
            }
            case SOURCE -> {
                Fault fault = createSourceFault(action, Duration.ofMillis(Math.round(seconds * 1000)));
                SimulatorControl control = getSimulator();
                onStart.accept(fault instanceof Fault.OfStreams ? streamNames : List.of());
                control.injectFault(fault);
                if (fault instanceof Fault.InvalidateStream) {
                    getService().commandSpooledStreams(action.streams(), "resnapshot");
                } else if (fault instanceof Fault.BlockStream) {
                    getService().commandSpooledStreams(action.streams(), "pause");
                }
                EpochClock.sleepSeconds(
                        fault instanceof Fault.Timed timed ? timed.duration().toMillis() / 1e3 : 0);
                if (fault instanceof Fault.BlockStream) {
                    getService().commandSpooledStreams(action.streams(), "resume");
                }
            }
            case NODES -> {
                List<NodeId> nodes = resolveTarget(action);
                onStart.accept(Lists.transform(nodes, NodeId::value));
                return action.kind() == ActionKind.ROLLING_RESTART
                        ? restartInTurn(action, nodes)
                        : applyToAll(action, nodes, seconds, threads);
            }
        }
        return "";
    }

    private void changeStreams(Action action) throws InterruptedException {
        if (action.parameters() instanceof Action.Cutover cutover) {
            getService().startCutover(cutover, action.overSeconds());
        } else if (action.kind() == ActionKind.STOP_STREAM) {
            getService().stopStreams(action.streams());
        } else {
            getService().expireHistory();
        }
    }

    private Fault createSourceFault(Action action, Duration duration) {
        List<String> streamIds = action.streams().stream()
                .flatMap(stream -> getService().findStreamId(stream).stream())
                .toList();
        if (streamIds.isEmpty()) {
            throw new ServiceException(BenchError.UNSUPPORTED_ACTION, "None of the action's streams is deployed.");
        }
        return switch (action.kind()) {
            case SOURCE_FAILOVER ->
                new Fault.SourceFailover(Double.isInfinite(action.durationSeconds()) ? Duration.ZERO : duration);
            case DROP_SOURCE_ACK -> new Fault.DropAcknowledgements(action.getMagnitude(), duration);
            case CLOSE_CURSORS -> new Fault.CloseCursors(List.of(), (int) action.getMagnitude());
            case BLOCK_STREAM -> new Fault.BlockStream(streamIds, duration);
            case INVALIDATE_STREAM -> new Fault.InvalidateStream(streamIds);
            case DAMAGE_SENTINEL ->
                new Fault.DamageSentinel(Fault.SentinelDamage.valueOf(
                        ((Action.SentinelDamage) action.parameters()).mode().name()));
            default -> throw new IllegalArgumentException("action=%s is not a source fault".formatted(action.kind()));
        };
    }

    private List<NodeId> resolveTarget(Action action) {
        NodeFaults faults = getNodeFaults();
        List<NodeId> nodes = faults.listServiceNodes();
        if (action.target().kind() == TargetKind.ALL) {
            return nodes;
        }
        if (action.target().kind() == TargetKind.SOURCE_PRIMARY) {
            return List.of(getSimulator().findPrimary());
        }
        if (action.target().kind() == TargetKind.READERS) {
            List<NodeId> readers = getService().listReaders();
            if (readers.isEmpty()) {
                throw new ServiceException(BenchError.UNSUPPORTED_ACTION, "The last status shows no reader.");
            }
            return readers;
        }
        List<NodeId> runningNodes =
                nodes.stream().filter(node -> !faults.isUnderFault(node)).toList();
        List<NodeId> candidates = runningNodes.isEmpty() ? nodes : runningNodes;
        if (action.target().kind() == TargetKind.RANDOM) {
            return List.of(candidates.get(new SplittableRandom(action.seed()).nextInt(candidates.size())));
        }
        return List.of(getService().selectNode(action.target(), candidates));
    }

    private String restartInTurn(Action action, List<NodeId> nodes) throws IOException, InterruptedException {
        long startMicros = EpochClock.getMicros();
        for (int index = 0; index < nodes.size(); index++) {
            EpochClock.sleepUntil(startMicros + EpochClock.toMicros(action.overSeconds() * index / nodes.size()));
            getNodeFaults().applyFault(action, nodes.get(index), 0);
            getService().waitUntilHealthy(Duration.ofSeconds(10));
        }
        return "";
    }

    private String applyToAll(Action action, List<NodeId> nodes, double seconds, ExecutorService threads)
            throws InterruptedException, ExecutionException {
        List<Callable<String>> tasks =
                Lists.transform(nodes, node -> () -> getNodeFaults().applyFault(action, node, seconds));
        List<String> details = new ArrayList<>();
        for (Future<String> result : threads.invokeAll(tasks)) {
            details.add(result.get());
        }
        return details.stream().filter(text -> !text.isEmpty()).collect(joining("; "));
    }

    ServiceControl getService() {
        return service.orElseThrow(
                () -> new ServiceException(BenchError.UNSUPPORTED_ACTION, "The server has no known admin API."));
    }

    private SimulatorControl getSimulator() {
        return simulator.orElseThrow(
                () -> new ServiceException(BenchError.UNSUPPORTED_ACTION, "Source faults need the simulated source."));
    }

    private NodeFaults getNodeFaults() {
        return nodeFaults.orElseThrow(() -> new ServiceException(
                BenchError.UNSUPPORTED_ACTION, "Node faults apply only to processes that the run started."));
    }
}
