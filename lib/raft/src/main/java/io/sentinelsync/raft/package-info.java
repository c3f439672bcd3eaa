/** Replicated logs on Apache Ratis, with a transport over the node's RPC port and the restart rule (I9). */
package io.sentinelsync.raft;
