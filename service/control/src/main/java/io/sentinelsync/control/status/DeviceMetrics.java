package io.sentinelsync.control.status;

import com.google.common.base.Splitter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports the writes of the block device that holds the data directory. The process's own counter cannot show them: Linux
 * adds a whole folio of the page cache to it, up to 256 KiB of a Raft log, for each synced append, and omits the file
 * system's journal.
 */
final class DeviceMetrics {
    private static final Logger LOG = LoggerFactory.getLogger(DeviceMetrics.class);
    private static final Splitter FIELD_SPLITTER = Splitter.on(' ').omitEmptyStrings();
    private static final int WRITTEN_SECTORS_INDEX = 6;
    private static final int SECTOR_BYTES = 512;

    private DeviceMetrics() {}

    /** Registers nothing on other systems than Linux, and for a file system without a single device. */
    static void registerWrittenBytes(Path dataDirectory, MeterRegistry registry) {
        try {
            long number = (Long) Files.getAttribute(findExistingAncestor(dataDirectory.toAbsolutePath()), "unix:dev");
            String device = ((number >> 8) & 0xFFF) + ":" + ((number & 0xFF) | ((number >> 12) & 0xFFF00));
            Path statisticsFile = Path.of("/sys/dev/block", device, "stat");
            String bootId = Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
            if (Files.isReadable(statisticsFile)) {
                FunctionCounter.builder("disk.written", registry, unused -> readWrittenBytes(statisticsFile))
                        .baseUnit("bytes")
                        // Nodes that share a device report equal tags, so that a sum can count the device once.
                        .tag("device", bootId.strip() + "/" + device)
                        .register(registry);
            }
        } catch (IOException | UnsupportedOperationException e) {
            LOG.debug("The device of dataDirectory={} is unknown", dataDirectory, e);
        }
    }

    /** A new node creates its data directory after its meters. */
    private static Path findExistingAncestor(Path path) {
        Path parent = path.getParent();
        return parent == null || Files.exists(path) ? path : findExistingAncestor(parent);
    }

    private static double readWrittenBytes(Path statisticsFile) {
        try {
            return SECTOR_BYTES
                    * Double.parseDouble(FIELD_SPLITTER
                            .splitToList(Files.readString(statisticsFile))
                            .get(WRITTEN_SECTORS_INDEX));
        } catch (IOException e) {
            return Double.NaN;
        }
    }
}
