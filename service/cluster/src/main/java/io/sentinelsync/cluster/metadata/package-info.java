/** The replicated map of cluster-wide records, of which every node keeps a copy. */
package io.sentinelsync.cluster.metadata;
