/** The document index: for each source document, the bucket rows that the stream has logged for it. */
package io.sentinelsync.replicator.index;
