/** Runs HAProxy with the shipped configuration. */
package io.sentinelsync.bench.balancer;
