package io.sentinelsync.bench.measure;

import io.sentinelsync.bench.workload.FormatName;

/** Totals of a run, from setup to drain. */
public enum Counter implements FormatName {
    TABLETS,
    CONNECTIONS,
    CHECKPOINTS,
    PARTIAL_CHECKPOINTS,
    ROW_OPERATIONS,
    RECEIVED_BYTES,
    EDITS,
    /** Edits that were skipped because no selected tablet was online. */
    EDITS_WITHOUT_TABLET,
    WRITES_SCHEDULED,
    /** Writes that were sent to the source by one second after the end of the run. */
    WRITES_OFFERED,
    /** Writes that the source had not acknowledged by the end of the drain. */
    WRITES_UNACKNOWLEDGED,
    WRITE_RETRIES,
    /** The generated size of each document that was inserted or updated. It and the next four cover only the measured period. */
    SOURCE_DOCUMENT_BYTES,
    /** Bytes that service nodes sent to each other, after compression. */
    SERVICE_TRANSFERRED_BYTES,
    /** Bytes that any process wrote to the devices of the nodes' data directories. */
    DEVICE_WRITTEN_BYTES,
    /** Bytes of the page cache that service nodes made dirty. */
    SERVICE_WRITTEN_BYTES,
    SERVICE_ALLOCATED_BYTES
}
