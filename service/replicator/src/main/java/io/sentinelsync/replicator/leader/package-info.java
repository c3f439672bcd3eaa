/** The threads and the I/O of a stream's leader, around the protocol's decisions. */
package io.sentinelsync.replicator.leader;
