package io.sentinelsync.integration.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import io.sentinelsync.gateway.model.ModelSyncClient;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** A client that reconnects by itself, validates the protocol and records every complete checkpoint. Thread-safe. */
final class RecordingClient implements AutoCloseable {
    /**
     * The client's state at one complete checkpoint.
     *
     * @param rows the content by "table/id"
     * @param operationCount the operations that the client has downloaded since its creation
     */
    record Checkpoint(long id, Map<String, String> rows, int operationCount) {}

    private final ModelSyncClient model = new ModelSyncClient();
    private final List<Checkpoint> checkpoints = new CopyOnWriteArrayList<>();
    private final ExecutorService thread = Executors.newSingleThreadExecutor();
    private final CompletableFuture<Void> syncLoop;
    private volatile InputStream body = InputStream.nullInputStream();
    private volatile boolean allowsChecksumFailure;
    private volatile long writeCheckpointId;

    RecordingClient(HttpClient client, Supplier<HttpRequest.Builder> requestFactory) {
        syncLoop = CompletableFuture.runAsync(() -> runSyncLoop(client, requestFactory), thread);
    }

    /** Throws if the service has violated the protocol. */
    List<Checkpoint> getCheckpoints() {
        if (syncLoop.isDone()) {
            syncLoop.join();
        }
        return List.copyOf(checkpoints);
    }

    /** Returns the first checkpoint whose ID is at least {@code checkpointId}. */
    Checkpoint waitForCheckpoint(long checkpointId) {
        return await("checkpointId=" + checkpointId)
                .atMost(FaultClusterFixture.TIMEOUT)
                .pollInterval(Duration.ofMillis(5))
                .until(
                        () -> getCheckpoints().stream()
                                .filter(checkpoint -> checkpoint.id() >= checkpointId)
                                .findFirst(),
                        Optional::isPresent)
                .orElseThrow();
    }

    /** Waits for a complete checkpoint whose write checkpoint is at least {@code answer}, as an SDK does after an edit. */
    void waitForWriteCheckpoint(long answer) {
        await("writeCheckpointId=" + answer)
                .atMost(FaultClusterFixture.TIMEOUT)
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(5))
                .until(() -> writeCheckpointId >= answer);
    }

    /** Makes the client handle one checksum failure as the SDKs do: it deletes those buckets and reconnects. */
    void allowChecksumFailure() {
        allowsChecksumFailure = true;
    }

    @Override
    public void close() throws IOException {
        thread.shutdownNow();
        body.close();
        syncLoop.join();
    }

    private void runSyncLoop(HttpClient client, Supplier<HttpRequest.Builder> requestFactory) {
        while (!thread.isShutdown()) {
            HttpRequest request = requestFactory
                    .get()
                    .POST(HttpRequest.BodyPublishers.ofString(model.createRequest()))
                    .build();
            try {
                HttpResponse<InputStream> response = client.send(request, HttpResponse.BodyHandlers.ofInputStream());
                body = response.body();
                try (var input = new BufferedInputStream(body)) {
                    assertThat(response.statusCode())
                            .as("status of the sync stream")
                            .isIn(200, 503);
                    if (response.statusCode() == 200 && !thread.isShutdown()) {
                        readLines(input);
                    }
                }
            } catch (IOException | InterruptedException expected) {
                // The node was stopped, or the client is closing.
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
        }
    }

    /** Drops an unterminated last line, as the SDKs do. */
    private void readLines(InputStream input) throws IOException {
        var line = new ByteArrayOutputStream();
        for (int next = input.read(); next >= 0; next = input.read()) {
            line.write(next);
            if (next == '\n') {
                JsonNode message = Json.decode(Bytes.wrap(line.toByteArray()), JsonNode.class);
                if (allowsChecksumFailure && message.has("checkpoint_complete") && model.deleteInvalidBuckets()) {
                    allowsChecksumFailure = false;
                    return;
                }
                if (model.receiveLine(message)) {
                    writeCheckpointId = model.getWriteCheckpointId();
                    checkpoints.add(
                            new Checkpoint(model.getCheckpointId(), model.getRows(), model.getOperationCount()));
                }
                line.reset();
            }
        }
    }
}
