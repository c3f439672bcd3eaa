package io.sentinelsync.replicator.service;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.replicator.log.AppliedState;
import io.sentinelsync.replicator.log.StorageLag;
import io.sentinelsync.replicator.protocol.StreamHealth;
import io.sentinelsync.stream.StreamHead;
import io.sentinelsync.stream.StreamState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The meters of a stream shard. They exist only on its leader, so that each shard has one series. */
final class StreamMeters implements AutoCloseable {
    private static final String PREFIX = "sentinelsync.replicator.";

    private final MeterRegistry registry;
    private final Tags tags;
    private final List<Meter> meters = new ArrayList<>();

    StreamMeters(
            MeterRegistry registry,
            String ruleSet,
            ShardId shardId,
            Supplier<AppliedState> state,
            Supplier<StreamHealth> health,
            BooleanSupplier isRepairingLoss,
            LongSupplier diskBytes,
            Supplier<StorageLag> storageLag) {
        this.registry = registry;
        tags = Tags.of(
                "stream",
                shardId.getStreamId().toString(),
                "rule_set",
                ruleSet,
                "shard",
                Integer.toString(shardId.getIndex()));
        addGauge("shards", shardId::getCount);
        addCounter("changes", () -> state.get().progress().changeCount());
        addCounter("operations", () -> state.get().progress().operationCount());
        addCounter("resnapshots", () -> state.get().progress().resnapshotCount());
        addCounter("log.entries", () -> state.get().head().position().index());
        addGauge("rejected.documents", () -> (double) state.get().progress().rejectedDocumentCount());
        addGauge("snapshotting", () -> state.get().head().state() == StreamState.SNAPSHOTTING ? 1 : 0);
        addGauge("resnapshotting", () -> isResnapshotting(state.get().head(), isRepairingLoss) ? 1 : 0);
        addGauge("stalled", () -> health.get().stall() == null ? 0 : 1);
        addGauge("lag.seconds", () -> health.get().lagNanos() / 1e9);
        addGauge("storage.lag.seconds", () -> storageLag.get().lagNanos() / 1e9);
        addGauge("token.age.seconds", () -> health.get().tokenAgeNanos() / 1e9);
        addGauge("disk.bytes", () -> (double) diskBytes.getAsLong());
    }

    @Override
    public void close() {
        meters.forEach(registry::remove);
    }

    private void addCounter(String name, LongSupplier value) {
        meters.add(FunctionCounter.builder(PREFIX + name, this, unused -> (double) value.getAsLong())
                .tags(tags)
                .register(registry));
    }

    private void addGauge(String name, DoubleSupplier value) {
        meters.add(Gauge.builder(PREFIX + name, value::getAsDouble).tags(tags).register(registry));
    }

    /** A scan that only new rules have caused raises no alert. */
    private static boolean isResnapshotting(StreamHead head, BooleanSupplier isRepairingLoss) {
        return head.state() == StreamState.RESNAPSHOTTING
                && (!head.rules().isChanging() || isRepairingLoss.getAsBoolean());
    }
}
