package io.sentinelsync.sentinel.service;

import io.sentinelsync.core.ServiceException;
import io.sentinelsync.source.SourceException;
import java.util.Optional;

/** What a node's status and readiness probe need to know of its sentinel service. Thread-safe and non-blocking. */
public interface SentinelStatus {
    /** Returns the number of bumps that this node has written. */
    long getBumpCount();

    /** Returns why this node does not use the source, unless the cause is an outage or concerns the whole cluster. */
    default Optional<ServiceException> findSourceProblem() {
        return Optional.empty();
    }

    /** Returns why this node cannot open a new connection to the source, although its open ones may work. */
    default Optional<SourceException> findLoginFailure() {
        return Optional.empty();
    }

    /** Returns whether this node may serve clients. */
    default boolean isReady() {
        return findSourceProblem().isEmpty();
    }
}
