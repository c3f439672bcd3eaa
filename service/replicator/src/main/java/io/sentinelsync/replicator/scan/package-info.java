/** The workers that read the source for the snapshots of all streams, and a leader's calls to them. */
@NullMarked
package io.sentinelsync.replicator.scan;

import org.jspecify.annotations.NullMarked;
