package io.sentinelsync.source.mongo;

import static io.sentinelsync.source.mongo.MongoSourceFixture.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Throwables;
import com.mongodb.ConnectionString;
import com.mongodb.MongoCommandException;
import com.mongodb.ServerAddress;
import com.mongodb.spi.dns.DnsClient;
import com.mongodb.spi.dns.DnsException;
import io.sentinelsync.source.Finding;
import io.sentinelsync.source.SourceError;
import io.sentinelsync.source.SourceException;
import io.sentinelsync.source.SourceSettings;
import java.io.IOException;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.bson.BsonDocument;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SourceValidationTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "mongodb://user:hunter2/x@127.0.0.1",
                "mongodb://user:hunter2",
                "mongodb://user:1?hunter2=x@127.0.0.1",
                "mongodb://user:1?hunter2&a=x@127.0.0.1",
                "mongodb://127.0.0.1/?tlsCertificateKeyFilePassword=%hunter2",
                "user:hunter2@127.0.0.1",
                "mongodb://u:hunter2%@127.0.0.1"
            })
    void refusesInvalidUriWithoutQuotingIt(String uri) {
        SourceSettings settings = SourceSettings.createDefault(uri, "app");

        assertThatThrownBy(() -> ClientSettings.checkSettings(settings))
                .hasFieldOrPropertyWithValue("code", "SOURCE_SETTINGS_INVALID")
                .satisfies(error -> assertThat(Throwables.getStackTraceAsString(error) + settings)
                        .doesNotContain("hunter2"));
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            tlsCRLFile=/crl.pem,                        tlsCRLFile is not supported
            tsl=true&appName=@account@,                 tsl is not supported
            w=1;socketCheckIntervalMS=5,                socketCheckIntervalMS is not supported
            loadBalanced=true,                          list each mongos
            tls=ture,                                   tls is not a boolean
            tlsInsecure=true,                           tlsInsecure can only be false
            tlsAllowInvalidCertificates=true,           tlsAllowInvalidCertificates can only be false
            tlsDisableOCSPEndpointCheck=false,          tlsDisableOCSPEndpointCheck can only be true
            tlsCertificateKeyFilePassword=secret,       add tlsCertificateKeyFile
            tlsCertificateKeyFile=/missing%2Fpair.pem,  tlsCertificateKeyFile=/missing/pair.pem cannot be read
            w=1;TLSCAFILE=/missing/ca.pem,              tlsCAFile=/missing/ca.pem cannot be read
            """)
    void refusesOptionThatItCannotApplyByName(String options, String expectedMessage) {
        SourceSettings settings = SourceSettings.createDefault("mongodb://u:p@127.0.0.1/?" + options, "app");

        assertThatThrownBy(() -> ClientSettings.checkSettings(settings))
                .hasFieldOrPropertyWithValue("code", "SOURCE_SETTINGS_INVALID")
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void refusesLoadBalancedModeOfTxtRecord() {
        SourceSettings settings = SourceSettings.createDefault("mongodb+srv://db.source.invalid", "app");
        DnsClient dnsClient = (name, type) -> type.equals("TXT") ? List.of("loadBalanced=true") : List.of();

        assertFailsWith(
                SourceError.SOURCE_SETTINGS_INVALID,
                "loadBalanced=true",
                () -> ClientSettings.createSettings(settings, dnsClient));
    }

    @Test
    void passesEveryOptionOfTheDriverToIt() throws ReflectiveOperationException {
        Field driverOptions = ConnectionString.class.getDeclaredField("ALL_KEYS");
        driverOptions.setAccessible(true);

        assertThat((Set<?>) driverOptions.get(null)).isNotEmpty().allSatisfy(name -> {
            String uri = "mongodb://127.0.0.1/?%s=false".formatted(name);
            assertThat(new UriOptions(uri).getDriverUri())
                    .isEqualTo(Set.of("timeoutms", "tlsinsecure").contains(name) ? "mongodb://127.0.0.1/?" : uri);
        });
    }

    @Test
    void startsDuringDnsOutageAndConnectsAfterIt() {
        var isDnsAvailable = new AtomicBoolean();
        Set<String> answeredTypes = ConcurrentHashMap.newKeySet();
        DnsClient dnsClient = (name, type) -> {
            if (!isDnsAvailable.get()) {
                throw new DnsException("timeout", new IOException());
            }
            answeredTypes.add(type);
            return List.of();
        };

        try (var clients =
                new SourceClients(SourceSettings.createDefault("mongodb+srv://db.source.invalid", "app"), dnsClient)) {
            assertThatThrownBy(() -> clients.openWriteSession(server -> true))
                    .hasFieldOrPropertyWithValue("code", "SOURCE_UNAVAILABLE")
                    .hasMessageContaining("DNS");
            assertThat(clients.hasWritableServer()).isFalse();

            isDnsAvailable.set(true);

            await().atMost(Duration.ofSeconds(60)).until(() -> answeredTypes.contains("SRV"));
        }
    }

    @Test
    void identifiesSourceFromHello() {
        assertThat(parseHello("{msg: 'isdbgrid', internal: {kind: 'azuredocumentdb'}}"))
                .isEqualTo(SourceDialect.DOCUMENTDB);
        assertThat(parseHello("{setName: 'rs0', maxWireVersion: 17}")).isEqualTo(SourceDialect.MONGODB);
        assertFailsWith(
                SourceError.SOURCE_UNSUPPORTED, "6.0", () -> parseHello("{setName: 'rs0', maxWireVersion: 13}"));
        assertFailsWith(SourceError.SOURCE_UNSUPPORTED, "--replSet", () -> parseHello("{maxWireVersion: 21}"));
    }

    @Test
    void recognizesExpiredTokenOfAzureByCodeAndMessage() {
        var reply = BsonDocument.parse("{ok: 0, code: 72, errmsg: 'Expired resume token: abc'}");
        SourceException error =
                DriverErrors.translateError("aggregate", "app", new MongoCommandException(reply, new ServerAddress()));

        assertThat(DriverErrors.translateChangeStreamError(error, true).getCode())
                .isEqualTo("RESUME_TOKEN_EXPIRED");
    }

    @Test
    void warnsWhenWriteRateFillsChangeLogWithinAnHour() {
        Finding peak = RetentionChecker.evaluateRetention(400e6, 30e6, "remedy");

        assertThat(peak.severity()).isEqualTo(Finding.Severity.WARNING);
        assertThat(peak.message()).contains("about 13 s", "all three spools");
        assertThat(RetentionChecker.evaluateSpool(100e9, 30e6))
                .returns(Finding.Severity.WARNING, Finding::severity)
                .extracting(Finding::message)
                .asString()
                .contains("about 3333 s");
        assertThat(RetentionChecker.evaluateRetention(400e6, 0, "remedy").severity())
                .isEqualTo(Finding.Severity.OK);
    }

    private static SourceDialect parseHello(String json) {
        return SourceDialect.fromHello(BsonDocument.parse(json));
    }
}
