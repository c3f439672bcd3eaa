/** Parses, validates and scales workload files. */
package io.sentinelsync.bench.workload;
