/** Joins the trace events of all nodes into single confirmations, and attributes the time of the slowest. */
package io.sentinelsync.bench.trace;
