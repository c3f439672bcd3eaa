package io.sentinelsync.source.mongo;

import com.mongodb.ReadPreference;
import com.mongodb.ServerAddress;
import com.mongodb.connection.ClusterDescription;
import com.mongodb.connection.ServerDescription;
import com.mongodb.selector.ServerSelector;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a sequence of commands to one server. The driver has no per-command selector, but its synchronous API selects on
 * the calling thread, so the current pin is passed in a thread-local variable.
 */
final class PinningServerSelector implements ServerSelector {
    /** A server whose round trip exceeds the shortest by more than this ranks behind the others. */
    static final long LATENCY_WINDOW_NANOS = Duration.ofMillis(15).toNanos();

    private final ServerHealth health;

    @SuppressWarnings("ThreadLocalUsage") // The value is removed after each command.
    private final ThreadLocal<Pin> currentPin = new ThreadLocal<>();

    PinningServerSelector(ServerHealth health) {
        this.health = health;
    }

    /** Returns a pin that, among equally healthy writable servers, chooses one that satisfies {@code preference}. */
    Pin createPin(Predicate<ServerAddress> preference) {
        return new Pin(ReadPreference.primary(), candidates -> chooseWritableServer(candidates, preference));
    }

    /** Returns a pin that binds to the first server that {@code choice} returns, whatever that server's role. */
    Pin createCursorPin(Supplier<Optional<ServerAddress>> choice) {
        return new Pin(ReadPreference.nearest(), candidates -> choice.get());
    }

    /** Returns a pin that is already bound to {@code server}. */
    Pin createBoundPin(ServerAddress server) {
        var pin = createPin(server::equals);
        pin.server = server;
        return pin;
    }

    @Override
    public List<ServerDescription> select(ClusterDescription cluster) {
        Pin pin = currentPin.get();
        return pin == null ? cluster.getServerDescriptions() : pin.selectServer(cluster.getServerDescriptions());
    }

    private Optional<ServerAddress> chooseWritableServer(
            List<ServerDescription> candidates, Predicate<ServerAddress> preference) {
        long nowNanos = System.nanoTime();
        long maxRoundTripNanos = LATENCY_WINDOW_NANOS
                + candidates.stream()
                        .mapToLong(ServerDescription::getRoundTripTimeNanos)
                        .min()
                        .orElse(0);
        List<ServerDescription> shuffled = new ArrayList<>(candidates);
        Collections.shuffle(shuffled, ThreadLocalRandom.current());
        return shuffled.stream()
                .min(Comparator.comparing(
                                (ServerDescription candidate) -> health.isSilent(candidate.getAddress(), nowNanos))
                        .thenComparingLong(candidate -> health.getFailurePenalty(candidate.getAddress(), nowNanos))
                        .thenComparing(candidate -> !preference.test(candidate.getAddress()))
                        .thenComparing(candidate -> candidate.getRoundTripTimeNanos() > maxRoundTripNanos))
                .map(ServerDescription::getAddress);
    }

    /** Binds to a server at its first command. Not thread-safe. */
    final class Pin {
        private final ReadPreference readPreference;
        private final Function<List<ServerDescription>, Optional<ServerAddress>> chooser;
        private @Nullable ServerAddress server;
        private boolean hasSelectedServer;
        private BooleanSupplier acceptsConnection = () -> true;

        private Pin(ReadPreference readPreference, Function<List<ServerDescription>, Optional<ServerAddress>> chooser) {
            this.readPreference = readPreference;
            this.chooser = chooser;
        }

        void setConnectionCheck(BooleanSupplier check) {
            acceptsConnection = check;
        }

        boolean isConnectionAccepted() {
            return acceptsConnection.getAsBoolean();
        }

        <T> T runPinned(Function<ReadPreference, T> command) {
            currentPin.set(this);
            try {
                // A cursor stays valid on a primary that has stepped down.
                return command.apply(server == null ? readPreference : ReadPreference.nearest());
            } finally {
                currentPin.remove();
            }
        }

        @Nullable
        ServerAddress getServer() {
            return server;
        }

        boolean isServerSilent() {
            return server == null || health.isSilent(server, System.nanoTime());
        }

        void recordFailure() {
            if (server != null) {
                health.recordFailure(server);
            }
        }

        private List<ServerDescription> selectServer(List<ServerDescription> candidates) {
            if (server == null) {
                server = chooser.apply(candidates).orElse(null);
            }
            for (ServerDescription candidate : candidates) {
                if (candidate.getAddress().equals(server)) {
                    if (!acceptsConnection.getAsBoolean()) {
                        throw new SourceException(
                                SourceError.SOURCE_UNAVAILABLE,
                                "The new connection to server=%s is not verified yet.".formatted(server));
                    }
                    hasSelectedServer = true;
                    return List.of(candidate);
                }
            }
            if (!hasSelectedServer) {
                // No server is chosen yet, or a new client has yet to discover the server of a bound pin.
                return List.of();
            }
            // An empty result would make the driver wait for the server until its selection timeout.
            throw new SourceException(
                    SourceError.SOURCE_UNAVAILABLE, "The source server=%s is down.".formatted(server));
        }
    }
}
