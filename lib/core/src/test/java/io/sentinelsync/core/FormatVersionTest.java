package io.sentinelsync.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class FormatVersionTest {
    @Test
    void acceptsEveryReleasedVersionAndRefusesOthersByName() {
        var reader = new BinaryReader(Bytes.wrap(new byte[] {1, 2, 0, 3}));

        assertThat(reader.readVersion("log entry", 2)).isEqualTo(1);
        assertThat(reader.readVersion("log entry", 2)).isEqualTo(2);
        for (int version : new int[] {0, 3}) {
            assertThatThrownBy(() -> reader.readVersion("log entry", 2))
                    .hasMessageContaining(
                            "log entry has format version %d; this release reads versions 1 to 2", version)
                    .matches(failure -> ServiceException.hasCode(failure, CoreError.UNKNOWN_FORMAT_VERSION));
        }
    }
}
