/** The decisions of readers, copiers and streams' cursors. Time and I/O are injected, so simulations run them unchanged. */
package io.sentinelsync.ingest.protocol;
