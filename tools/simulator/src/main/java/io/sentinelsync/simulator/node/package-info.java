/** Starts a simulator node, as a process or inside a test. */
package io.sentinelsync.simulator.node;
