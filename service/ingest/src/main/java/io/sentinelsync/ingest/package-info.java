/** Reads the source once for the whole cluster, into spools on disk from which the streams read. */
package io.sentinelsync.ingest;
