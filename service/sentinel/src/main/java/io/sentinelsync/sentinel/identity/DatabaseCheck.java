package io.sentinelsync.sentinel.identity;

import io.sentinelsync.cluster.metadata.MetadataView;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decides whether this node's source is the database that its cluster replicates. Thread-safe. */
public interface DatabaseCheck {
    /** Returns why this node must not use its source. Does not block. */
    default Optional<ServiceException> findRefusal() {
        return Optional.empty();
    }

    /** Returns whether the metadata records this node's address as that of the cluster's database. Does not block. */
    default boolean hasRecordedAddress() {
        return true;
    }

    /** Checks for lost data before the epoch of {@code latest} is installed. It can throw, or start a further epoch. Blocks. */
    default void prepareRepair(MetadataView latest) {}

    /** Returns whether {@link #verifyConnection} must precede the next use of the source. Does not block. */
    default boolean needsVerification() {
        return false;
    }

    /** Returns whether {@link #verifyConnection} has failed for the current connection without refusing it. Does not block. */
    default boolean isConnectionUndecided() {
        return false;
    }

    /** Throws unless the peers confirm that this node's connection leads to their database. Writes to it, and blocks. */
    default void verifyConnection() {}

    /** Throws if the peers contradict a verified connection. The driver opens further sockets at any time, which can lead elsewhere. Blocks. */
    default void repeatVerification() {}

    /** Updates the refusal after a read that returned {@code sentinel}, which no other cluster owns. Blocks. */
    default void inspectSentinel(@Nullable Bytes sentinel) {}
}
