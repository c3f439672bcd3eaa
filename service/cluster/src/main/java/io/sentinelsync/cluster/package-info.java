/** Membership, failure detection, events, and calls between nodes. */
package io.sentinelsync.cluster;
