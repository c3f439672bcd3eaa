/** Starts a node's cluster services, and joins it to the cluster. */
package io.sentinelsync.cluster.node;
