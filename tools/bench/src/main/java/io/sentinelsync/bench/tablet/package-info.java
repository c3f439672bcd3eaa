/** Simulated tablets: the client protocol and a model of the network link. */
package io.sentinelsync.bench.tablet;
