package io.sentinelsync.simulator;

import io.sentinelsync.core.ErrorCode;

/** Failures between simulator nodes and on the control port. */
public enum SimulatorError implements ErrorCode {
    /** The node is not the primary, and did not execute the request. */
    SIMULATOR_NOT_PRIMARY,
    /** No primary answered. A write may or may not have been applied. */
    SIMULATOR_UNAVAILABLE,
    /** The collection of a running scan was dropped or renamed. */
    SIMULATOR_COLLECTION_DROPPED
}
