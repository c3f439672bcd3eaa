/** Writes the configuration, certificates and commands of a run on several machines. */
package io.sentinelsync.bench.plan;
