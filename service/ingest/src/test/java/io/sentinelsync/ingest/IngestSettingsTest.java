package io.sentinelsync.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.DiskBudget;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The disk has 8,000 bytes, so streams stall below 1,000 free bytes and resume at 1,250. {@code availableBytes} is the free
 * space plus the spool's files.
 */
class IngestSettingsTest {
    private static final long DISK_BYTES = 8000;

    private final DiskBudget budget = new DiskBudget();

    @ParameterizedTest
    @CsvSource({"20, 1250", "20, 1400", "80, 2600", "90, 1450", "90, 5000"})
    void fullSpoolLeavesReserveFree(double diskPercent, long availableBytes) {
        recordFullSpool(diskPercent, availableBytes);

        assertThat(budget.isLow()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"20, 1500", "80, 2600", "90, 5000"})
    void purgeEndsStallAfterSpoolHasExceededItsLimit(double diskPercent, long availableBytes) {
        budget.recordSpace(DISK_BYTES, 999);

        recordFullSpool(diskPercent, availableBytes);

        assertThat(budget.isLow()).isFalse();
    }

    @Test
    @ExpectedToFail(
            value =
                    "The spool may use its share of half of the reserve: journal/bugs/replication/bug-spool-backlog-stalls-streams.md",
            withExceptions = AssertionError.class)
    void fullSpoolLeavesReserveFreeOnDiskThatIsAlmostLow() {
        recordFullSpool(20, 1200);

        assertThat(budget.isLow()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"20, 400, 0", "20, 900, 200", "20, 1000, 250", "80, 1000, 400"})
    void keepsEventsWhileOtherFilesStallStreams(double diskPercent, long availableBytes, long expectedBytes) {
        assertThat(computeMaxBytes(diskPercent, availableBytes)).isEqualTo(expectedBytes);
    }

    @ParameterizedTest
    @CsvSource({"2000, 750", "3000, 1250", "8000, 1600"})
    void takesDefaultShareOfDiskWithFreeSpace(long availableBytes, long expectedBytes) {
        assertThat(computeMaxBytes(20, availableBytes)).isEqualTo(expectedBytes);
    }

    @ParameterizedTest
    @ValueSource(doubles = {1, 20, 80, 90})
    void freeingSpaceNeverLowersLimit(double diskPercent) {
        long[] limits = LongStream.rangeClosed(0, DISK_BYTES)
                .map(availableBytes -> computeMaxBytes(diskPercent, availableBytes))
                .toArray();

        assertThat(limits).isSorted();
    }

    private void recordFullSpool(double diskPercent, long availableBytes) {
        budget.recordSpace(DISK_BYTES, availableBytes - computeMaxBytes(diskPercent, availableBytes));
    }

    private static long computeMaxBytes(double diskPercent, long availableBytes) {
        return new IngestSettings(Path.of("spool"), "app", diskPercent)
                .computeMaxBytes(DISK_BYTES, DiskBudget.computeSpoolSpaceBytes(DISK_BYTES, availableBytes, 0));
    }
}
