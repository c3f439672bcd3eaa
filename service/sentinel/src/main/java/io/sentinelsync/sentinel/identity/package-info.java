/** Decides whether a node may use its source: who owns the database, whether it is the cluster's, and whether the metadata is current. */
package io.sentinelsync.sentinel.identity;
