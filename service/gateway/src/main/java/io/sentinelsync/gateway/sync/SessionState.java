package io.sentinelsync.gateway.sync;

import java.util.Locale;

/** What a session is waiting for. Operators see these names when they inspect a user. */
enum SessionState {
    /** The session is in the admission queue, or the linearizable reads of the routing and the stream heads are in progress. */
    CONNECTING,
    /** The stream has no checkpoint yet, or none as high as the client may have seen. */
    WAITING_FOR_CHECKPOINT,
    /** A worker evaluates the rules for a request that is too large for the actor. */
    RESOLVING_BUCKETS,
    /** The feed has not acknowledged a bucket, or storage has not returned its summary. */
    LOADING_BUCKETS,
    READING_STORAGE,
    RETRYING_STORAGE,
    /** The client has not read earlier lines. */
    WAITING_FOR_CLIENT,
    /** The process's send budget is exhausted. */
    WAITING_FOR_MEMORY,
    /** The user, or the large sessions of the node, have caused too much work recently. */
    THROTTLED,
    CURRENT,
    CLOSED;

    private final String label = name().toLowerCase(Locale.ROOT);

    String getLabel() {
        return label;
    }
}
