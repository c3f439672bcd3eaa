/**
 * Partitioned, replicated bucket history. Each replica is a deterministic function of a stream log, so replicas need no
 * consensus. Gateways read through {@link io.sentinelsync.storage.BucketReader}.
 */
package io.sentinelsync.storage;
