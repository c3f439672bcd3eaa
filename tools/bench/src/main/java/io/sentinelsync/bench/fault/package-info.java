/** Runs a workload's actions and injects process, disk and network faults. */
package io.sentinelsync.bench.fault;
