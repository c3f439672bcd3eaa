package io.sentinelsync.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sentinelsync.core.Bytes;
import org.junit.jupiter.api.Test;

class MetadataBackupTest {
    @Test
    void refusesOtherJsonAndUnknownVersion() {
        assertThatThrownBy(() -> MetadataBackup.parseExport(Bytes.fromUtf8("{}")))
                .hasMessageContaining("not a metadata export");
        assertThatThrownBy(() -> MetadataBackup.parseExport(Bytes.fromUtf8("{\"formatVersion\":2,\"records\":{}}")))
                .hasMessageContaining("format version 2");
    }
}
