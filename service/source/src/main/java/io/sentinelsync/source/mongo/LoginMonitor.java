package io.sentinelsync.source.mongo;

import com.google.common.base.Throwables;
import com.mongodb.MongoException;
import com.mongodb.connection.ClusterDescription;
import com.mongodb.connection.ServerDescription;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * Holds whether a new driver client can log in to the source. An open connection outlives its password and both certificates,
 * so no command of the other clients shows that one of them has become invalid. Thread-safe.
 */
final class LoginMonitor {
    /** Several checks fit into the minute after which an alert fires, so one failure alone fires none. */
    static final Duration CHECK_INTERVAL = Duration.ofSeconds(15);

    private volatile @Nullable SourceException failure;

    void recordSuccess() {
        failure = null;
    }

    /** A failure that concerns neither the credentials nor TLS, such as a timeout, keeps the previous result. */
    void recordFailure(MongoException error, String database, ClusterDescription cluster) {
        SourceException translated = DriverErrors.translateError("listCollections", database, error);
        List<ServerDescription> servers = cluster.getServerDescriptions();
        if (translated.getKind() == SourceException.Kind.MISCONFIGURED) {
            failure = translated;
        } else if (!cluster.hasWritableServer()) {
            servers.stream()
                    .flatMap(server -> findHandshakeFailure(server).stream())
                    .findFirst()
                    .ifPresent(found -> failure = found);
        }
    }

    Optional<SourceException> findFailure() {
        return Optional.ofNullable(failure);
    }

    private static Optional<SourceException> findHandshakeFailure(ServerDescription server) {
        return Optional.ofNullable(server.getException()).stream()
                .flatMap(error -> Throwables.getCausalChain(error).stream())
                .filter(SSLHandshakeException.class::isInstance)
                .findFirst()
                .map(cause -> new SourceException(
                        SourceError.SOURCE_ACCESS_DENIED,
                        "The TLS handshake with server=%s failed: %s."
                                .formatted(server.getAddress(), cause.getMessage()),
                        "check the source's certificate, and tlsCAFile and tlsCertificateKeyFile of the source URI.",
                        cause));
    }
}
