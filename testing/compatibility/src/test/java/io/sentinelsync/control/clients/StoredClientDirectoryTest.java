package io.sentinelsync.control.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.compatibility.StoredSamples;
import io.sentinelsync.rocksdb.RocksResources;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens the directory in which a gateway of feature level 6 stored its clients. */
class StoredClientDirectoryTest {
    private static final long OBSERVED_AT_MILLIS = 900_000;

    @Test
    void listsClientsOfReleasedStore(@TempDir Path directory) throws IOException {
        ClientEntry offline = createEntry("ana", 200_000, 100_000, "offline", "The token expired.");
        Path current = directory.resolve("clients");
        try (var resources = new RocksResources(16 << 20)) {
            try (ClientStore store = ClientStore.open(resources, current)) {
                store.replaceEntries(List.of(), List.of(offline, createEntry("ben", 300_000, 300_000, "current", "")));
                store.writeObservationTime(OBSERVED_AT_MILLIS);
                store.flushWrites();
            }

            for (Path released : StoredSamples.extractReleasedDirectories(current)) {
                try (ClientStore store = ClientStore.open(resources, released)) {
                    ClientEntry stopped = createEntry(
                            "ben", OBSERVED_AT_MILLIS, OBSERVED_AT_MILLIS, "offline", "Its gateway stopped.");
                    assertThat(store.readUserEntries(offline.key().userKey())).containsExactly(offline);
                    assertThat(store.readEntries(List.of(stopped.key()))).containsExactly(stopped);
                    assertThat(store.readPositions(StalePosition.START, Long.MAX_VALUE, 10))
                            .containsExactly(offline.getPosition(), stopped.getPosition());
                }
            }
        }
    }

    private static ClientEntry createEntry(
            String userId, long contactAtMillis, long syncedAtMillis, String state, String detail) {
        return new ClientEntry(
                ClientKey.fromIds(userId, "device"),
                userId,
                "device",
                "{}",
                "default",
                1000,
                contactAtMillis,
                syncedAtMillis,
                state,
                detail);
    }
}
