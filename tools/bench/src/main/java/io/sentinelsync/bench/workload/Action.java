package io.sentinelsync.bench.workload;

import io.sentinelsync.bench.workload.Workload.CloseMode;
import io.sentinelsync.bench.workload.Workload.Link;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One entry of {@code preload}, {@code events} or {@code faults}.
 *
 * @param durationSeconds {@code duration_s} or {@code restart_after_s}; infinite if the effect lasts until the drain
 * @param overSeconds {@code over_s} or {@code reconnect_over_s}
 */
public record Action(
        ActionKind kind,
        long seed,
        double atSeconds,
        double durationSeconds,
        double overSeconds,
        Selector selector,
        Target target,
        List<Integer> streams,
        Parameters parameters) {

    /** How a fault chooses its node. */
    public enum TargetKind implements FormatName {
        ALL,
        RANDOM,
        MOST_CONNECTIONS,
        SENTINEL_WRITER,
        READERS,
        REPLICATOR_OF,
        STORAGE_OF,
        SOURCE_PRIMARY
    }

    /** The node of a fault. {@code stream} is -1 unless the kind refers to one. */
    public record Target(TargetKind kind, int stream) {}

    /** The other side of a partition. */
    public enum Peer implements FormatName {
        SERVICE,
        SOURCE,
        TABLETS
    }

    /** The traffic that a partition drops, as seen from its target. */
    public enum Direction implements FormatName {
        INBOUND,
        OUTBOUND,
        BOTH
    }

    /** What happens to the sentinel document. */
    public enum DamageMode implements FormatName {
        DELETE,
        DECREASE
    }

    /** The fields that are particular to one kind of action. */
    public sealed interface Parameters {}

    /** The action has no further fields. */
    public record NoParameters() implements Parameters {}

    /** The fields of {@code bulk_write}. */
    public record BulkWrite(long count, WritePattern pattern) implements Parameters {}

    /** The fields of {@code disconnect}. A null {@code closeMode} means that of the tablet's cohort. */
    public record Disconnection(@Nullable CloseMode closeMode) implements Parameters {}

    /** The fields of {@code set_link}. */
    public record LinkChange(Link link) implements Parameters {}

    /** The fields of {@code change_membership}. */
    public record MembershipChange(OwnerScope scope, Interval destinationRegions) implements Parameters {}

    /** The fields of {@code cutover}, after which {@code percent} of the tablets read {@code toStream}. */
    public record Cutover(int fromStream, int toStream, double percent) implements Parameters {}

    /** The fields of {@code partition}. */
    public record Partition(List<Peer> peers, Direction direction) implements Parameters {}

    /** The fields of {@code damage_sentinel}. */
    public record SentinelDamage(DamageMode mode) implements Parameters {}

    /** {@code sync_delay_ms}, {@code offset_s}, {@code probability} or {@code redelivered_events}. */
    public record Magnitude(double value) implements Parameters {}

    public double getMagnitude() {
        return ((Magnitude) parameters).value();
    }
}
