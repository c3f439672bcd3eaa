package io.sentinelsync.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.control.clients.ClientEntry;
import io.sentinelsync.control.clients.ClientKey;
import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.NodeId;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoredClientEntryTest {
    private static final String FILE_NAME = "client-entry-1.txt";
    private static final String COPY_FILE_NAME = "client-entry-2.txt";

    @Test
    void keepsKeyAndEncodingOfEntryAndItsCopy() throws IOException {
        var entry = new ClientEntry(
                ClientKey.fromIds("ana", "device"),
                "ana",
                "device",
                "{\"model\":\"A9\"}",
                "default",
                1_700_000_000_000L,
                1_700_000_002_000L,
                1_700_000_001_000L,
                "offline",
                "The token expired.");

        StoredSamples.assertLinesUnchanged(
                FILE_NAME, List.of(entry.writeTo(new BinaryWriter()).toBytes().toString()));
        byte[] stored =
                HexFormat.of().parseHex(StoredSamples.readText(FILE_NAME).strip());
        assertThat(ClientEntry.readFrom(new BinaryReader(Bytes.wrap(stored)))).isEqualTo(entry);

        ClientEntry copy = entry.toCopy(new NodeId("n1"));
        StoredSamples.assertLinesUnchanged(
                COPY_FILE_NAME,
                List.of(copy.writeTo(new BinaryWriter()).toBytes().toString()));
        byte[] storedCopy =
                HexFormat.of().parseHex(StoredSamples.readText(COPY_FILE_NAME).strip());
        assertThat(ClientEntry.readFrom(new BinaryReader(Bytes.wrap(storedCopy))))
                .isEqualTo(copy);
    }
}
