package io.sentinelsync.cluster;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.Locale;

/** The stages of a confirmation, in order. docs/runbook.md lists what delays each. */
public enum ConfirmationStage {
    BUMP_WAIT,
    ROUND,
    SOURCE_WRITE,
    DELIVERY,
    EVALUATION,
    CHECK,
    RAFT,
    FEED,
    SOCKET;

    public Timer registerTimer(MeterRegistry registry) {
        return registry.timer("sentinelsync.confirmation.stage", "stage", name().toLowerCase(Locale.ROOT));
    }
}
