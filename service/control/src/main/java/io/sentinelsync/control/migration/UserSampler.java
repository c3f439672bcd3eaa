package io.sentinelsync.control.migration;

import io.sentinelsync.cluster.ClusterClient;
import io.sentinelsync.cluster.metadata.NodeRecord;
import io.sentinelsync.cluster.metadata.Role;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.service.GatewayService;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.TrafficClass;
import io.sentinelsync.rules.RequestContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Collects the claims, parameters and subscriptions of some connected users from all gateways. Thread-safe. */
public final class UserSampler {
    /** Includes a member of a group that has 2% of the users with a probability of 98%. */
    private static final int SAMPLE_SIZE = 200;

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

    record Sample(List<RequestContext> users) {}

    /** The request is the name of a rule set. */
    private static final RpcMethod<String, Sample> SAMPLE_USERS = new RpcMethod<>(
            "migration.sampleUsers", TrafficClass.BULK, Codec.ofJson(String.class), Codec.ofJson(Sample.class));

    private static final RpcMethod<String, Sample> SAMPLE_RECENT_USERS = new RpcMethod<>(
            "migration.sampleRecentUsers", TrafficClass.BULK, Codec.ofJson(String.class), Codec.ofJson(Sample.class));

    private final ClusterClient cluster;

    public UserSampler(ClusterClient cluster) {
        this.cluster = cluster;
    }

    /** Serves this node's part of each sample. */
    public void registerGateway(@Nullable GatewayService gateway) {
        cluster.rpc()
                .register(
                        SAMPLE_USERS,
                        ruleSet -> gateway == null
                                ? CompletableFuture.completedFuture(new Sample(List.of()))
                                : gateway.sampleUsers(ruleSet, SAMPLE_SIZE).thenApply(Sample::new));
        cluster.rpc()
                .register(
                        SAMPLE_RECENT_USERS,
                        ruleSet -> gateway == null
                                ? CompletableFuture.completedFuture(new Sample(List.of()))
                                : gateway.sampleRecentUsers(ruleSet).thenApply(Sample::new));
    }

    /** Returns connected users, or the users who connected last if none is connected. */
    public List<RequestContext> sampleConnectedOrRecentUsers(String ruleSet) {
        List<RequestContext> users = collectSample(SAMPLE_USERS, ruleSet);
        return users.isEmpty() ? collectSample(SAMPLE_RECENT_USERS, ruleSet) : users;
    }

    /** Blocks. Throws if the sample is empty and a live gateway did not answer, because that one can have users. */
    private List<RequestContext> collectSample(RpcMethod<String, Sample> method, String ruleSet) {
        List<NodeRecord> gateways = cluster.metadata().getView().list(NodeRecord.TABLE).stream()
                .filter(node -> node.hasRole(Role.GATEWAY) && cluster.liveness().isAlive(node.id()))
                .toList();
        Map<NodeId, Sample> samples =
                cluster.callLiveNodes(gateways, method, ruleSet, CALL_TIMEOUT).join();
        List<RequestContext> users = new ArrayList<>();
        samples.values().forEach(sample -> users.addAll(sample.users()));
        if (users.isEmpty() && samples.size() < gateways.size()) {
            throw new ServiceException(
                    GatewayError.GATEWAY_UNAVAILABLE,
                    "The users of ruleSet=%s could not be sampled, because only %d of %d gateways answered. Remedy: repeat the command."
                            .formatted(ruleSet, samples.size(), gateways.size()));
        }
        Collections.shuffle(users);
        return users.stream().limit(SAMPLE_SIZE).toList();
    }
}
