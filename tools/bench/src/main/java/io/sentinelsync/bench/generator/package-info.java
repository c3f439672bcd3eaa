/** Runs shards of the fleet, each with its load and its checker, in one or more processes. */
package io.sentinelsync.bench.generator;
