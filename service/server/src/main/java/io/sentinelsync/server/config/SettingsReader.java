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

/** Names the keys of the sections that override the defaults of one service. */
final class SettingsReader {
    private SettingsReader() {}

    static SourceSettings readSource(ConfigSection section, String database) {
        var defaults = SourceSettings.createDefault(section.getValue("uri", String.class), database);
        return section.createSettings(() -> new SourceSettings(
                defaults.uri(),
                defaults.database(),
                section.getOrDefault("operation_timeout", defaults.operationTimeout()),
                section.getOrDefault("assume_single_shard", defaults.assumeSingleShard())));
    }

    static SentinelSettings readSentinel(ConfigSection section, Duration failureTimeout) {
        var defaults = SentinelSettings.createDefault();
        return section.createSettings(() -> new SentinelSettings(
                section.getOrDefault("max_bumps_per_second", defaults.maxBumpsPerSecond()),
                section.getOrDefault("max_stamps_per_bump", defaults.maxStampsPerBump()),
                section.getOrDefault("heartbeat_interval", defaults.heartbeatInterval()),
                section.getOrDefault(
                        "heartbeat_timeout",
                        Duration.ofMillis(FailureTimeouts.computeScaled(
                                defaults.heartbeatTimeout().toMillis(), failureTimeout)))));
    }

    static IngestSettings readIngest(ConfigSection section, Path directory, String database) {
        var defaults = IngestSettings.createDefault(directory, database);
        return section.createSettings(() ->
                new IngestSettings(directory, database, section.getOrDefault("disk_percent", defaults.diskPercent())));
    }

    static ReplicatorSettings readReplicator(ConfigSection section, Path directory, String database) {
        var defaults = ReplicatorSettings.createDefault(directory, database);
        return section.createSettings(() -> new ReplicatorSettings(
                directory,
                database,
                section.getOrDefault("fetch_interval", defaults.fetchInterval()),
                section.getOrDefault("checkpoint_interval", defaults.checkpointInterval()),
                section.getOrDefault("keepalive_interval", defaults.keepaliveInterval()),
                section.getOrDefault("stall_timeout", defaults.stallTimeout()),
                section.getOrDefault("collection_poll_interval", defaults.collectionPollInterval()),
                section.getOrDefault("max_reload_wait", defaults.maxReloadWait()),
                section.getValues("reload_exempt_collections", String.class),
                section.getOrDefault("memory_bytes", defaults.memoryBytes()),
                section.getOrDefault("thread_count", defaults.threadCount()),
                section.getOrDefault("scan_bytes_per_second", defaults.scanBytesPerSecond()),
                section.getOrDefault("max_log_bytes", defaults.maxLogBytes()),
                section.getOrDefault("disk_quota_bytes", defaults.diskQuotaBytes())));
    }

    static StorageSettings readStorage(ConfigSection section, Path directory) {
        var defaults = StorageSettings.createDefault(directory);
        return section.createSettings(() -> new StorageSettings(
                directory,
                section.getOrDefault("copy_count", defaults.copyCount()),
                section.getOrDefault("flush_interval", defaults.flushInterval()),
                section.getOrDefault("compaction_delay", defaults.compactionDelay()),
                section.getOrDefault("resume_window", defaults.resumeWindow()),
                section.getOrDefault("copy_bytes_per_second", defaults.copyBytesPerSecond()),
                section.getOrDefault("scrub_interval", defaults.scrubInterval())));
    }

    static GatewayLimits readGatewayLimits(ConfigSection section) {
        var defaults = GatewayLimits.createDefault();
        return section.createSettings(() -> new GatewayLimits(
                section.getOrDefault("max_connections", defaults.maxConnections()),
                section.getOrDefault("max_connections_per_user", defaults.maxConnectionsPerUser()),
                section.getOrDefault("max_buckets", defaults.maxBuckets()),
                section.getOrDefault("max_buckets_per_user", defaults.maxBucketsPerUser()),
                section.getOrDefault("max_work_per_second", defaults.maxWorkPerSecond()),
                section.getOrDefault("max_work_per_user_per_second", defaults.maxWorkPerUserPerSecond()),
                section.getOrDefault("max_requests_per_user_per_second", defaults.maxRequestsPerUserPerSecond()),
                section.getOrDefault("max_pending_requests", defaults.maxPendingRequests()),
                section.getOrDefault("max_request_bytes", defaults.maxRequestBytes()),
                section.getOrDefault("max_buffered_bytes", defaults.maxBufferedBytes()),
                section.getOrDefault("max_token_lifetime", defaults.maxTokenLifetime()),
                section.getOrDefault("checkpoint_request_timeout", defaults.checkpointRequestTimeout())));
    }
}
