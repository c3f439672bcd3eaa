package io.sentinelsync.storage;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import java.time.Duration;

/**
 * The configuration of a storage node and of the partition controller.
 *
 * @param directory holds one database per stream, and nothing else
 * @param copyCount the copies of each partition, where there are that many storage nodes
 * @param flushInterval the longest time between flushes, which bounds replay after a crash and log retention
 * @param compactionDelay how long a checkpoint stays readable after a newer one is published
 * @param resumeWindow how long a client can stay offline and still download only changes
 * @param copyBytesPerSecond the highest rate of the partition copies that a node receives, and of those that it sends
 * @param scrubInterval the time between checksum verifications of all files of a stream
 */
public record StorageSettings(
        Path directory,
        int copyCount,
        Duration flushInterval,
        Duration compactionDelay,
        Duration resumeWindow,
        long copyBytesPerSecond,
        Duration scrubInterval) {
    public StorageSettings {
        checkArgument(copyCount >= 1, "copyCount=%s must be at least 1", copyCount);
        checkArgument(copyBytesPerSecond >= 1, "copyBytesPerSecond=%s must be at least 1", copyBytesPerSecond);
        checkArgument(flushInterval.toMillis() > 0, "flushInterval=%s must be positive", flushInterval);
        checkArgument(compactionDelay.toMillis() > 0, "compactionDelay=%s must be positive", compactionDelay);
        checkArgument(resumeWindow.toMillis() > 0, "resumeWindow=%s must be positive", resumeWindow);
        checkArgument(scrubInterval.toMillis() > 0, "scrubInterval=%s must be positive", scrubInterval);
    }

    public static StorageSettings createDefault(Path directory) {
        return new StorageSettings(
                directory,
                3,
                Duration.ofSeconds(15),
                Duration.ofMinutes(1),
                Duration.ofDays(30),
                2_000_000_000,
                Duration.ofDays(1));
    }
}
