/** The HTTP API for faults, counters and the commit order. */
package io.sentinelsync.simulator.control;
