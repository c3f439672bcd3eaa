/** Decides which checkpoints and operations each client receives, and answers checkpoint requests. */
package io.sentinelsync.gateway.sync;
