/** A node's copy of one stream: applies its feed, serves reads and copies partitions. */
package io.sentinelsync.storage.replica;
