package io.sentinelsync.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardSizingTest {
    @ParameterizedTest
    @CsvSource({"0,0,1", "700,10000,1", "0,10001,2", "2000,100,4", "10,30000,4", "10000,150000,16", "1000000,0,64"})
    void recommendsAPowerOfTwoForTheLargerNeed(long sourceGigabytes, double writesPerSecond, int expectedCount) {
        assertThat(ShardSizing.recommendCount(sourceGigabytes * 1_000_000_000, writesPerSecond))
                .isEqualTo(expectedCount);
    }
}
