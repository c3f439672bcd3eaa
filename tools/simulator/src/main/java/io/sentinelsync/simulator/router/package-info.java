/** Executes drivers' commands on any node. */
package io.sentinelsync.simulator.router;
