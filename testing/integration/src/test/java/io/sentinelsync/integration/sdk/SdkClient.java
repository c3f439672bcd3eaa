package io.sentinelsync.integration.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * An unmodified PowerSync Node.js SDK in a child process, with the schema and connector of examples/field-ops. Not
 * thread-safe.
 */
public final class SdkClient implements AutoCloseable {
    /**
     * The SDK's connect options.
     *
     * @param connectionMethod {@code http} or {@code web-socket}
     * @param checkpointMode {@code legacy} or {@code requests}
     */
    public record Options(String connectionMethod, String checkpointMode, int retryDelayMs, int crudUploadThrottleMs) {
        public static final Options HTTP = new Options("http", "legacy");

        public Options(String connectionMethod, String checkpointMode) {
            this(connectionMethod, checkpointMode, 200, 0);
        }
    }

    /** The SDK fails by itself with this message if an upload ends during a reconnect. The driver skips that retry delay. */
    public static final String UPLOAD_RACE_ERROR = "powersync_control: invalid state: No iteration is active";

    private final NodeScript driver;
    private final String token;
    private final String backendUrl;
    private final Options options;
    private boolean isChecksumMismatchExpected;

    private SdkClient(Path directory, String token, String backendUrl, Options options, Map<String, String> environment)
            throws IOException {
        String databaseFile = directory.resolve("client.db").toAbsolutePath().toString();
        this.driver = new NodeScript(directory.resolve("client.log"), environment, "test/driver.ts", databaseFile);
        this.token = token;
        this.backendUrl = backendUrl;
        this.options = options;
    }

    /**
     * Starts a client whose database and log are in {@code directory}, and returns after its first checkpoint.
     *
     * @param backendUrl of a {@link FieldOpsExample}; empty for a client that makes no edits
     */
    public static SdkClient start(Path directory, String syncUrl, String token, String backendUrl, Options options)
            throws IOException {
        return start(directory, syncUrl, token, backendUrl, options, Map.of());
    }

    /** Starts a client whose process has the additional variables of {@code environment}. */
    public static SdkClient start(
            Path directory,
            String syncUrl,
            String token,
            String backendUrl,
            Options options,
            Map<String, String> environment)
            throws IOException {
        var syncClient = new SdkClient(directory, token, backendUrl, options, environment);
        try {
            syncClient.connect(syncUrl);
            syncClient.waitForCheckpoint();
            return syncClient;
        } catch (RuntimeException e) {
            syncClient.driver.close();
            throw e;
        }
    }

    /** Connects to {@code syncUrl}, replacing any current connection. */
    public void connect(String syncUrl) {
        connect(syncUrl, token);
    }

    /** Connects with {@code token} instead of the one that the client started with. */
    public void connect(String syncUrl, String token) {
        Map<String, String> endpoints = Map.of("syncUrl", syncUrl, "backendUrl", backendUrl, "token", token);
        sendCommand(Map.of("name", "connect", "endpoints", endpoints, "options", options));
    }

    /** Makes each later call of the connector's fetchCredentials take {@code delayMillis}. */
    public void setTokenFetchDelay(int delayMillis) {
        sendCommand(Map.of("name", "setTokenFetchDelay", "delayMillis", delayMillis));
    }

    public void disconnect() {
        sendCommand(Map.of("name", "disconnect"));
    }

    /** Runs a local write, which the SDK uploads while it is connected. */
    public void executeSql(String sql, Object... parameters) {
        sendCommand(Map.of("name", "execute", "sql", sql, "parameters", parameters));
    }

    /**
     * Runs a local write and returns once the backend has it. The SDK sees the upload end during its next reconnect on a
     * notice, so that it fails with {@link #UPLOAD_RACE_ERROR} in the checkpoint mode {@code requests}.
     */
    public void executeSqlWithUploadRace(String sql, Object... parameters) {
        sendCommand(Map.of("name", "executeWithUploadRace", "sql", sql, "parameters", parameters));
    }

    /** Waits until a checkpoint is applied after the last connect or write. It confirms all of the client's edits. */
    public void waitForCheckpoint() {
        sendCommand(Map.of("name", "waitForCheckpoint"));
    }

    /** Returns the first column of each result row as text. */
    public List<String> queryValues(String sql, Object... parameters) {
        return sendCommand(Map.of("name", "query", "sql", sql, "parameters", parameters))
                .valueStream()
                .map(row -> row.iterator().next().asText())
                .toList();
    }

    /** Waits until {@link #queryValues} returns {@code expected}. */
    public void waitForValues(String sql, String... expected) {
        await().atMost(NodeScript.TIMEOUT)
                .pollInterval(Duration.ofMillis(20))
                .pollInSameThread()
                .untilAsserted(() -> assertThat(queryValues(sql)).as(sql).containsExactly(expected));
    }

    /** Returns the messages that the SDK has logged as warnings or errors. */
    public List<String> getWarnings() {
        return fetchMessages("getWarnings");
    }

    /** Returns the failures of uploads and of their checkpoint requests, which the SDK does not log as warnings. */
    public List<String> getUploadErrors() {
        return fetchMessages("getUploadErrors");
    }

    /** Makes {@link #close} require a checksum mismatch instead of forbidding one. */
    public void expectChecksumMismatch() {
        isChecksumMismatchExpected = true;
    }

    /** Stops the process, and fails if there was a checksum mismatch, which the SDK hides by downloading again. */
    @Override
    public void close() {
        try (driver) {
            List<String> warnings = getWarnings();
            assertThat(warnings.stream().anyMatch(warning -> warning.contains("Checksums didn't match")))
                    .as("checksum mismatch among %s", warnings)
                    .isEqualTo(isChecksumMismatchExpected);
        }
    }

    private List<String> fetchMessages(String commandName) {
        return sendCommand(Map.of("name", commandName))
                .valueStream()
                .map(JsonNode::asText)
                .toList();
    }

    private JsonNode sendCommand(Map<String, Object> command) {
        driver.writeLine(Json.encode(command).toUtf8());
        return Json.decode(Bytes.fromUtf8(driver.readLineContaining("")), JsonNode.class);
    }
}
