package io.sentinelsync.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UrlsTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            http://auth_app_1:8080/keys,       auth_app_1, 8080, true
            https://user:secret@auth_app/keys, auth_app,   443,  false
            http://localhost@auth_app,         auth_app,   80,   true
            HTTP://LocalHost,                  localhost,  80,   false
            http://127.0.0.2:1,                127.0.0.2,  1,    false
            http://[::1]:2,                    ::1,        2,    false
            """)
    void readsHostAndPort(URI url, String expectedHost, int expectedPort, boolean isPlainTextBeyondLoopback) {
        assertThat(Urls.getHost(url)).isEqualTo(expectedHost);
        assertThat(Urls.getPort(url)).isEqualTo(expectedPort);
        assertThat(Urls.isPlainTextBeyondLoopback(url)).isEqualTo(isPlainTextBeyondLoopback);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ftp://host/secret", "host:8080/secret", "https:/secret", "http://host:99999/secret"})
    void refusesOtherUrlWithoutQuotingIt(URI url) {
        assertThatThrownBy(() -> Urls.getHost(url))
                .hasMessageContaining("expected https or http")
                .hasMessageNotContaining("secret");
    }
}
