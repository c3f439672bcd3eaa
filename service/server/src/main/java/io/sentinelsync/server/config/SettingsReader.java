package io.sentinelsync.server.config;

import io.sentinelsync.core.FailureTimeouts;
import io.sentinelsync.gateway.GatewayLimits;
import io.sentinelsync.ingest.IngestSettings;
import io.sentinelsync.replicator.ReplicatorSettings;
import io.sentinelsync.sentinel.service.SentinelSettings;
import io.sentinelsync.source.SourceSettings;
import io.sentinelsync.storage.StorageSettings;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Names the keys of the sections that override the defaults of one service. docs/reference/configuration.md is
 * generated from the comment before each key, here and in {@link NodeConfig}.
 */
final class SettingsReader {
    private SettingsReader() {}

    static SourceSettings readSource(ConfigSection section, String database) {
        // source.uri (required): A MongoDB connection string. See docs/source.md#setup.
        var defaults = SourceSettings.createDefault(section.getValue("uri", String.class), database);
        return section.createSettings(() -> new SourceSettings(
                defaults.uri(),
                defaults.database(),
                // source.operation_timeout: How long a server of the source can be silent.
                section.getOrDefault("operation_timeout", defaults.operationTimeout()),
                // source.assume_single_shard: Accepts an Azure DocumentDB cluster that does not report its shard
                // count.
                section.getOrDefault("assume_single_shard", defaults.assumeSingleShard())));
    }

    static SentinelSettings readSentinel(ConfigSection section, Duration failureTimeout) {
        var defaults = SentinelSettings.createDefault();
        return section.createSettings(() -> new SentinelSettings(
                // sentinel.max_bumps_per_second: The limit on writes of the sentinel.
                section.getOrDefault("max_bumps_per_second", defaults.maxBumpsPerSecond()),
                // sentinel.max_stamps_per_bump: The limit on checkpoint requests and barriers in one write.
                section.getOrDefault("max_stamps_per_bump", defaults.maxStampsPerBump()),
                // sentinel.heartbeat_interval: The interval of heartbeats to a sentinel writer that answers late.
                section.getOrDefault("heartbeat_interval", defaults.heartbeatInterval()),
                // sentinel.heartbeat_timeout (two thirds of `cluster.failure_timeout`): How long the sentinel writer
                // can be silent before the next node replaces it.
                section.getOrDefault(
                        "heartbeat_timeout",
                        Duration.ofMillis(FailureTimeouts.computeScaled(
                                defaults.heartbeatTimeout().toMillis(), failureTimeout)))));
    }

    static IngestSettings readIngest(ConfigSection section, Path directory, String database) {
        var defaults = IngestSettings.createDefault(directory, database);
        return section.createSettings(() -> new IngestSettings(
                directory,
                database,
                // ingest.disk_percent: The share of the file system that the spool may fill. It also takes at most
                // half of the space that other files and half of the disk reserve leave, or this share of that space
                // if that is more.
                section.getOrDefault("disk_percent", defaults.diskPercent())));
    }

    static ReplicatorSettings readReplicator(ConfigSection section, Path directory, String database) {
        var defaults = ReplicatorSettings.createDefault(directory, database);
        return section.createSettings(() -> new ReplicatorSettings(
                directory,
                database,
                // replicator.fetch_interval: How long events wait to be read together. It does not apply to a barrier,
                // a checkpoint request or a backlog.
                section.getOrDefault("fetch_interval", defaults.fetchInterval()),
                // replicator.checkpoint_interval: The minimum time between checkpoints that no request waits for.
                section.getOrDefault("checkpoint_interval", defaults.checkpointInterval()),
                // replicator.keepalive_interval: The age at which the logged resume token is replaced.
                section.getOrDefault("keepalive_interval", defaults.keepaliveInterval()),
                // replicator.stall_timeout: How long a stream waits before it reports `stalled`. It reopens a silent
                // cursor after half of this time, and doubles that timeout at each further attempt.
                section.getOrDefault("stall_timeout", defaults.stallTimeout()),
                // replicator.collection_poll_interval: How often collections are listed and, on Azure DocumentDB,
                // probed.
                section.getOrDefault("collection_poll_interval", defaults.collectionPollInterval()),
                // replicator.max_reload_wait: How long a stream waits at most for the reload of a dropped collection.
                // 0 turns the wait off.
                section.getOrDefault("max_reload_wait", defaults.maxReloadWait()),
                // replicator.reload_exempt_collections: The collections whose drops are replicated without that wait,
                // such as `[cache, tmp_%]`.
                section.getValues("reload_exempt_collections", String.class),
                // replicator.memory_bytes (an eighth of the heap, at most 192 MiB): Changes, chunks and entries in
                // flight. The scan worker takes a quarter, and the streams that the node leads divide the rest.
                section.getOrDefault("memory_bytes", defaults.memoryBytes()),
                // replicator.thread_count (the cores, from 2 to 8): Concurrent evaluations of changes, and concurrent
                // chunk reads of the node's scan worker.
                section.getOrDefault("thread_count", defaults.threadCount()),
                // replicator.scan_bytes_per_second: What the snapshots of the whole cluster may read from the source,
                // or 0 for no limit. Give all nodes the same value.
                section.getOrDefault("scan_bytes_per_second", defaults.scanBytesPerSecond()),
                // replicator.max_log_bytes: A stream's log is purged up to what every storage node has flushed. If one
                // storage node holds back more than this, and it has failed or the other nodes have every partition,
                // the log is purged anyway and that node copies its partitions from a peer. The limit is at most a
                // sixteenth of the disk, and falls with the free space.
                section.getOrDefault("max_log_bytes", defaults.maxLogBytes()),
                // replicator.disk_quota_bytes: The size of a stream's log and index at which it stalls.
                section.getOrDefault("disk_quota_bytes", defaults.diskQuotaBytes())));
    }

    static StorageSettings readStorage(ConfigSection section, Path directory) {
        var defaults = StorageSettings.createDefault(directory);
        return section.createSettings(() -> new StorageSettings(
                directory,
                // storage.copy_count: The copies of each partition, or one per storage node if there are fewer. Give
                // all nodes the same values in this section.
                section.getOrDefault("copy_count", defaults.copyCount()),
                // storage.flush_interval: Bounds the replay after a crash, and the log that storage holds back.
                // Deleted rows are also collected at this interval. With over 1,000 unflushed log entries, it is at
                // most 15 s.
                section.getOrDefault("flush_interval", defaults.flushInterval()),
                // storage.compaction_delay: How long a checkpoint stays readable. A slower download continues at a
                // newer checkpoint, which stays readable for it.
                section.getOrDefault("compaction_delay", defaults.compactionDelay()),
                // storage.resume_window: How long a client can be offline and still download only changes.
                section.getOrDefault("resume_window", defaults.resumeWindow()),
                // storage.copy_bytes_per_second: The highest rate of the partition copies that a node receives, and of
                // those that it sends, before compression.
                section.getOrDefault("copy_bytes_per_second", defaults.copyBytesPerSecond()),
                // storage.scrub_interval: The longest time between checksum verifications of all files.
                section.getOrDefault("scrub_interval", defaults.scrubInterval())));
    }

    static GatewayLimits readGatewayLimits(ConfigSection section) {
        var defaults = GatewayLimits.createDefault();
        return section.createSettings(() -> new GatewayLimits(
                // gateway.limits.max_connections (100,000, or less if file descriptors are short): Further connections
                // get 429. The default is at most 98% of the file descriptor limit after subtracting 1,024, and 128
                // for each stream that the node stores and for each that it replicates.
                section.getOrDefault("max_connections", defaults.maxConnections()),
                // gateway.limits.max_connections_per_user: Further connections of one user to one rule set get 429. A
                // request counts once more for each 32 KiB of its size.
                section.getOrDefault("max_connections_per_user", defaults.maxConnectionsPerUser()),
                // gateway.limits.max_buckets (one for each KiB of up to half of the heap): Bounds the memory of
                // subscriptions; further connections get 429. A connection counts its buckets and lookups, and one
                // more for each KiB of its request and of long bucket names. Each KiB of a lookup's rows, about 250
                // bytes a row, counts once for the node. Connections with more than 100 buckets, and lookups above 100
                // KiB, are admitted up to three quarters of the limit. The gauge
                // `sentinelsync.gateway.reserved.buckets` is the node's total.
                section.getOrDefault("max_buckets", defaults.maxBuckets()),
                // gateway.limits.max_buckets_per_user: The same limit for one user of one rule set.
                section.getOrDefault("max_buckets_per_user", defaults.maxBucketsPerUser()),
                // gateway.limits.max_work_per_second: Bounds the CPU time for bucket resolutions of more than 2,000
                // units (about 150 buckets); those connections wait. A resolution, at a connect or when a lookup
                // changes, costs about 13 units for each bucket or lookup, and one for each array element, joined row
                // and 16 characters of parameters.
                section.getOrDefault("max_work_per_second", defaults.maxWorkPerSecond()),
                // gateway.limits.max_work_per_user_per_second: The same limit for one user of one rule set, averaged
                // over 5 s. A checkpoint of a connection with 64 buckets or more also costs one unit for every four
                // buckets.
                section.getOrDefault("max_work_per_user_per_second", defaults.maxWorkPerUserPerSecond()),
                // gateway.limits.max_requests_per_user_per_second: Further requests of one user to one rule set get
                // 429. It is averaged over 10 s, and a request counts once more for each 32 KiB of its size.
                section.getOrDefault("max_requests_per_user_per_second", defaults.maxRequestsPerUserPerSecond()),
                // gateway.limits.max_pending_requests: Further checkpoint requests of one rule set get 429.
                section.getOrDefault("max_pending_requests", defaults.maxPendingRequests()),
                // gateway.limits.max_request_bytes: A larger request gets 413, or its WebSocket closes.
                section.getOrDefault("max_request_bytes", defaults.maxRequestBytes()),
                // gateway.limits.max_buffered_bytes (a sixth of the heap's size, at most 512 MiB): Responses that
                // sockets have not accepted yet. Beyond it, only confirmations are sent, up to a further quarter, and
                // clients whose sockets have sent no line for 2 s are disconnected. Rows of 1 MiB or more share half of
                // it; beyond that they wait, also for a confirmation. A client that holds such a row is disconnected
                // only after 15 s without progress, plus up to 105 s in which it can read at 16 KiB/s what its socket
                // or proxy has accepted. A quarter of each limit applies to each user.
                section.getOrDefault("max_buffered_bytes", defaults.maxBufferedBytes()),
                // gateway.limits.max_token_lifetime: A token that lasts longer gets 401.
                section.getOrDefault("max_token_lifetime", defaults.maxTokenLifetime()),
                // gateway.limits.checkpoint_request_timeout: A checkpoint request that waits longer gets 503.
                section.getOrDefault("checkpoint_request_timeout", defaults.checkpointRequestTimeout())));
    }
}
