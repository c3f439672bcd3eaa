/** Decides which checkpoints and operations each tablet receives, and answers checkpoint requests. */
package io.sentinelsync.gateway.sync;
