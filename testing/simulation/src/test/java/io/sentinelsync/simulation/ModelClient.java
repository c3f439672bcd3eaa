package io.sentinelsync.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.auth.AuthenticatedUser;
import io.sentinelsync.gateway.model.ModelSyncClient;
import io.sentinelsync.gateway.protocol.Encoding;
import io.sentinelsync.gateway.protocol.RequestParser;
import io.sentinelsync.gateway.protocol.SyncLine;
import io.sentinelsync.gateway.sync.Session;
import io.sentinelsync.gateway.sync.SessionOutput;
import io.sentinelsync.rules.BucketResolution;
import io.sentinelsync.rules.LookupSource;
import io.sentinelsync.rules.RequestContext;
import io.sentinelsync.rules.ResolvedBucket;
import io.sentinelsync.simulation.PromiseChecker.Violation;
import io.sentinelsync.simulation.UnreportedChanges.DocumentId;
import io.sentinelsync.stream.ObservedRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** An app with an SDK. It stays connected to some gateway, and repeats each checkpoint request until a gateway answers it. */
final class ModelClient {
    private record Request(ModelGateway gateway, CompletableFuture<Long> answer) {}

    private final ModelCluster cluster;
    private final EventLoop loop;
    private final String userId;
    private final int ownerMask;
    private final List<Request> requests = new ArrayList<>();
    private ModelSyncClient database;
    private ClientChecker checker;
    private Connection connection;
    private long pausedUntilNanos = Long.MIN_VALUE;
    private int unansweredCount;
    private ServiceException lastFailure;

    ModelClient(ModelCluster cluster, String userId, int ownerMask) {
        this.cluster = cluster;
        this.userId = userId;
        this.ownerMask = ownerMask;
        loop = cluster.simulation.loop;
        reinstallApp();
    }

    /** The sync rules for gateways: a user gets the bucket of each owner in the token's claim. */
    static BucketResolution resolveBuckets(RequestContext request, LookupSource lookups) {
        int mask = Json.decode(Bytes.fromUtf8(request.claimsJson()), JsonNode.class)
                .required("owners")
                .intValue();
        List<ResolvedBucket> buckets = IntStream.range(0, ModelDocument.OWNER_COUNT)
                .filter(owner -> (mask & (1 << owner)) != 0)
                .mapToObj(owner -> new ResolvedBucket(ModelBucketNames.INITIAL.get(owner), 3, List.of()))
                .toList();
        return new BucketResolution(true, buckets, List.of(), List.of());
    }

    /** Starts without buckets, but with an edit for which another service has given an answer that every checkpoint here exceeds. */
    void reinstallApp() {
        database = new ModelSyncClient();
        checker = new ClientChecker(cluster.simulation);
        checker.checkAnswer(1, cluster.simulation.source.getLastCommit().sequence);
        reconnect(Duration.ZERO);
    }

    void reconnect(Duration delay) {
        if (connection != null) {
            connection.closeSession();
        }
        var next = new Connection();
        connection = next;
        loop.scheduleTask(delay, next::openSession);
    }

    void pauseReads(Duration duration) {
        pausedUntilNanos = loop.getNanos() + duration.toNanos();
    }

    /** Asks for a checkpoint that covers every write so far. */
    void requestCheckpoint() {
        unansweredCount++;
        sendRequest(cluster.simulation.source.getLastCommit().sequence);
    }

    /** Ends the connection and the requests that a crashed gateway had. */
    void observeCrash(ModelGateway gateway) {
        if (gateway.equals(connection.gateway)) {
            reconnect(loop.drawDuration(300));
        }
        List.copyOf(requests).stream()
                .filter(request -> request.gateway().equals(gateway))
                .forEach(request -> request.answer().cancel(false));
    }

    boolean hasConverged() {
        ModelStream routed =
                cluster.getStream(cluster.getRouting().getRoutedStream(ObservedRequest.computeUserKey(userId)));
        return unansweredCount == 0
                && checker.hasConverged(ownerMask & routed.getLatestRules().ownerMask())
                && database.getStreamId().equals(routed.id);
    }

    @Override
    public String toString() {
        return "userId=%s, checkpointId=%d, writeCheckpointId=%d, unansweredCount=%d, lastFailure=%s"
                .formatted(
                        userId,
                        database.getCheckpointId(),
                        database.getWriteCheckpointId(),
                        unansweredCount,
                        lastFailure);
    }

    private void sendRequest(long sequence) {
        ModelGateway gateway = cluster.drawGateway();
        if (gateway == null) {
            loop.scheduleTask(loop.drawDuration(1000), () -> sendRequest(sequence));
            return;
        }
        var request = new Request(gateway, gateway.actor.requestCheckpoint(ObservedRequest.computeUserKey(userId)));
        ClientChecker requester = checker;
        requests.add(request);
        // A future would keep the checker's exception to itself, so the check is a task.
        request.answer().whenComplete((checkpointId, failure) -> {
            requests.remove(request);
            if (failure == null) {
                loop.sendMessage(() -> {
                    unansweredCount--;
                    requester.checkAnswer(checkpointId, sequence);
                });
            } else {
                loop.scheduleTask(loop.drawDuration(1000), () -> sendRequest(sequence));
            }
        });
    }

    private void receiveLine(JsonNode line) {
        JsonNode announcement = line.has("checkpoint") ? line.get("checkpoint") : line.get("checkpoint_diff");
        if (announcement != null) {
            checker.checkAnnouncement(
                    Long.parseLong(announcement.required("last_op_id").textValue()));
        }
        // Only a restore of the logs can give a bucket another history. An SDK then downloads that bucket again.
        if (line.has("checkpoint_complete") && cluster.hasRestoredLogs() && database.deleteInvalidBuckets()) {
            reconnect(loop.drawDuration(100));
            return;
        }
        try {
            if (database.receiveLine(line)) {
                checkCompletion();
            }
        } catch (AssertionError e) {
            throw new Violation("P2: an SDK rejects the line %s: %s".formatted(line, e.getMessage()));
        }
    }

    private void checkCompletion() {
        Map<DocumentId, Long> versions = new HashMap<>();
        database.getRows().forEach((key, version) -> {
            int separatorIndex = key.indexOf('/');
            versions.put(
                    new DocumentId(
                            key.substring(0, separatorIndex), Integer.parseInt(key.substring(separatorIndex + 1))),
                    Long.valueOf(version));
        });
        ModelStream stream = cluster.getStream(database.getStreamId());
        cluster.operator.checkMayServe(stream.id);
        checker.checkCheckpoint(new ClientChecker.Checkpoint(
                database.getCheckpointId(),
                ownerMask & stream.getLatestRules().ownerMask(),
                database.getWriteCheckpointId() == database.getCheckpointId(),
                versions));
    }

    private final class Connection implements SessionOutput {
        private static final int MAX_UNREAD_LINE_COUNT = 4;

        private final Queue<SyncLine> unreadLines = new ArrayDeque<>();
        private ModelGateway gateway;
        private Session session;

        void openSession() {
            if (!equals(connection)) {
                return;
            }
            gateway = cluster.drawGateway();
            if (gateway == null) {
                reconnect(loop.drawDuration(1000));
                return;
            }
            String claims = "{\"sub\":\"%s\",\"owners\":%d}".formatted(userId, ownerMask);
            session = gateway.actor.openSession(
                    new AuthenticatedUser(userId, List.of(ModelOperator.AUDIENCE), Long.MAX_VALUE, claims),
                    RequestParser.parseStreamRequest(
                            RequestParser.parseJson(database.createRequest().getBytes(UTF_8)), claims),
                    this);
        }

        void closeSession() {
            if (session != null) {
                session.close();
            }
        }

        @Override
        public void startResponse() {}

        @Override
        public void scheduleResponseStart() {}

        @Override
        public void sendLines(List<SyncLine> lines, Priority priority) {
            boolean isIdle = unreadLines.isEmpty();
            unreadLines.addAll(lines);
            if (isIdle && !lines.isEmpty()) {
                scheduleRead();
            }
        }

        @Override
        public boolean isWritable() {
            return unreadLines.size() < MAX_UNREAD_LINE_COUNT;
        }

        @Override
        public void failResponse(ServiceException failure) {
            lastFailure = failure;
            loop.sendMessage(() -> {
                if (ServiceException.hasCode(failure, CoreError.INTERNAL_ERROR)) {
                    throw failure;
                }
                if (equals(connection)) {
                    reconnect(loop.drawDuration(500));
                }
            });
        }

        @Override
        public String describeTransport() {
            return "simulation";
        }

        private void scheduleRead() {
            long pauseNanos = Math.max(pausedUntilNanos, loop.getNanos()) - loop.getNanos();
            loop.scheduleTask(loop.drawDuration(3).plusNanos(pauseNanos), this::readLine);
        }

        private void readLine() {
            if (!equals(connection)) {
                return;
            }
            receiveLine(Json.decode(unreadLines.remove().encode(Encoding.NDJSON, new BinaryWriter()), JsonNode.class));
            if (equals(connection) && loop.drawChance(cluster.disconnectProbability)) {
                reconnect(Duration.ZERO);
            }
            if (unreadLines.size() == MAX_UNREAD_LINE_COUNT - 1) {
                session.resumeOutput();
            }
            if (!unreadLines.isEmpty()) {
                scheduleRead();
            }
        }
    }
}
