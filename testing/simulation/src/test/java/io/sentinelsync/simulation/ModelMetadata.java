package io.sentinelsync.simulation;

import io.sentinelsync.sentinel.SentinelEpoch;
import java.util.function.UnaryOperator;

/** The epoch record, and a local copy that follows it with a delay. */
final class ModelMetadata {
    private final EventLoop loop;
    private SentinelEpoch latestEpoch = SentinelEpoch.NONE;
    private SentinelEpoch localEpoch = SentinelEpoch.NONE;

    ModelMetadata(EventLoop loop) {
        this.loop = loop;
    }

    SentinelEpoch getLatestEpoch() {
        return latestEpoch;
    }

    SentinelEpoch getLocalEpoch() {
        return localEpoch;
    }

    void updateEpoch(UnaryOperator<SentinelEpoch> transition, Runnable onCommitted) {
        loop.sendMessage(() -> {
            latestEpoch = transition.apply(latestEpoch);
            loop.scheduleTask(loop.drawDuration(50), () -> localEpoch = latestEpoch);
            loop.sendMessage(onCommitted);
        });
    }
}
