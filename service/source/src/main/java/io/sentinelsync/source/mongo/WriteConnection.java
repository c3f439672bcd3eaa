package io.sentinelsync.source.mongo;

import com.mongodb.ServerAddress;
import org.jspecify.annotations.Nullable;

/**
 * The state of the write client's route to one server. If it is equal before a read and at a later write, the client has
 * neither reconnected nor opened a socket in between. A server that acknowledges the write was then current at the read.
 *
 * @param generation see {@link ReconnectionDetector}
 * @param openedSocketCount a new socket can lead to a new primary at the same address before any monitor notices
 */
record WriteConnection(@Nullable ServerAddress server, long generation, long openedSocketCount) {}
