package io.sentinelsync.gateway.sync;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.ErrorCode;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.auth.AuthenticatedUser;
import io.sentinelsync.gateway.model.ModelCluster;
import io.sentinelsync.gateway.model.ModelSyncClient;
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

/** Connects a {@link ModelSyncClient} to a rule set actor, and compares its rows with the source's at every checkpoint (I6). */
final class SimulatedClient {
    final ModelSyncClient client = new ModelSyncClient();
    final String userId;
    final List<List<SyncLine>> receivedWrites = new ArrayList<>();
    String noteClaim = "";

    /** A failure that disconnects the client instead of failing the test. */
    @Nullable
    ErrorCode expectedError;

    /** The client reads no more than this many further lines. */
    int remainingLineCount = Integer.MAX_VALUE;

    private final Simulation simulation;
    private @Nullable Connection connection;
    private boolean isPaused;

    SimulatedClient(Simulation simulation, String userId) {
        this.simulation = simulation;
        this.userId = userId;
    }

    void connectTo(RuleSetActor actor) {
        disconnect();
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

    private final class Connection implements SessionOutput {
        private static final int MAX_UNREAD_LINES = 3;

        final Session session;
        private final Queue<SyncLine> unreadLines = new ArrayDeque<>();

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
            if (connection != this || isPaused || unreadLines.isEmpty() || remainingLineCount == 0) {
                return;
            }
            remainingLineCount--;
            if (client.receiveLine(
                    Json.decode(unreadLines.remove().encode(Encoding.NDJSON, new BinaryWriter()), JsonNode.class))) {
                assertThat(client.getRows())
                        .as("rows of %s at checkpointId=%d (I6)", userId, client.getCheckpointId())
                        .isEqualTo(simulation.source.computeExpectedRows(userId, client.getCheckpointId()));
            }
            if (unreadLines.size() == MAX_UNREAD_LINES - 1) {
                session.resumeOutput();
            }
            scheduleRead();
        }
    }
}
