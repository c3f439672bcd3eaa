/** Timestamps of single confirmations. Each node records its own, and the benchmark joins those of all nodes. */
package io.sentinelsync.core.trace;
