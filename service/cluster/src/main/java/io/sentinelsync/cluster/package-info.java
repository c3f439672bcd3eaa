/** Membership, failure detection and events. Services use this module through {@link io.sentinelsync.cluster.ClusterContext}. */
package io.sentinelsync.cluster;
