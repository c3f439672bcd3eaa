package io.sentinelsync.bench.generator;

import io.sentinelsync.bench.measure.Measurements;
import io.sentinelsync.bench.workload.Action;

/** Drives and checks one shard of the fleet, in this process or in another. */
public interface Generator extends AutoCloseable {
    /** Connects the tablets that are online before the warm-up, and waits for their first checkpoints. */
    void connectTablets() throws InterruptedException;

    /** Runs the warm-up, the measured period that starts at {@code originMicros}, and the drain. */
    Measurements.Totals runLoad(long originMicros) throws InterruptedException;

    /** Holds back the traffic between the tablets and a node. Thread-safe. */
    void blockNode(String nodeId, Action.Direction direction, long untilMicros);

    long getPid();

    @Override
    void close();
}
