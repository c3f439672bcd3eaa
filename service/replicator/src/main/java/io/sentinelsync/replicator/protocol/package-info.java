/**
 * The decisions of a stream's leader. No class here reads a clock, starts a thread or performs I/O, so production and
 * the deterministic simulation run the same code.
 */
package io.sentinelsync.replicator.protocol;
