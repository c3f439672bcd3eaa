package io.sentinelsync.bench.check;

import io.sentinelsync.bench.workload.Invariant;

/** Reports that what a tablet received violates an invariant. */
public final class ViolationException extends Exception {
    private static final long serialVersionUID = 1;

    private final Invariant invariant;

    public ViolationException(Invariant invariant, String message) {
        super(message, null, false, false);
        this.invariant = invariant;
    }

    public Invariant getInvariant() {
        return invariant;
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }
}
