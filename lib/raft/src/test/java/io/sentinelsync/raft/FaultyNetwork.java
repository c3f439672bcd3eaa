package io.sentinelsync.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcError;
import io.sentinelsync.rpc.RpcMethod;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;

/**
 * Drops, delays, reorders and duplicates the requests and replies of a {@link TestGroup}. The seed fixes the sequence of
 * decisions, but not which message gets which one, because the members run on real threads and timers.
 */
final class FaultyNetwork {
    /**
     * @param faultProbability the probability that a message is lost, and also that a request is duplicated
     * @param isCut whether every message from the first node to the second is lost
     * @param isPaused whether the messages from the first node to the second wait until the conditions change
     */
    record Conditions(
            double faultProbability,
            int maxDelayMillis,
            BiPredicate<NodeId, NodeId> isCut,
            BiPredicate<NodeId, NodeId> isPaused) {
        static final BiPredicate<NodeId, NodeId> NO_LINK = (from, to) -> false;
        static final Conditions HEALTHY = new Conditions(0, 0, NO_LINK, NO_LINK);
    }

    private record Phase(Conditions conditions, CompletableFuture<Boolean> end) {}

    private final Random random;
    private volatile Phase phase = new Phase(Conditions.HEALTHY, new CompletableFuture<>());

    /** A planted defect: an append request that cannot reach its follower counts as acknowledged. */
    volatile boolean acknowledgesLostAppends;

    /** These select, by the request, messages whose loss the caller notices only through a timeout. */
    volatile Predicate<Object> dropsRequestSilently = request -> false;

    volatile Predicate<Object> dropsReplySilently = request -> false;

    FaultyNetwork(long seed) {
        random = new Random(seed);
    }

    void setConditions(Conditions conditions) {
        Phase previous = phase;
        phase = new Phase(conditions, new CompletableFuture<>());
        previous.end().complete(true);
    }

    /** Returns a registry whose handlers on {@code rpc} are subject to this network's conditions. */
    RatisHost.HandlerRegistry createRegistry(NodeId receiver, Rpc rpc) {
        return new RatisHost.HandlerRegistry() {
            @Override
            public <Q, R> void register(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
                rpc.register(method, request -> deliverRequest(receiver, request, handler));
            }
        };
    }

    @SuppressWarnings("unchecked") // The response to an AppendRequest is an AppendReply.
    private <Q, R> CompletableFuture<R> deliverRequest(
            NodeId receiver, Q request, Function<Q, CompletableFuture<R>> handler) {
        if (dropsRequestSilently.test(request)) {
            return new CompletableFuture<>();
        }
        if (dropsReplySilently.test(request)) {
            return handler.apply(request).thenCompose(reply -> new CompletableFuture<>());
        }
        NodeId sender = getSender(request).id();
        if (acknowledgesLostAppends
                && request instanceof RaftProtocol.AppendRequest
                && phase.conditions().isCut().test(sender, receiver)) {
            return completedFuture(
                    (R) new RaftProtocol.AppendReply(true, true, AppendEntriesReplyProto.getDefaultInstance()));
        }
        if (random.nextDouble() < phase.conditions().faultProbability()) {
            transmitMessage(sender, receiver).thenCompose(sent -> handler.apply(request));
        }
        return transmitMessage(sender, receiver)
                .thenCompose(sent -> handler.apply(request))
                .handle((reply, failure) -> transmitMessage(receiver, sender)
                        .thenCompose(sent -> failure == null ? completedFuture(reply) : failedFuture(failure)))
                .thenCompose(Function.identity());
    }

    /** A single loss fails the call, as a reset connection does. A cut link is silent until the conditions change. */
    private CompletableFuture<Boolean> transmitMessage(NodeId from, NodeId to) {
        Phase current = phase;
        Conditions conditions = current.conditions();
        if (from.equals(to)) {
            return completedFuture(true);
        } else if (conditions.isCut().test(from, to)) {
            return current.end().thenCompose(ended -> createLoss());
        } else if (conditions.isPaused().test(from, to)) {
            return current.end().thenCompose(ended -> transmitMessage(from, to));
        } else if (random.nextDouble() < conditions.faultProbability()) {
            return createLoss();
        } else if (conditions.maxDelayMillis() == 0) {
            return completedFuture(true);
        }
        return CompletableFuture.supplyAsync(
                () -> true,
                CompletableFuture.delayedExecutor(random.nextInt(conditions.maxDelayMillis()), MILLISECONDS));
    }

    private static CompletableFuture<Boolean> createLoss() {
        return failedFuture(new ServiceException(RpcError.RPC_UNAVAILABLE, "The test dropped the message."));
    }

    private static Member getSender(Object request) {
        if (request instanceof RaftProtocol.AppendRequest append) {
            return append.header().sender();
        } else if (request instanceof RaftProtocol.VoteRequest vote) {
            return vote.header().sender();
        } else if (request instanceof RaftProtocol.ElectionRequest election) {
            return election.header().sender();
        } else if (request instanceof RaftProtocol.SnapshotChunk chunk) {
            return chunk.header().sender();
        } else if (request instanceof RaftProtocol.InstallRequest install) {
            return install.header().sender();
        }
        return ((RaftProtocol.ProbeRequest) request).sender();
    }
}
