package io.sentinelsync.gateway.sync;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.ErrorCode;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.core.StreamId;
import io.sentinelsync.gateway.auth.AuthenticatedUser;
import io.sentinelsync.gateway.model.ModelCluster;
import io.sentinelsync.gateway.model.ModelSyncClient;
import io.sentinelsync.gateway.protocol.CheckpointLine;
import io.sentinelsync.gateway.protocol.Encoding;
import io.sentinelsync.gateway.protocol.RequestParser;
import io.sentinelsync.gateway.protocol.StreamRequest;
import io.sentinelsync.gateway.protocol.SyncLine;
import io.sentinelsync.rpc.RpcError;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Connects a {@link ModelSyncClient} to a rule set actor, and compares its rows with the source's at every whole or partial checkpoint (I6, I16). */
final class SimulatedClient {
    private record Rules(StreamId streamId, long revision) {}

    final ModelSyncClient client = new ModelSyncClient();
    final String userId;
    final List<List<SyncLine>> receivedWrites = new ArrayList<>();
    final List<SessionOutput.Priority> receivedPriorities = new ArrayList<>();
    String noteClaim = "";

    /** A failure that disconnects the client instead of failing the test. */
    @Nullable
    ErrorCode expectedError;

    /** The client reads no more than this many further lines. */
    int remainingLineCount = Integer.MAX_VALUE;

    /** The time that the link needs for each line. */
    int lineDelayMillis;

    /** While this is set, the client downloads checkpoints but applies none, as an SDK does until it has the answer to its edit. */
    boolean hasUnconfirmedEdit;

    /** While this is set, a partial checkpoint ends the connection, as a violated constraint of a raw table does. */
    boolean failsAtPartialCheckpoint;

    int partialCheckpointCount;

    /** Counts the announcements of a higher checkpoint that directly follow a partial one and its data. */
    int interruptionCount;

    private final Simulation simulation;
    /** The rules of the last whole or partial checkpoint. */
    private @Nullable Rules shownRules;

    /** Whether the client stored a marker of its rules when it last had a bucket. */
    private boolean hadRulesMarker;

    private @Nullable Connection connection;
    private boolean isPaused;

    SimulatedClient(Simulation simulation, String userId) {
        this.simulation = simulation;
        this.userId = userId;
    }

    void connectTo(RuleSetActor actor) {
        disconnect();
        if (!hadRulesMarker && client.getStoredBucketNames().isEmpty()) {
            // A documented limit: without a marker, a client that has just deleted its old buckets looks like a new
            // one.
            shownRules = null;
        }
        connection = new Connection(actor);
    }

    void disconnect() {
        if (connection != null) {
            connection.session.close();
            connection = null;
        }
    }

    boolean isConnected() {
        return connection != null;
    }

    void setPaused(boolean paused) {
        isPaused = paused;
        if (connection != null) {
            connection.scheduleRead();
        }
    }

    private Rules getAnnouncedRules() {
        return new Rules(
                client.getAnnouncedStreamId(), simulation.source.getRevision(client.getAnnouncedCheckpointId()));
    }

    /** Only the jobs have priority 1. */
    private void checkPartialCheckpoint() {
        long checkpointId = client.getAnnouncedCheckpointId();
        assertThat(simulation.hasEnabledPartialCheckpoints)
                .as("the rule set has opted in")
                .isTrue();
        assertThat(client.getPartialRows())
                .as("rows of %s at partial checkpointId=%d (I16)", userId, checkpointId)
                .isEqualTo(Maps.filterKeys(
                        simulation.source.computeExpectedRows(userId, checkpointId), key -> key.startsWith("jobs/")));
        assertThat(shownRules).as("rules of the other rows (I16)").isIn(null, getAnnouncedRules());
        shownRules = getAnnouncedRules();
        partialCheckpointCount++;
    }

    private final class Connection implements SessionOutput {
        private static final int MAX_UNREAD_LINES = 3;

        final Session session;
        private final Queue<SyncLine> unreadLines = new ArrayDeque<>();
        private long partialCheckpointId;
        private boolean isLinkBusy;

        Connection(RuleSetActor actor) {
            StreamRequest request = RequestParser.parseStreamRequest(
                    RequestParser.parseJson(client.createRequest().getBytes(UTF_8)),
                    Json.encode(Map.of("sub", userId, "note", noteClaim)).toUtf8());
            session = actor.openSession(
                    new AuthenticatedUser(
                            userId,
                            List.of(ModelCluster.AUDIENCE),
                            Long.MAX_VALUE,
                            request.context().claimsJson()),
                    request,
                    this);
        }

        @Override
        public void startResponse() {}

        @Override
        public void scheduleResponseStart() {}

        @Override
        public void sendLines(List<SyncLine> lines, Priority priority) {
            receivedWrites.add(lines);
            receivedPriorities.add(priority);
            unreadLines.addAll(lines);
            scheduleRead();
        }

        @Override
        public boolean isWritable() {
            return unreadLines.size() < MAX_UNREAD_LINES;
        }

        @Override
        public void failResponse(ServiceException failure) {
            simulation.scheduleTask(0, () -> {
                if (!ServiceException.hasCode(failure, RpcError.RPC_UNAVAILABLE)
                        && (expectedError == null || !ServiceException.hasCode(failure, expectedError))) {
                    throw failure;
                }
                if (connection == this) {
                    disconnect();
                }
            });
        }

        @Override
        public String describeTransport() {
            return "simulation";
        }

        void scheduleRead() {
            simulation.scheduleTask(simulation.random.nextInt(5), this::readLine);
        }

        private void readLine() {
            if (connection != this || isPaused || unreadLines.isEmpty() || remainingLineCount == 0 || isLinkBusy) {
                return;
            }
            if (lineDelayMillis > 0) {
                isLinkBusy = true;
                simulation.scheduleTask(lineDelayMillis, () -> {
                    isLinkBusy = false;
                    readLine();
                });
            }
            remainingLineCount--;
            SyncLine line = unreadLines.remove();
            if (failsAtPartialCheckpoint && line instanceof SyncLine.PartialComplete) {
                disconnect();
                return;
            }
            if (line instanceof CheckpointLine next
                    && partialCheckpointId != 0
                    && next.checkpointId() > partialCheckpointId) {
                interruptionCount++;
                partialCheckpointId = 0;
            }
            if (client.receiveLine(Json.decode(line.encode(Encoding.NDJSON, new BinaryWriter()), JsonNode.class))) {
                assertThat(client.getRows())
                        .as("rows of %s at checkpointId=%d (I6)", userId, client.getCheckpointId())
                        .isEqualTo(simulation.source.computeExpectedRows(userId, client.getCheckpointId()));
                partialCheckpointId = 0;
                shownRules = hasUnconfirmedEdit ? shownRules : getAnnouncedRules();
            } else if (line instanceof SyncLine.PartialComplete partial && !hasUnconfirmedEdit) {
                partialCheckpointId = partial.checkpointId();
                checkPartialCheckpoint();
            }
            if (!client.getStoredBucketNames().isEmpty()) {
                hadRulesMarker = client.getStoredBucketNames().stream().anyMatch(name -> name.contains("#~rules-"));
                assertThat(hadRulesMarker && !simulation.hasEnabledPartialCheckpoints)
                        .as("a rules marker in a rule set without partial checkpoints")
                        .isFalse();
            }
            if (unreadLines.size() == MAX_UNREAD_LINES - 1) {
                session.resumeOutput();
            }
            scheduleRead();
        }
    }
}
