/** Polls stream states, CPU and memory during a run. */
package io.sentinelsync.bench.monitor;
