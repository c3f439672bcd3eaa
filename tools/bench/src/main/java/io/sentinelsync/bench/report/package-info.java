/** Evaluates a run's results against its pass criteria and formats them. */
package io.sentinelsync.bench.report;
