/**
 * A simulated document database that speaks the MongoDB wire protocol as Azure DocumentDB does.
 *
 * <p>This package is the public API. Every node runs a {@code router}, which owns client connections ({@code wire}),
 * change cursors ({@code changestream}) and scans. It reaches the data through {@code primary}. Voters also run a {@code replica}, the Raft state machine that orders
 * and stores writes. {@code query} evaluates filters and updates without I/O, and {@code control} injects faults.
 */
package io.sentinelsync.simulator;
