/** Samples, counters and histograms that can be merged across processes. */
package io.sentinelsync.bench.measure;
