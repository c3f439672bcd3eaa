/** Starts the replicator, and runs this node's members of the streams' logs. */
package io.sentinelsync.replicator.service;
