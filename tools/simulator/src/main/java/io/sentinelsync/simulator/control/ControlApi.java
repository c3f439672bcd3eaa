package io.sentinelsync.simulator.control;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Codec;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.rpc.HttpEndpoint;
import io.sentinelsync.rpc.Rpc;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.TrafficClass;
import io.sentinelsync.simulator.Fault;
import io.sentinelsync.simulator.SimulatorConfig;
import io.sentinelsync.simulator.SimulatorControl;
import io.sentinelsync.simulator.SourceBehavior;
import io.sentinelsync.simulator.primary.LogHeadCache;
import io.sentinelsync.simulator.primary.PrimaryClient;
import io.sentinelsync.simulator.query.RawDocuments;
import io.sentinelsync.simulator.replica.Counters;
import io.sentinelsync.simulator.replica.Mutation;
import io.sentinelsync.simulator.replica.PrimaryProtocol;
import io.sentinelsync.simulator.replica.PrimaryProtocol.CounterValues;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.bson.BsonString;

/** The HTTP endpoints behind {@link SimulatorControl}. Every node serves them. */
public final class ControlApi {
    /** Completes when the node's router has the latest state. */
    private static final RpcMethod<Bytes, Bytes> REFRESH_STATE =
            new RpcMethod<>("simulator.refreshState", TrafficClass.CONTROL, Codec.BYTES, Codec.BYTES);

    private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(1);
    private static final int MAX_REQUEST_BYTES = 1 << 20;

    private final Rpc rpc;
    private final PrimaryClient primary;
    private final List<SimulatorConfig.Node> nodes;

    public ControlApi(SimulatorConfig config, Rpc rpc, PrimaryClient primary, LogHeadCache view) {
        this.rpc = rpc;
        this.primary = primary;
        nodes = config.nodes();
        rpc.register(REFRESH_STATE, request -> view.readLatestHead().thenApply(head -> request));
    }

    public void attachTo(Channel channel) {
        HttpEndpoint.attachTo(channel, MAX_REQUEST_BYTES, this::handleRequest);
    }

    private CompletableFuture<FullHttpResponse> handleRequest(FullHttpRequest request) {
        try {
            return routeRequest(request).thenApply(body -> HttpEndpoint.createResponse(HttpResponseStatus.OK, body));
        } catch (IOException | IllegalArgumentException e) {
            return CompletableFuture.failedFuture(
                    new ServiceException(CoreError.INVALID_ARGUMENT, "Invalid request: " + e.getMessage()));
        }
    }

    private CompletableFuture<Bytes> routeRequest(FullHttpRequest request) throws IOException {
        var uri = new QueryStringDecoder(request.uri());
        byte[] body = ByteBufUtil.getBytes(request.content());
        String route = request.method() + " " + uri.path();
        return switch (route) {
            case "GET /primary" -> readCounters().thenApply(counters -> Json.encode(counters.primary()));
            case "GET /counters" ->
                readCounters().thenApply(counters -> Json.encode(Counters.summarizeValues(counters.values())));
            case "GET /commits" ->
                primary.callPrimary(PrimaryProtocol.READ_COMMITS, Math.max(0, readParameter(uri, "after", 0)));
            case "POST /faults" ->
                injectFault(
                        readParameter(uri, "id", ThreadLocalRandom.current().nextLong()),
                        decodeBody(
                                Json.MAPPER.reader(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES),
                                body,
                                Fault.class));
            case "DELETE /faults" -> changeState(Mutation.Kind.CLEAR_FAULTS);
            case "PUT /behavior" ->
                changeState(Mutation.Kind.SET_BEHAVIOR, decodeBody(Json.MAPPER.reader(), body, SourceBehavior.class));
            default -> throw new IllegalArgumentException("there is no endpoint " + route);
        };
    }

    private CompletableFuture<CounterValues> readCounters() {
        return primary.callPrimary(PrimaryProtocol.READ_COUNTERS, Bytes.EMPTY);
    }

    private CompletableFuture<Bytes> injectFault(long faultId, Fault fault) {
        CompletableFuture<Bytes> injected = changeState(Mutation.Kind.INJECT_FAULT, faultId, fault);
        return fault instanceof Fault.SourceFailover
                ? injected.thenCompose(done -> primary.callPrimary(PrimaryProtocol.STEP_DOWN, Bytes.EMPTY))
                : injected;
    }

    private CompletableFuture<Bytes> changeState(Mutation.Kind kind, Object... arguments) {
        return primary.submitMutation(Mutation.createInternal(kind, "", arguments))
                .thenCompose(reply -> {
                    if (RawDocuments.decodeDocument(reply).get("errmsg") instanceof BsonString message) {
                        throw new ServiceException(CoreError.INVALID_ARGUMENT, message.getValue());
                    }
                    // A node that does not answer receives the state with its next poll.
                    return CompletableFuture.allOf(nodes.stream()
                                    .map(node ->
                                            rpc.call(node.rpcAddress(), REFRESH_STATE, Bytes.EMPTY, REFRESH_TIMEOUT))
                                    .toArray(CompletableFuture<?>[]::new))
                            .handle((done, failure) -> Bytes.EMPTY);
                });
    }

    private static <T> T decodeBody(ObjectReader reader, byte[] body, Class<T> type) throws IOException {
        T value = reader.with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES).readValue(body, type);
        checkArgument(value != null, "the body must be a JSON object");
        return value;
    }

    private static long readParameter(QueryStringDecoder uri, String name, long defaultValue) {
        List<String> values = uri.parameters().get(name);
        return values == null ? defaultValue : Long.parseLong(values.get(0));
    }
}
