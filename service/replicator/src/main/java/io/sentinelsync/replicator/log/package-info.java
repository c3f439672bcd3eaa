/** The format of a stream's log, and what each member does with committed entries. */
package io.sentinelsync.replicator.log;
