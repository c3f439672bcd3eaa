package io.sentinelsync.source.mongo;

import static java.util.Objects.requireNonNull;

import com.mongodb.ServerAddress;
import io.sentinelsync.source.SourceException;

/** Applies the decisions of a {@link MemberSelector} to one open cursor. Not thread-safe. */
final class MemberMonitor {
    private final MemberSelector selector;
    private final PinnedSession session;
    private final ServerAddress server;
    private long checkedAtNanos = System.nanoTime();

    /** {@code session} must be bound to the cursor's server. */
    MemberMonitor(MemberSelector selector, PinnedSession session) {
        this.selector = selector;
        this.session = session;
        server = requireNonNull(session.getServer());
    }

    /** Fails if the cursor should be reopened on another member. */
    void checkServer() {
        long nowNanos = System.nanoTime();
        if (nowNanos - checkedAtNanos >= ServerHealth.HEARTBEAT_INTERVAL.toNanos()) {
            checkedAtNanos = nowNanos;
            selector.checkServer(server, session.getCluster(), nowNanos);
        }
    }

    /** Returns what {@code error} of a change stream command means for the stream's position. */
    SourceException translateError(SourceException error, boolean commandHadToken) {
        return selector.classifyError(
                DriverErrors.translateChangeStreamError(error, commandHadToken),
                server,
                session.getCluster(),
                System.nanoTime());
    }
}
