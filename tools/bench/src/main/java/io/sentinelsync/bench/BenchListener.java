package io.sentinelsync.bench;

import java.util.List;

/** Observes a run. Methods are called from several threads and must not block. */
public interface BenchListener {
    default void onProgress(String message) {}

    /** Called only for tablets that run in this process. */
    default void onConfirmation(int tablet, String nodeId, double latencyMillis) {}

    /** Called when a deployment, event or fault starts. {@code targets} are node IDs or stream names. */
    default void onActionStarted(String action, List<String> targets, double second) {}
}
