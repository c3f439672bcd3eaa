package io.sentinelsync.cluster.metadata;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.sentinelsync.cluster.metadata.MetadataProtocol.CopyId;
import io.sentinelsync.cluster.metadata.MetadataProtocol.Location;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.raft.RaftError;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.TrafficClass;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Carries calls to the metadata leader through a node that reaches it. That node forwards each request unchanged and for
 * one hop. It never answers from its own copy and never shares a read, so the caller's reads stay linearizable. A node of
 * an earlier release has no handlers for these methods, and is therefore never selected. Thread-safe.
 */
final class MetadataRelay {
    /** The leader that a node calls directly, and that leader's answer to {@link MetadataProtocol#LOCATE}. */
    record LeaderReport(String address, Location location) {}

    /** The route names the leader, so that no call reaches a leader whose {@link Location} the caller has not checked. */
    record Route(Address relay, Address leader) {}

    private record Envelope<Q>(Address leader, Duration timeout, Q request) {
        void writeTo(BinaryWriter writer, Codec<Q> codec) {
            codec.encoder()
                    .accept(request, writer.writeString(leader.toString()).writeVarLong(timeout.toMillis()));
        }

        static <Q> Envelope<Q> readFrom(BinaryReader reader, Codec<Q> codec) {
            return new Envelope<>(
                    Address.parse(reader.readString()),
                    Duration.ofMillis(reader.readVarLong()),
                    codec.decoder().apply(reader));
        }
    }

    private static final RpcMethod<CopyId, LeaderReport> LOCATE = new RpcMethod<>(
            "metadata.relay.locate",
            TrafficClass.CONTROL,
            MetadataProtocol.LOCATE.requestCodec(),
            Codec.ofJson(LeaderReport.class));

    private final Rpc rpc;
    private final Supplier<Optional<Address>> directLeader;

    /** Starts to serve other nodes. {@code directLeader} returns the leader that this node calls without a relay. */
    MetadataRelay(Rpc rpc, Supplier<Optional<Address>> directLeader, Duration locateTimeout) {
        this.rpc = rpc;
        this.directLeader = directLeader;
        rpc.register(
                LOCATE,
                copy -> directLeader
                        .get()
                        .map(leader -> rpc.call(leader, MetadataProtocol.LOCATE, copy, locateTimeout)
                                .thenApply(location -> new LeaderReport(leader.toString(), location)))
                        .orElseGet(MetadataRelay::refuseCall));
        registerForwarder(MetadataProtocol.WATCH);
        registerForwarder(MetadataProtocol.READ);
        registerForwarder(MetadataProtocol.SUBMIT);
    }

    CompletableFuture<LeaderReport> locateLeaderVia(Address relay, CopyId copy, Duration timeout) {
        return rpc.call(relay, LOCATE, copy, timeout);
    }

    <Q, R> CompletableFuture<R> callLeader(Route route, RpcMethod<Q, R> method, Q request, Duration timeout) {
        return rpc.call(
                route.relay(), createRelayMethod(method), new Envelope<>(route.leader(), timeout, request), timeout);
    }

    private <Q, R> void registerForwarder(RpcMethod<Q, R> method) {
        rpc.register(
                createRelayMethod(method),
                envelope -> directLeader
                        .get()
                        .filter(envelope.leader()::equals)
                        .map(leader -> rpc.call(leader, method, envelope.request(), envelope.timeout()))
                        .orElseGet(MetadataRelay::refuseCall));
    }

    private static <Q, R> RpcMethod<Envelope<Q>, R> createRelayMethod(RpcMethod<Q, R> method) {
        Codec<Q> codec = method.requestCodec();
        return new RpcMethod<>(
                method.name().replace("metadata.", "metadata.relay."),
                method.version(),
                method.trafficClass(),
                new Codec<>(
                        (envelope, writer) -> envelope.writeTo(writer, codec),
                        reader -> Envelope.readFrom(reader, codec)),
                method.responseCodec());
    }

    private static <R> CompletableFuture<R> refuseCall() {
        return failedFuture(
                new ServiceException(RaftError.NOT_LEADER, "The node has no direct route to that metadata leader."));
    }
}
