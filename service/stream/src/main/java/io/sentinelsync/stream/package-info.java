/** The records of a stream's log, which the replicator writes and storage and gateways read. */
package io.sentinelsync.stream;
