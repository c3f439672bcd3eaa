/** One node's copy of the source's change log: segment files, and the events that have not reached them yet. */
package io.sentinelsync.ingest.spool;
