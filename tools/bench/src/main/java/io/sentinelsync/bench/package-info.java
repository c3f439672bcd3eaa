/**
 * The load generator and checker. {@code workload} parses a workload file, {@code fleet} derives tablets, data and
 * rules from it, {@code load} writes to the source, {@code tablet} speaks the client protocol, {@code check} compares
 * what tablets received with the source's commit order, {@code generator} runs these three for a
 * shard, {@code access} reaches the source and the admin API, {@code monitor} watches them, {@code fault} injects faults, {@code report} evaluates limits,
 * and {@code run} coordinates a run. No package uses the service's replication, storage or protocol logic.
 */
package io.sentinelsync.bench;
