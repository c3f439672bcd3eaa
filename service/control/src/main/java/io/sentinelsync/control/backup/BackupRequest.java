package io.sentinelsync.control.backup;

import io.sentinelsync.core.Codec;
import io.sentinelsync.rpc.RpcMethod;
import io.sentinelsync.rpc.TrafficClass;
import java.time.Duration;

/** One step of the backup {@code name} on one node. Needs feature level 7. */
record BackupRequest(String name, Step step) {
    static final RpcMethod<BackupRequest, BackupContents> METHOD = new RpcMethod<>(
            "backup.runStep.1",
            TrafficClass.BULK,
            Codec.ofJson(BackupRequest.class),
            Codec.ofJson(BackupContents.class));

    /** Bounds a whole backup. A node resumes its purges after this time if the node that runs the command has failed. */
    static final Duration BACKUP_TIMEOUT = Duration.ofSeconds(100);

    /** All nodes finish a step before any starts the next, so each part of the backup is newer than the parts that depend on it. */
    enum Step {
        /** Suspends the purges of the logs, so that they keep the entries after the replicas' backups. */
        BEGIN,
        /** Writes the storage replicas and the node's copy of the metadata. */
        WRITE_REPLICAS,
        /** Writes the streams' logs, which have every entry that a replica had applied. */
        WRITE_STREAM_LOGS,
        /** Writes the metadata's log, which has every rules revision and dictionary that the streams use. */
        WRITE_METADATA_LOG,
        COMMIT,
        ABORT
    }
}
