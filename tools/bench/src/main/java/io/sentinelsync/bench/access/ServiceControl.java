package io.sentinelsync.bench.access;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import io.sentinelsync.bench.BenchError;
import io.sentinelsync.bench.EpochClock;
import io.sentinelsync.bench.fleet.Fleet;
import io.sentinelsync.bench.fleet.RuleGenerator;
import io.sentinelsync.bench.fleet.StreamContent;
import io.sentinelsync.bench.workload.Action;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.localcluster.JsonAdminClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Operates a cluster of this service through its admin API, in terms of the workload's streams. Thread-safe. */
public final class ServiceControl {
    private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(3);
    /** Leaves time for the last tablets to download within {@code over_s}. */
    private static final double CUTOVER_PACE = 0.9;

    private record Deployment(String streamId, long timeMicros) {}

    private final Fleet fleet;
    private final JsonAdminClient admin;
    private final Map<Integer, Deployment> deployments = new ConcurrentHashMap<>();
    private volatile JsonNode lastStatus = Json.MAPPER.createObjectNode();

    public ServiceControl(Fleet fleet, JsonAdminClient admin) {
        this.fleet = fleet;
        this.admin = admin;
    }

    /** Returns the status, or empty if no node answers. */
    public Optional<JsonNode> fetchStatus() {
        try {
            JsonNode status = admin.getStatus();
            lastStatus = status;
            return Optional.of(status);
        } catch (ServiceException e) {
            return Optional.empty();
        }
    }

    public JsonNode getLastStatus() {
        return lastStatus;
    }

    /**
     * Deploys the streams that exist before the run, once {@code nodeCount} nodes have joined, so that they are placed
     * on all of them. Those of an earlier run on the cluster are reused in version order.
     */
    public void deployInitialStreams(int nodeCount) throws InterruptedException {
        Map<String, List<JsonNode>> existing = admin.waitForStatus(
                        JOIN_TIMEOUT,
                        status -> !status.path("streams").isEmpty()
                                || status.path("nodes").size() >= nodeCount)
                .path("streams")
                .valueStream()
                .sorted(Comparator.comparingInt(stream -> stream.path("version").asInt()))
                .collect(Collectors.groupingBy(stream -> stream.path("ruleSet").asText()));
        List<StreamContent> views = fleet.getViews().stream()
                .filter(view -> view.getSpec().startAtSeconds().isEmpty())
                .sorted(Comparator.comparingInt(this::countPredecessors))
                .toList();
        for (StreamContent view : views) {
            List<JsonNode> versions = existing.getOrDefault(view.getRuleSet(), List.of());
            if (countPredecessors(view) < versions.size()) {
                deployments.put(
                        view.getIndex(),
                        new Deployment(
                                versions.get(countPredecessors(view)).path("id").asText(), 0));
            } else {
                deployStream(view.getIndex());
            }
        }
    }

    private int countPredecessors(StreamContent view) {
        return view.getName().equals(view.getRuleSet())
                ? 0
                : 1 + countPredecessors(fleet.getView(view.getSpec().replaces()));
    }

    /** Deploys a stream, which serves no tablet yet if it replaces another, and returns its ID. */
    public String deployStream(int stream) throws InterruptedException {
        long startMicros = EpochClock.getMicros();
        StreamContent view = fleet.getView(stream);
        if (countPredecessors(view) > 1) {
            // A rule set runs two versions at most, so the previous migration ends first.
            stopStreams(
                    List.of(fleet.getView(view.getSpec().replaces()).getSpec().replaces()));
        }
        String rules = RuleGenerator.generateRules(fleet, view);
        // A workload's filters shrink tables on purpose, so the deployment must not wait for a confirmation.
        // A build whose status has no feature level holds no deployment, and refuses the field.
        JsonNode current = admin.waitForStatus(COMMAND_TIMEOUT, status -> true);
        Map<String, Object> options = new HashMap<>(Map.of("manual", true));
        if (current.has("featureLevel")) {
            options.put("acceptRowLoss", true);
        }
        // An earlier release refuses this field too, and an omitted count would keep that of the replaced stream.
        if (fleet.getViews().stream().anyMatch(other -> other.getSpec().shardCount() > 1)) {
            options.put("shardCount", view.getSpec().shardCount());
        }
        if (view.getSpec().hasPartialCheckpoints()) {
            options.put("partialCheckpoints", true);
        }
        retryCommand(() -> deployments.put(
                stream,
                new Deployment(
                        admin.deployRules(view.getRuleSet(), rules, options)
                                .path("streamId")
                                .asText(),
                        startMicros)));
        return findStreamId(stream).orElseThrow();
    }

    public Optional<String> findStreamId(int stream) {
        return Optional.ofNullable(deployments.get(stream)).map(Deployment::streamId);
    }

    /** Returns when this run deployed {@code stream}, or 0. */
    public long getDeploymentMicros(int stream) {
        Deployment deployment = deployments.get(stream);
        return deployment == null ? 0 : deployment.timeMicros();
    }

    public Optional<JsonNode> findStreamStatus(JsonNode status, int stream) {
        return findStreamId(stream).flatMap(id -> findById(status.path("streams"), id));
    }

    private static Optional<JsonNode> findById(JsonNode list, String id) {
        return list.valueStream()
                .filter(element -> element.path("id").asText().equals(id))
                .findFirst();
    }

    /** Describes each deployed stream that does not publish checkpoints. */
    public List<String> listPendingStreams(JsonNode status) {
        List<String> descriptions = new ArrayList<>();
        for (int stream : new TreeSet<>(deployments.keySet())) {
            JsonNode entry = findStreamStatus(status, stream).orElse(Json.MAPPER.missingNode());
            if (!entry.path("state").asText().equals("streaming")
                    || entry.path("checkpointId").asLong() == 0) {
                descriptions.add("%s %s %.0f%%"
                        .formatted(
                                fleet.getView(stream).getName(),
                                entry.path("state").asText("unknown"),
                                100 * entry.at("/snapshot/fraction").asDouble()));
            }
        }
        return descriptions;
    }

    /** Returns whether all nodes became ready and status showed no problem within {@code timeout}. */
    public boolean waitUntilHealthy(Duration timeout) throws InterruptedException {
        return EpochClock.waitUntil(
                () -> fetchStatus().filter(ServiceControl::isHealthy).isPresent(),
                EpochClock.getMicros() + timeout.toMillis() * 1000);
    }

    public void checkRecovery(Duration timeout) throws InterruptedException {
        if (!waitUntilHealthy(timeout)) {
            throw new ServiceException(
                    BenchError.NO_RECOVERY,
                    "The cluster did not recover within %d s. Problems: %s. Nodes: %s"
                            .formatted(
                                    timeout.toSeconds(),
                                    lastStatus.path("problems"),
                                    lastStatus.path("nodes").findValuesAsText("state")));
        }
    }

    private static boolean isHealthy(JsonNode status) {
        return JsonAdminClient.hasRecovered(status)
                && status.path("nodes")
                        .valueStream()
                        .allMatch(node -> node.path("ready").asBoolean());
    }

    public void startCutover(Action.Cutover cutover, double overSeconds) throws InterruptedException {
        StreamContent destination = fleet.getView(cutover.toStream());
        boolean isRollback = destination.getSpec().replaces() != cutover.fromStream();
        double candidatePercent = isRollback ? 100 - cutover.percent() : cutover.percent();
        retryCommand(() -> admin.controlMigration(
                destination.getRuleSet(),
                Map.of("action", "set", "percent", candidatePercent, "migrationSeconds", overSeconds * CUTOVER_PACE)));
    }

    /** Removes {@code streams}: ends a migration in favor of the other version, or deletes a rule set that has none. */
    public void stopStreams(List<Integer> streams) throws InterruptedException {
        Map<String, StreamContent> stoppedByRuleSet = new LinkedHashMap<>();
        for (int stream : streams) {
            if (deployments.remove(stream) != null) {
                stoppedByRuleSet.put(fleet.getView(stream).getRuleSet(), fleet.getView(stream));
            }
        }
        for (StreamContent stopped : stoppedByRuleSet.values()) {
            String ruleSet = stopped.getRuleSet();
            Optional<String> migrationAction = deployments.keySet().stream()
                    .map(fleet::getView)
                    .filter(view -> view.getRuleSet().equals(ruleSet))
                    .map(remaining -> remaining.getSpec().replaces() == stopped.getIndex() ? "finish" : "abort")
                    .findFirst();
            retryCommand(() -> migrationAction.ifPresentOrElse(
                    action -> endMigration(ruleSet, action), () -> admin.deleteRuleSet(ruleSet)));
        }
    }

    private void endMigration(String ruleSet, String action) {
        if (action.equals("finish")) {
            // A cutover can have moved all users back, after which the service refuses a `finish` alone.
            admin.controlMigration(ruleSet, Map.of("action", "set", "percent", 100));
        }
        admin.controlMigration(ruleSet, Map.of("action", action));
    }

    public void expireHistory() throws InterruptedException {
        for (Deployment deployment : deployments.values()) {
            retryCommand(() -> admin.controlStream(deployment.streamId(), "expire-history"));
        }
    }

    /**
     * Sends {@code command} to {@code streams} if the service reads the source through spools. A fault of the source then
     * cannot single out a stream, because the streams share the cursors.
     */
    public void commandSpooledStreams(List<Integer> streams, String command) throws InterruptedException {
        if (lastStatus.path("spools").isEmpty()) {
            return;
        }
        for (int stream : streams) {
            Optional<String> streamId = findStreamId(stream);
            if (streamId.isPresent()) {
                retryCommand(() -> admin.controlStream(streamId.get(), command));
            }
        }
    }

    /** Returns the candidate that best fits {@code target} in the last status; the first one on a tie. */
    public NodeId selectNode(Action.Target target, List<NodeId> candidates) {
        JsonNode status = lastStatus;
        return Collections.max(candidates, Comparator.comparingLong(node -> scoreNode(status, target, node.value())));
    }

    /** Returns the nodes whose spools had a cursor on the source in the last status. */
    public List<NodeId> listReaders() {
        return Streams.stream(lastStatus.path("spools"))
                .filter(spool -> spool.path("isReader").asBoolean())
                .map(spool -> new NodeId(spool.path("node").asText()))
                .toList();
    }

    private long scoreNode(JsonNode status, Action.Target target, String nodeId) {
        JsonNode node = findById(status.path("nodes"), nodeId).orElse(Json.MAPPER.missingNode());
        return switch (target.kind()) {
            case MOST_CONNECTIONS -> node.at("/gateway/connectionCount").asLong();
            case SENTINEL_WRITER -> status.path("sentinelWriter").asText().equals(nodeId) ? 1 : 0;
            case REPLICATOR_OF ->
                findStreamStatus(status, target.stream())
                                .filter(stream ->
                                        stream.findValuesAsText("leader").contains(nodeId))
                                .isPresent()
                        ? 1
                        : 0;
            // All streams share one placement of partitions.
            case STORAGE_OF ->
                findById(status.at("/storage/nodes"), nodeId)
                        .map(storage -> storage.path("partitionCount").asLong())
                        .orElse(0L);
            case ALL, RANDOM, READERS, SOURCE_PRIMARY -> 0;
        };
    }

    /** Repeats a command through node failures. A refusal is final. */
    private static void retryCommand(Runnable command) throws InterruptedException {
        long deadlineMicros = EpochClock.getMicros() + COMMAND_TIMEOUT.toMillis() * 1000;
        while (true) {
            try {
                command.run();
                return;
            } catch (ServiceException e) {
                boolean isRefusal =
                        e.getCode().equals("NOT_FOUND") || e.getCode().contains("INVALID");
                if (isRefusal || EpochClock.getMicros() > deadlineMicros) {
                    throw e;
                }
                EpochClock.sleepSeconds(0.2);
            }
        }
    }
}
