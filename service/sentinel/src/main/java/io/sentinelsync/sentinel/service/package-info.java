/** Writes the sentinel's bumps and repairs on a node, and routes stamps to the writer. */
package io.sentinelsync.sentinel.service;
