package io.sentinelsync.gateway.sync;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Json;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.auth.AuthenticatedUser;
import io.sentinelsync.gateway.model.ModelCluster;
import io.sentinelsync.gateway.model.ModelSyncClient;
import io.sentinelsync.gateway.protocol.DataLine;
import io.sentinelsync.gateway.protocol.Encoding;
import io.sentinelsync.gateway.protocol.RequestParser;
import io.sentinelsync.gateway.protocol.StreamRequest;
import io.sentinelsync.gateway.protocol.SyncLine;
import io.sentinelsync.rules.RequestContext;
import io.sentinelsync.rules.Subscription;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * One table has buckets of two priorities. Its query selects {@code _id AS id}, but the keys 1 and "1" give one row ID, and an SDK
 * keeps whichever version a partial checkpoint has published.
 */
class PartialRowOrderTest {
    private static final Subscription URGENT = new Subscription("archive", "{\"content\": \"urgent\"}", 1);
    private static final Subscription OTHER = new Subscription("archive", "{\"content\": \"other\"}", 3);

    private final Simulation simulation = new Simulation(1);
    private final ModelSyncClient client = new ModelSyncClient();

    @BeforeEach
    void enablePartialCheckpoints() {
        simulation.enablePartialCheckpoints();
    }

    @Test
    void sendsNoPartialCheckpointWithRowThatIsOlderThanAppliedOne() {
        syncOtherBucketAfterUrgentRow();

        assertThat(applyLines(readLines(URGENT, OTHER))).isZero();

        assertThat(client.getRows()).containsKeys("archive/1", "notices/large");
    }

    @Test
    void sendsNoPartialCheckpointIfClientReconnectsAfterTheOlderRow() {
        syncOtherBucketAfterUrgentRow();
        List<SyncLine> lines = readLines(URGENT, OTHER);
        int lineCount = 1;
        while (!(lines.get(lineCount - 1) instanceof DataLine data
                && data.getBucket().contains("urgent"))) {
            lineCount++;
        }
        applyLines(lines.subList(0, lineCount));

        assertThat(applyLines(readLines(URGENT, OTHER))).isZero();

        assertThat(client.getRows()).containsKeys("archive/1", "notices/large");
    }

    @Test
    void sendsPartialCheckpointWithRowThatIsNewerThanAllAppliedOnes() {
        syncOtherBucketAfterUrgentRow();
        applyLines(readLines(URGENT, OTHER));
        simulation.source.writeDocument("archive", "3", "ana", "urgent");
        publishLargeNotice("y");

        assertThat(applyLines(readLines(URGENT, OTHER))).isOne();
    }

    @Test
    void sendsPartialCheckpointToNewClient() {
        simulation.source.writeDocument("archive", "1", "ana", "urgent");
        simulation.source.writeDocument("archive", "2", "ana", "other");
        publishLargeNotice("x");

        assertThat(applyLines(readLines(URGENT, OTHER))).isOne();
    }

    private void syncOtherBucketAfterUrgentRow() {
        simulation.source.writeDocument("archive", "1", "ana", "urgent");
        simulation.source.writeDocument("archive", "2", "ana", "other");
        simulation.publishCheckpoint();
        applyLines(readLines(OTHER));
        publishLargeNotice("x");
    }

    private void publishLargeNotice(String letter) {
        simulation.source.writeDocument("notices", "large", "", letter.repeat(PartialCheckpoints.MAX_LINE_BYTES));
        simulation.publishCheckpoint();
    }

    /** Returns the number of partial checkpoints. */
    private long applyLines(List<SyncLine> lines) {
        lines.forEach(line ->
                client.receiveLine(Json.decode(line.encode(Encoding.NDJSON, new BinaryWriter()), JsonNode.class)));
        return lines.stream().filter(SyncLine.PartialComplete.class::isInstance).count();
    }

    /** Returns the lines of one connection from the client's positions. */
    private List<SyncLine> readLines(Subscription... subscriptions) {
        String claims = "{\"sub\": \"ana\"}";
        StreamRequest reported = RequestParser.parseStreamRequest(
                RequestParser.parseJson(client.createRequest().getBytes(UTF_8)), claims);
        var output = new RecordingOutput();
        Session session = simulation
                .actors
                .get(0)
                .openSession(
                        new AuthenticatedUser("ana", List.of(ModelCluster.AUDIENCE), Long.MAX_VALUE, claims),
                        new StreamRequest(
                                "",
                                reported.positions(),
                                new RequestContext(claims, "{}", true, List.of(subscriptions))),
                        output);
        simulation.deliverMessages();
        simulation.publishCheckpoint();
        session.close();
        simulation.deliverMessages();
        return output.receivedLines;
    }

    private static final class RecordingOutput implements SessionOutput {
        final List<SyncLine> receivedLines = new ArrayList<>();

        @Override
        public void startResponse() {}

        @Override
        public void scheduleResponseStart() {}

        @Override
        public void sendLines(List<SyncLine> lines, Priority priority) {
            receivedLines.addAll(lines);
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void failResponse(ServiceException failure) {
            throw failure;
        }

        @Override
        public String describeTransport() {
            return "simulation";
        }
    }
}
