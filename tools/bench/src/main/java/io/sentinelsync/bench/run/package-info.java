/** The steps of a benchmark run. The entry point is {@link io.sentinelsync.bench.run.Benchmark}. */
package io.sentinelsync.bench.run;
