/** The voters' replicated state: documents, the change log and faults. */
package io.sentinelsync.simulator.replica;
