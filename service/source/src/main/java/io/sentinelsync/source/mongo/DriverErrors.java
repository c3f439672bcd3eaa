package io.sentinelsync.source.mongo;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import com.mongodb.MongoCommandException;
import com.mongodb.MongoException;
import com.mongodb.MongoIncompatibleDriverException;
import com.mongodb.MongoSecurityException;
import com.mongodb.MongoSocketException;
import com.mongodb.MongoSocketReadTimeoutException;
import com.mongodb.MongoTimeoutException;
import com.mongodb.connection.ClusterDescription;
import com.mongodb.connection.ServerDescription;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Classifies the driver's exceptions by server error code, because Azure DocumentDB sends no error labels. */
final class DriverErrors {
    static final int TYPE_MISMATCH = 14;
    static final int NAMESPACE_EXISTS = 48;
    static final int MAX_TIME_EXPIRED = 50;
    static final int DUPLICATE_KEY = 11000;
    static final int UNAUTHORIZED = 13;
    private static final int INVALID_OPTIONS = 72;
    private static final int COMMAND_NOT_SUPPORTED = 115;
    private static final int OBJECT_TOO_LARGE = 10334;

    /** Unauthorized, AuthenticationFailed and AtlasError. */
    private static final Set<Integer> ACCESS_CODES = Set.of(UNAUTHORIZED, 18, 8000);

    /** CappedPositionLost and ChangeStreamHistoryLost. */
    private static final Set<Integer> HISTORY_LOST_CODES = Set.of(136, 286);

    /** InvalidResumeToken and ChangeStreamFatalError. */
    private static final Set<Integer> TOKEN_REJECTED_CODES = Set.of(260, 280);

    /** General parse errors, which refer to the token only when the command carried one. */
    private static final Set<Integer> TOKEN_MALFORMED_CODES =
            Set.of(2, 9, TYPE_MISMATCH, 15, 40647, 40648, 40649, 50811);

    /** Network failures, timeouts and state changes within the source, which say nothing about the command. */
    private static final Set<Integer> TRANSIENT_CODES =
            Set.of(6, 7, MAX_TIME_EXPIRED, 89, 91, 189, 262, 9001, 10107, 11600, 11602, 13435, 13436);

    /** ShardNotFound, SnapshotTooOld, SnapshotUnavailable, StaleChunkHistory and MigrationConflict. */
    private static final Set<Integer> MISSING_SNAPSHOT_CODES = Set.of(70, 239, 246, 250, 272);

    private static final int MAX_DETAIL_LENGTH = 600;

    private static final String OUTAGE_REMEDY =
            "if this lasts longer than a failover, check that the source is running, has a primary and is reachable, and run `doctor`.";

    private DriverErrors() {}

    static SourceException translateError(String commandName, String database, MongoException error) {
        String problem = "The source command %s failed: %s.".formatted(commandName, describeError(error));
        if (isAccessError(error)) {
            String remedy = ("check the user, password and authSource of the source URI, and grant the user the role"
                            + " readWrite on the database %s. On Azure DocumentDB, grant the roles readWriteAnyDatabase"
                            + " and clusterAdmin instead.")
                    .formatted(database);
            return new SourceException(SourceError.SOURCE_ACCESS_DENIED, problem, remedy, error);
        }
        if (error instanceof MongoIncompatibleDriverException) {
            return new SourceException(SourceError.SOURCE_UNSUPPORTED, problem, SourceDialect.UPGRADE_REMEDY, error);
        }
        boolean isTimeout = error instanceof MongoSocketReadTimeoutException;
        return new SourceException(
                isTimeout ? SourceError.SOURCE_TIMEOUT : SourceError.SOURCE_UNAVAILABLE, problem, OUTAGE_REMEDY, error);
    }

    /** Replaces the driver's message for a failed server selection, which prints its whole view of {@code cluster}. */
    static SourceException translateSelectionTimeout(
            String commandName, ClusterDescription cluster, MongoTimeoutException error) {
        Map<String, List<String>> addressesByState = cluster.getServerDescriptions().stream()
                .collect(Collectors.groupingBy(
                        DriverErrors::describeServer,
                        TreeMap::new,
                        Collectors.mapping(server -> server.getAddress().toString(), Collectors.toList())));
        String servers = addressesByState.entrySet().stream()
                .map(group -> "%s (%s)".formatted(String.join(", ", group.getValue()), group.getKey()))
                .collect(Collectors.joining("; "));
        // Without a server, only the driver's message has the cause, such as a failed DNS lookup or another replica set
        // name.
        String detail = servers.isEmpty() ? describeError(error) : Ascii.truncate(servers, MAX_DETAIL_LENGTH, "...");
        return new SourceException(
                SourceError.SOURCE_UNAVAILABLE,
                "No server of the source is available for the command %s: %s.".formatted(commandName, detail),
                OUTAGE_REMEDY,
                error);
    }

    private static String describeServer(ServerDescription server) {
        Throwable failure = server.getException();
        if (failure == null) {
            return server.isOk() ? "type=" + server.getType() : "no reply";
        }
        Throwable root = Throwables.getRootCause(failure);
        return Objects.requireNonNullElse(root.getMessage(), root.getClass().getSimpleName());
    }

    /** Returns what {@code error} means for a change stream command, such as a lost position. */
    static SourceException translateChangeStreamError(SourceException error, boolean commandHadToken) {
        if (!(error.getCause() instanceof MongoCommandException cause)) {
            return error;
        }
        int code = cause.getErrorCode();
        if (code == COMMAND_NOT_SUPPORTED) {
            return new SourceException(
                    SourceError.CHANGE_STREAMS_DISABLED,
                    "The source does not provide change streams: %s.".formatted(describeError(cause)),
                    "enable change streams on the Azure DocumentDB cluster. The open-source DocumentDB engine has none.",
                    cause);
        }
        // Azure DocumentDB uses InvalidOptions for an expired token and for unrelated errors.
        if (HISTORY_LOST_CODES.contains(code)
                || (code == INVALID_OPTIONS && cause.getErrorMessage().startsWith("Expired resume token"))) {
            return new SourceException(
                    SourceError.RESUME_TOKEN_EXPIRED,
                    "The source no longer holds the stream's position: %s.".formatted(describeError(cause)),
                    "set the source's change log retention above the longest expected stream outage.",
                    cause);
        }
        if (TOKEN_REJECTED_CODES.contains(code) || (commandHadToken && TOKEN_MALFORMED_CODES.contains(code))) {
            String problem = "The source rejected the resume token: %s.".formatted(describeError(cause));
            return new SourceException(SourceError.RESUME_TOKEN_REJECTED, problem, "", cause);
        }
        if (code == OBJECT_TOO_LARGE || cause.hasErrorLabel("NonResumableChangeStreamError")) {
            String problem = "The source cannot deliver the next event: %s.".formatted(describeError(cause));
            return new SourceException(SourceError.CHANGE_STREAM_INTERRUPTED, problem, "", cause);
        }
        return error;
    }

    static boolean hasServerCode(SourceException error, int code) {
        return error.getCause() instanceof MongoException cause && cause.getCode() == code;
    }

    /** Returns whether a server rejected the command for a reason that a retry would not remove. */
    static boolean isRefusal(SourceException error) {
        return error.getCause() instanceof MongoCommandException cause
                && !TRANSIENT_CODES.contains(cause.getErrorCode());
    }

    /** Returns whether a sharded source can no longer read at the {@code atClusterTime} of the command. */
    static boolean isMissingSnapshot(SourceException error) {
        return MISSING_SNAPSHOT_CODES.stream().anyMatch(code -> hasServerCode(error, code));
    }

    /** Returns whether the connection has no user, as after dropUser. A missing privilege has the same code. */
    static boolean isLogout(MongoException error) {
        return error instanceof MongoCommandException rejection
                && rejection.getErrorCode() == UNAUTHORIZED
                && rejection.getErrorMessage().contains("requires authentication");
    }

    /** Returns whether a server may have rejected an operator of the command: BadValue, FailedToParse or CommandNotSupported. */
    static boolean isUnsupportedQuery(SourceException error) {
        return IntStream.of(2, 9, COMMAND_NOT_SUPPORTED).anyMatch(code -> hasServerCode(error, code));
    }

    static SourceException createClosedError(@Nullable Throwable cause) {
        return new SourceException(
                SourceError.SOURCE_UNAVAILABLE, "The connection to the source is closed.", "", cause);
    }

    private static boolean isAccessError(MongoException error) {
        // The driver also reports a connection that broke during authentication as a security error.
        return error instanceof MongoSecurityException
                ? !(error.getCause() instanceof MongoSocketException)
                : ACCESS_CODES.contains(error.getCode());
    }

    private static String describeError(MongoException error) {
        String detail = error instanceof MongoCommandException rejection
                ? "code=%d from server=%s: %s"
                        .formatted(rejection.getErrorCode(), rejection.getServerAddress(), rejection.getErrorMessage())
                : String.valueOf(error.getMessage());
        if (error instanceof MongoSocketException socketError) {
            detail += " (server=%s)".formatted(socketError.getServerAddress());
        }
        return Ascii.truncate(detail, MAX_DETAIL_LENGTH, "...");
    }
}
