package io.sentinelsync.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.sun.net.httpserver.HttpServer;
import io.sentinelsync.gateway.model.ModelCluster;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KeyRemovalTest {
    private volatile String publishedKeys = "";

    @Test
    void endsOnlyStreamsOfRemovedKeyWithoutANoticeThatSkipsTheRetryDelay() throws Exception {
        ECKey removedKey = generateKey("removed");
        ECKey keptKey = generateKey("kept");
        ECKey addedKey = generateKey("added");
        publishedKeys = new JWKSet(List.of(removedKey, keptKey)).toString();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(publishedKeys.getBytes(UTF_8));
            exchange.close();
        });
        server.start();
        URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/keys");
        try (var gateway = new GatewayFixture(Map.of(), null, List.of(url))) {
            gateway.waitForProbeStatus(200);
            HttpSyncStream ana = gateway.openStream(createRequest(gateway, "ana", removedKey));
            HttpSyncStream ben = gateway.openStream(createRequest(gateway, "ben", keptKey));
            ana.readCheckpoint();

            publishedKeys = new JWKSet(List.of(keptKey, addedKey)).toString();
            // A token of an unknown key makes the gateway fetch the set.
            gateway.openStream(createRequest(gateway, "cem", addedKey)).readCheckpoint();

            await().atMost(GatewayFixture.TIMEOUT)
                    .until(() -> gateway.service.getStatistics().connectionCount() == 2);
            assertThatIOException().isThrownBy(() -> {
                for (JsonNode line = ana.readLine(); line != null; line = ana.readLine()) {
                    assertThat(line.path("token_expires_in").asInt(Integer.MAX_VALUE))
                            .isGreaterThan(60);
                }
            });
            gateway.publishDocument("jobs", "1", "ben", "repair");
            while (ben.readCheckpoint().isEmpty()) {
                gateway.cluster.publishCheckpoint();
            }
            assertThat(ben.client.getRows()).containsOnlyKeys("jobs/1");
        } finally {
            server.stop(0);
        }
    }

    private static ECKey generateKey(String keyId) throws JOSEException {
        return new ECKeyGenerator(Curve.P_256).keyID(keyId).generate();
    }

    private static HttpRequest.Builder createRequest(GatewayFixture gateway, String userId, ECKey key)
            throws JOSEException {
        long now = Instant.now().getEpochSecond();
        var token = new JWSObject(
                new JWSHeader.Builder(JWSAlgorithm.ES256).keyID(key.getKeyID()).build(),
                new Payload(Map.of("sub", userId, "aud", ModelCluster.AUDIENCE, "iat", now, "exp", now + 3600)));
        token.sign(new ECDSASigner(key));
        return gateway.createRequest("/sync/stream", userId, "{}")
                .setHeader("Authorization", "Token " + token.serialize());
    }
}
