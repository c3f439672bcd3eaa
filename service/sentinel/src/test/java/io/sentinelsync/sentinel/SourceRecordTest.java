package io.sentinelsync.sentinel;

import static org.assertj.core.api.Assertions.assertThat;

import io.sentinelsync.core.Json;
import io.sentinelsync.core.NodeId;
import io.sentinelsync.source.SourceSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceRecordTest {
    private static final NodeId FIRST = new NodeId("first");
    private static final NodeId SECOND = new NodeId("second");

    private final SourceRecord record = SourceRecord.createFor(FIRST, parseAddress("mongodb://a,b", "app"));

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "mongodb://user:se%40cret@B:27017,a:27018/admin?tls=true&appName=x@y | a:27018,b/app",
                "mongodb+srv://user:secret@cluster.example.com/?tls=true | cluster.example.com/app",
                "mongodb://[::1]:27017?replicaSet=rs0 | [::1]/app"
            })
    void omitsCredentialsAndOptions(String uri, String expectedAddress) {
        assertThat(parseAddress(uri, "app")).hasToString(expectedAddress);
    }

    @Test
    void recognizesEditedSeedListButNoOtherHostsOrName() {
        assertThat(record.hasAddress(parseAddress("mongodb://b,c", "app"))).isTrue();
        assertThat(record.hasAddress(parseAddress("mongodb://c", "app"))).isFalse();
        assertThat(record.allowsName(parseAddress("mongodb://c", "app"))).isTrue();
        assertThat(record.hasAddress(parseAddress("mongodb://a,b", "App"))).isFalse();
        assertThat(record.allowsName(parseAddress("mongodb://a,b", "App"))).isFalse();
    }

    @Test
    void discardsAddressOnceNoNodeUsesIt() {
        SourceAddress next = parseAddress("mongodb://c", "app");
        SourceRecord mixed = record.withAddress(SECOND, next, List.of(FIRST, SECOND));

        assertThat(mixed.listAddresses()).hasSize(2);
        assertThat(mixed.withAddress(FIRST, next, List.of(FIRST, SECOND)).listAddresses())
                .containsExactly(next);
        assertThat(mixed.withAddress(SECOND, next, List.of(SECOND)).listAddresses())
                .containsExactly(next);
    }

    @Test
    void keepsHoldInStoredForm() {
        SourceRecord held = record.withHold("reason");

        assertThat(Json.decode(Json.encode(held), SourceRecord.class)).isEqualTo(held);
    }

    private static SourceAddress parseAddress(String uri, String database) {
        return SourceAddress.fromSettings(SourceSettings.createDefault(uri, database));
    }
}
