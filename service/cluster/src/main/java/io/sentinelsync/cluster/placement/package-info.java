/** Assigns Raft groups and their leaders to nodes, and changes the running groups to match. */
package io.sentinelsync.cluster.placement;
