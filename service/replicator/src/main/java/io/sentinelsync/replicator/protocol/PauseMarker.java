package io.sentinelsync.replicator.protocol;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.replicator.index.IndexChange;
import io.sentinelsync.replicator.index.IndexKeys;
import io.sentinelsync.replicator.index.IndexReader;

/**
 * Makes a stream skip the checkpoints between an operator's pause and the resume, so that clients see no part of a load that the pause enclosed.
 *
 * <p>Invariant: from a pause until a barrier that was issued after the resume, the stream proposes no checkpoint. A paused stream has no cursor, and each
 * new cursor replaces the outstanding barrier, so that is the next barrier which arrives. From feature level 7 the marker is in the log, and binds later leaders.
 */
final class PauseMarker {
    /** Only the presence of the key has a meaning. The value is its format's version. */
    private static final Bytes STORED_VALUE = Bytes.wrap(new byte[] {1});

    private final Sequencer sequencer;
    private final StreamEffects effects;
    private boolean isSet;
    private boolean isStored;

    PauseMarker(Sequencer sequencer, IndexReader appliedIndex, StreamEffects effects) {
        this.sequencer = sequencer;
        this.effects = effects;
        isStored = appliedIndex.readValue(IndexKeys.PAUSE_MARKER) != null;
        isSet = isStored;
    }

    boolean isSet() {
        return isSet;
    }

    /** Returns whether the caller must append an entry. */
    boolean setMarker() {
        isSet = true;
        if (isStored || !effects.hasFeatureLevel7()) {
            return false;
        }
        isStored = true;
        sequencer.addIndexChange(new IndexChange(IndexKeys.PAUSE_MARKER, STORED_VALUE));
        return true;
    }

    /** Reports that a barrier of this leader has arrived, and returns whether that has removed the marker. */
    boolean observeOwnBarrier() {
        if (isStored) {
            isStored = false;
            sequencer.addIndexChange(new IndexChange(IndexKeys.PAUSE_MARKER, null));
        }
        boolean wasSet = isSet;
        isSet = false;
        return wasSet;
    }
}
