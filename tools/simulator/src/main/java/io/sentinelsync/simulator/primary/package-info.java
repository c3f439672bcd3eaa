/** A router's access to the primary. */
package io.sentinelsync.simulator.primary;
