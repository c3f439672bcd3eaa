/** The tablets, documents, streams and sync rules that a workload defines. */
package io.sentinelsync.bench.fleet;
