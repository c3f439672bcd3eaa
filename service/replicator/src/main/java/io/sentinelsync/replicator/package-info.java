/** Copies each stream's changes from the source into its replicated log, ordered by sentinel checkpoints. */
package io.sentinelsync.replicator;
