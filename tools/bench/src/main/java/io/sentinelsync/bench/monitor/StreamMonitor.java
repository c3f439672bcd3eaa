package io.sentinelsync.bench.monitor;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.access.ServiceControl;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.StreamContent;
import io.sentinelsync.bench.measure.SampleRecorder;
import io.sentinelsync.bench.workload.Action;
import io.sentinelsync.bench.workload.ActionKind;
import io.sentinelsync.bench.workload.Workload;
import io.sentinelsync.simulator.SimulatorControl;
import io.sentinelsync.simulator.SimulatorCounters;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Polls operator status and the simulator's counters. Thread-safe. */
public final class StreamMonitor {
    private static final Set<ActionKind> STREAM_FAULTS =
            Set.of(ActionKind.BLOCK_STREAM, ActionKind.INVALIDATE_STREAM, ActionKind.DAMAGE_SENTINEL);
    private static final int SIZE_SAMPLE_COUNT = 10_000;

    private final ServiceControl service;
    private final Optional<SimulatorControl> simulator;
    private final SampleRecorder recorder;
    private final List<StreamTracker> trackers;

    public StreamMonitor(ServiceControl service, Optional<SimulatorControl> simulator, SampleRecorder recorder) {
        this.service = service;
        this.simulator = simulator;
        this.recorder = recorder;
        this.trackers = recorder.fleet().getViews().stream()
                .map(view -> new StreamTracker(view, estimateCoveredBytes(recorder.fleet(), view), recorder))
                .toList();
    }

    private static double estimateCoveredBytes(Fleet fleet, StreamContent view) {
        double byteCount = 1;
        for (int collection : view.getSpec().collections()) {
            Workload.CollectionSpec spec = fleet.getCollection(collection);
            double meanSize = IntStream.range(0, SIZE_SAMPLE_COUNT)
                    .map(fleet.getDocuments().getGenerator(collection)::getSizeBytes)
                    .average()
                    .orElseThrow();
            byteCount += meanSize
                    * spec.documentsPerOwner()
                    * fleet.getTopology()
                            .getOwnersInRegions(spec.scope(), view.getRegions())
                            .size();
        }
        return byteCount;
    }

    public synchronized void recordAction(Action action) {
        if (STREAM_FAULTS.contains(action.kind())) {
            action.streams().stream()
                    .filter(stream -> service.findStreamId(stream).isPresent())
                    .forEach(stream -> trackers.get(stream).recordFault(action.kind(), EpochClock.getMicros()));
        }
    }

    public void pollStreams() {
        service.fetchStatus()
                .ifPresent(status ->
                        recordPoll(status, EpochClock.getMicros(), simulator.map(SimulatorControl::getCounters)));
    }

    private synchronized void recordPoll(JsonNode status, long statusMicros, Optional<SimulatorCounters> counters) {
        Map<String, Long> scannedBytes =
                counters.map(SimulatorCounters::scannedBytesByStream).orElse(Map.of());
        Map<String, Long> tokenErrorCounts =
                counters.map(SimulatorCounters::tokenErrorCountsByStream).orElse(Map.of());
        for (StreamContent view : recorder.fleet().getViews()) {
            StreamTracker tracker = trackers.get(view.getIndex());
            service.findStreamStatus(status, view.getIndex()).ifPresent(stream -> {
                if (view.getSpec().startAtSeconds().isPresent()) {
                    tracker.recordDeployment(service.getDeploymentMicros(view.getIndex()));
                }
                String id = stream.path("id").asText();
                tracker.recordPoll(
                        stream, scannedBytes.getOrDefault(id, 0L), tokenErrorCounts.getOrDefault(id, 0L), statusMicros);
            });
        }
    }

    public synchronized boolean hasPendingSnapshot() {
        return IntStream.range(0, trackers.size())
                .anyMatch(stream -> trackers.get(stream).isSnapshotPending()
                        && service.findStreamId(stream).isPresent());
    }

    public synchronized List<Resnapshot> finishTracking() {
        return trackers.stream()
                .flatMap(tracker -> tracker.finishTracking().stream())
                .sorted(Comparator.comparingDouble(Resnapshot::second))
                .toList();
    }
}
