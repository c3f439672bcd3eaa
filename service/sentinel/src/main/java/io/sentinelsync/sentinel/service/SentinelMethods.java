package io.sentinelsync.sentinel.service;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ShardId;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.TrafficClass;
import io.sentinelsync.sentinel.Registration;
import io.sentinelsync.sentinel.RoundOrder;
import io.sentinelsync.sentinel.RoundReport;
import io.sentinelsync.sentinel.SentinelId;
import io.sentinelsync.sentinel.Stamp;
import io.sentinelsync.sentinel.Stamp.Barrier;
import io.sentinelsync.sentinel.Stamp.CheckpointRequest;
import io.sentinelsync.source.CatalogExpectation;
import io.sentinelsync.source.RoundResult;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** The RPC methods of the sentinel writer. */
final class SentinelMethods {
    private static final int FORMAT_VERSION = 1;

    /** Completes when the source has acknowledged bumps that carry all the stamps, with the time that this took. */
    static final RpcMethod<List<Stamp>, Duration> SUBMIT = new RpcMethod<>(
            "sentinel.submit",
            TrafficClass.CONTROL,
            new Codec<>(
                    (stamps, writer) -> writer.writeByte(FORMAT_VERSION).writeList(stamps, SentinelMethods::writeStamp),
                    reader -> reader.checkVersion("sentinel submission", FORMAT_VERSION)
                            .readList(SentinelMethods::readStamp)),
            new Codec<>(
                    (time, writer) -> writer.writeVarLong(time.toNanos()),
                    reader -> Duration.ofNanos(reader.readVarLong())));

    /** Like {@link #SUBMIT}, to the standby, for stamps that the writer has not acknowledged in time. Needs feature level 2. */
    static final RpcMethod<List<Stamp>, Duration> SUBMIT_OVERDUE = new RpcMethod<>(
            "sentinel.submitOverdue", TrafficClass.CONTROL, SUBMIT.requestCodec(), SUBMIT.responseCodec());

    /** Replaces a stream's expectation for the node's rounds. Needs feature level 6. */
    static final RpcMethod<Registration, Boolean> REGISTER = new RpcMethod<>(
            "sentinel.register",
            TrafficClass.CONTROL,
            new Codec<>(SentinelMethods::writeRegistration, SentinelMethods::readRegistration),
            RpcMethod.ACKNOWLEDGEMENT);

    /** Goes from a writer to each node with a registration, after each bump with checkpoint requests. */
    static final RpcMethod<RoundReport, Boolean> REPORT_ROUND = new RpcMethod<>(
            "sentinel.reportRound",
            TrafficClass.CONTROL,
            new Codec<>(SentinelMethods::writeReport, SentinelMethods::readReport),
            RpcMethod.ACKNOWLEDGEMENT);

    /** Like {@link #REPORT_ROUND}, with the report's {@link RoundOrder}. Needs feature level 7. */
    static final RpcMethod<RoundReport, Boolean> REPORT_ORDERED_ROUND = new RpcMethod<>(
            "sentinel.reportRound",
            2,
            TrafficClass.CONTROL,
            new Codec<>(SentinelMethods::writeOrderedReport, SentinelMethods::readOrderedReport),
            RpcMethod.ACKNOWLEDGEMENT);

    /** Returns whether the node can write to the source. */
    static final RpcMethod<Boolean, Boolean> HEARTBEAT = new RpcMethod<>(
            "sentinel.heartbeat", TrafficClass.CONTROL, RpcMethod.ACKNOWLEDGEMENT, RpcMethod.ACKNOWLEDGEMENT);

    private SentinelMethods() {}

    private static void writeStamp(Stamp stamp, BinaryWriter writer) {
        writer.writeBoolean(stamp instanceof Barrier);
        if (stamp instanceof Barrier barrier) {
            writer.writeLong(barrier.shardId().value()).writeLong(barrier.nonce());
        } else if (stamp instanceof CheckpointRequest request) {
            writer.writeString(request.ruleSet()).writeLong(request.userKey()).writeLong(request.nonce());
        }
    }

    private static Stamp readStamp(BinaryReader reader) {
        return reader.readBoolean()
                ? new Barrier(new ShardId(reader.readLong()), reader.readLong())
                : new CheckpointRequest(reader.readString(), reader.readLong(), reader.readLong());
    }

    private static void writeReport(RoundReport report, BinaryWriter writer) {
        writer.writeByte(FORMAT_VERSION).writeLong(report.counter()).writeLong(report.nonce());
        writeHashes(report.result().heldHashes(), writer);
        writeHashes(report.result().replacedHashes(), writer);
    }

    private static void writeHashes(Set<Long> hashes, BinaryWriter writer) {
        writer.writeList(List.copyOf(hashes), (hash, output) -> output.writeLong(hash));
    }

    private static Set<Long> readHashes(BinaryReader reader) {
        return Set.copyOf(reader.readList(BinaryReader::readLong));
    }

    private static RoundReport readReport(BinaryReader reader) {
        reader.checkVersion("round report", FORMAT_VERSION);
        return new RoundReport(
                reader.readLong(),
                reader.readLong(),
                new RoundResult(readHashes(reader), readHashes(reader)),
                RoundOrder.BEFORE_BUMP);
    }

    private static void writeOrderedReport(RoundReport report, BinaryWriter writer) {
        writeReport(report, writer);
        RoundOrder order = report.order();
        SentinelId followed = order.followedBump();
        writer.writeBoolean(followed != null);
        if (followed != null) {
            followed.writeTo(writer);
        }
        writeHashes(order.followUpHashes(), writer.writeStrings(order.lateRuleSets()));
    }

    private static RoundReport readOrderedReport(BinaryReader reader) {
        return readReport(reader)
                .withOrder(new RoundOrder(
                        reader.readBoolean() ? SentinelId.readFrom(reader) : null,
                        Set.copyOf(reader.readStrings()),
                        readHashes(reader)));
    }

    private static void writeRegistration(Registration registration, BinaryWriter writer) {
        writer.writeByte(FORMAT_VERSION)
                .writeString(registration.leader().value())
                .writeLong(registration.shardId().value())
                .writeString(registration.ruleSet());
        registration.expectation().writeTo(writer);
    }

    private static Registration readRegistration(BinaryReader reader) {
        reader.checkVersion("expectation", FORMAT_VERSION);
        return new Registration(
                new NodeId(reader.readString()),
                new ShardId(reader.readLong()),
                reader.readString(),
                CatalogExpectation.readFrom(reader));
    }
}
