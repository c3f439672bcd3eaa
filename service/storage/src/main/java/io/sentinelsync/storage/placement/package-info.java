/** Assigns partitions to storage nodes. */
package io.sentinelsync.storage.placement;
