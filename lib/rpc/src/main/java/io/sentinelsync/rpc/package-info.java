/** Requests and one-way messages between nodes, on one port. */
package io.sentinelsync.rpc;
