/** The MongoDB wire protocol. */
package io.sentinelsync.simulator.wire;
