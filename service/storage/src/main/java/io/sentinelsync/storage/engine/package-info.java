/**
 * One stream's buckets in one RocksDB database, with no threads, clock or network.
 *
 * <p>A bucket consists of a {@code BucketHead}, segments, history chunks and payloads. Applying an operation writes its
 * payload and appends an index entry to the head's tail, without a read. <em>Sealing</em> moves tail entries into a
 * segment, which downloads read, and a history chunk, which resuming clients read. <em>Sweeping</em> deletes superseded
 * entries from segments, with their payloads. <em>Expiry</em> deletes history chunks below the resume floor.
 *
 * <p>Payloads that arrive in bulk, by the first snapshot or a copy, have one entry each, adjacent by bucket. Later ones are
 * mostly short-lived; they are appended to <em>packs</em> in log order, whose garbage {@code PackCollector} frees.
 */
package io.sentinelsync.storage.engine;
