package io.sentinelsync.gateway.auth;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.PlainObject;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.OctetKeyPair;
import com.nimbusds.jose.jwk.OctetSequenceKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.JWKGenerator;
import com.nimbusds.jose.jwk.gen.OctetSequenceKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.sun.net.httpserver.HttpServer;
import io.sentinelsync.core.Address;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.GatewaySettings;
import io.sentinelsync.gateway.TokenSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class TokenVerifierTest {
    private volatile Instant now = Instant.parse("2027-01-01T00:00:00Z");
    /** Null makes the JWKS server fail. */
    private volatile @Nullable String publishedKeys;

    private List<String> issuers = List.of();
    private String jwksPath = "/keys";
    private boolean allowsPlainText;
    private Executor signatureExecutor = Runnable::run;
    private Executor fetchExecutor = Runnable::run;

    private final AtomicInteger fetchCount = new AtomicInteger();
    private HttpServer server;

    @BeforeEach
    void startJwksServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            fetchCount.incrementAndGet();
            exchange.sendResponseHeaders(publishedKeys == null ? 500 : 200, 0);
            exchange.getResponseBody().write((publishedKeys == null ? "" : publishedKeys).getBytes(UTF_8));
            exchange.close();
        });
        server.createContext("/redirect", exchange -> {
            exchange.getResponseHeaders().set("Location", "/keys");
            exchange.sendResponseHeaders(302, -1);
            exchange.close();
        });
        server.start();
    }

    @AfterEach
    void stopJwksServer() {
        server.stop(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"HS256", "HS384", "HS512", "RS256", "RS384", "RS512", "ES256", "ES384", "ES512"})
    void acceptsOnlySignaturesOfTheConfiguredKey(String algorithm) throws Exception {
        JWK key = generateKey(algorithm, "key-1");
        TokenVerifier verifier = createVerifier(key);

        assertThat(verifyToken(verifier, signToken(key, Map.of()))).isEqualTo("ana");
        assertThat(verifyToken(verifier, signToken(generateKey(algorithm, "key-1"), Map.of())))
                .isEqualTo("TOKEN_SIGNATURE_INVALID");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Ed25519", "Ed448"})
    void verifiesEdwardsSignatures(String curve) throws Exception {
        KeyPair pair = KeyPairGenerator.getInstance(curve).generateKeyPair();
        byte[] encoded = pair.getPublic().getEncoded();
        TokenVerifier verifier = createVerifier(new OctetKeyPair.Builder(
                        Curve.parse(curve), Base64URL.encode(Arrays.copyOfRange(encoded, 12, encoded.length)))
                .build());
        String header = new JWSHeader(JWSAlgorithm.EdDSA).toBase64URL() + ".";
        String signingInput = header + createClaims(Map.of()).toBase64URL();
        String signature = createEdwardsSignature(pair, signingInput);
        String criticalInput = Base64URL.encode("{\"alg\":\"EdDSA\",\"crit\":[\"scope\"],\"scope\":1}") + "."
                + createClaims(Map.of()).toBase64URL();

        assertThat(verifyToken(verifier, criticalInput + createEdwardsSignature(pair, criticalInput)))
                .isEqualTo("TOKEN_SIGNATURE_INVALID");
        assertThat(verifyToken(verifier, signingInput + signature)).isEqualTo("ana");
        assertThat(verifyToken(
                        verifier, header + createClaims(Map.of("sub", "ben")).toBase64URL() + signature))
                .isEqualTo("TOKEN_SIGNATURE_INVALID");
    }

    @Test
    void rejectsUnsignedTokenAndPublicKeyUsedAsHmacSecret() throws Exception {
        JWK key = generateKey("RS256", "key-1");
        JWK publicKeyAsSecret = new OctetSequenceKey.Builder(
                        key.toRSAKey().toPublicKey().getEncoded())
                .keyID("key-1")
                .algorithm(JWSAlgorithm.HS256)
                .build();

        assertThat(verifyToken(createVerifier(key), signToken(publicKeyAsSecret, Map.of())))
                .isEqualTo("TOKEN_INVALID");
        assertThat(verifyToken(createVerifier(key), new PlainObject(createClaims(Map.of())).serialize()))
                .isEqualTo("TOKEN_INVALID");
    }

    @ParameterizedTest
    @ValueSource(strings = {"null", "[]", "7", "\"text\""})
    void refusesHeaderOrSignedPayloadThatIsNoObject(String json) throws Exception {
        JWK key = generateKey("HS256", null);
        var token = new JWSObject(new JWSHeader(JWSAlgorithm.HS256), new Payload(json));
        token.sign(new MACSigner(key.toOctetSequenceKey()));
        String validToken = signToken(key, Map.of());

        assertThat(List.of(token.serialize(), Base64URL.encode(json) + validToken.substring(validToken.indexOf('.'))))
                .map(text -> verifyToken(createVerifier(key), text))
                .containsOnly("TOKEN_INVALID");
    }

    @Test
    void matchesKeyWithoutIdToAnyTokenButNotTheReverse() throws Exception {
        JWK named = generateKey("HS256", "key-1");
        JWK unnamed = new OctetSequenceKey.Builder(named.toOctetSequenceKey())
                .keyID(null)
                .build();

        assertThat(verifyToken(createVerifier(unnamed), signToken(named, Map.of())))
                .isEqualTo("ana");
        assertThat(verifyToken(createVerifier(named), signToken(unnamed, Map.of())))
                .isEqualTo("TOKEN_INVALID");
    }

    @Test
    void checksClaims() throws Exception {
        JWK key = generateKey("HS256", "key-1");
        TokenVerifier verifier = createVerifier(key);
        long seconds = now.getEpochSecond();

        assertThat(verifyToken(verifier, signToken(key, Map.of("exp", seconds - 59))))
                .isEqualTo("ana");
        assertThat(verifyToken(verifier, signToken(key, Map.of("exp", seconds - 61))))
                .isEqualTo("TOKEN_EXPIRED");
        assertThat(verifyToken(verifier, signToken(key, Map.of("exp", seconds + 86_400))))
                .isEqualTo("ana");
        assertThat(verifyToken(verifier, signToken(key, Map.of("exp", seconds + 86_401))))
                .isEqualTo("TOKEN_LIFETIME_TOO_LONG");
        assertThat(verifyToken(verifier, signToken(key, Map.of("iat", seconds + 200_000, "exp", seconds + 200_001))))
                .isEqualTo("TOKEN_LIFETIME_TOO_LONG");
        assertThat(verifyToken(verifier, signToken(key, Map.of("nbf", seconds + 61))))
                .isEqualTo("TOKEN_INVALID");
        assertThat(verifyToken(verifier, signToken(key, Map.of("parameters", "text"))))
                .isEqualTo("TOKEN_INVALID");
        for (String claim : List.of("sub", "aud", "iat", "exp")) {
            assertThat(verifyToken(verifier, signToken(key, Collections.singletonMap(claim, null))))
                    .as(claim)
                    .isEqualTo("TOKEN_INVALID");
            assertThat(verifyToken(verifier, signToken(key, Map.of(claim, Map.of()))))
                    .as(claim)
                    .isEqualTo("TOKEN_INVALID");
        }
    }

    @Test
    void followsKeyRotationWithRateLimitedFetches() throws Exception {
        JWK oldKey = generateKey("ES256", "old");
        JWK newKey = generateKey("ES256", "new");
        publishedKeys = new JWKSet(oldKey).toString(false);
        TokenVerifier verifier = createVerifier(null);
        assertThat(verifyToken(verifier, signToken(oldKey, Map.of()))).isEqualTo("ana");

        publishedKeys = new JWKSet(newKey).toString(false);
        CompletableFuture<String> newResult = startVerification(verifier, signToken(newKey, Map.of()), false);
        verifier.refreshKeysIfDue();
        assertThat(fetchCount).hasValue(1);
        now = now.plusSeconds(2);
        verifier.refreshKeysIfDue();
        assertThat(newResult.join()).isEqualTo("ana");

        CompletableFuture<String> oldResult = startVerification(verifier, signToken(oldKey, Map.of()), false);
        verifier.refreshKeysIfDue();
        assertThat(fetchCount).hasValue(2);
        now = now.plusSeconds(2);
        verifier.refreshKeysIfDue();
        assertThat(oldResult.join()).isEqualTo("TOKEN_INVALID");

        now = now.plusSeconds(2);
        verifier.refreshKeysIfDue();
        assertThat(fetchCount).hasValue(3);
    }

    @Test
    void fetchesKeyThatWasReplacedUnderSameId() throws Exception {
        JWK oldKey = generateKey("ES256", "shared");
        JWK newKey = generateKey("ES256", "shared");
        publishedKeys = new JWKSet(oldKey).toString();
        TokenVerifier verifier = createVerifier(null);
        assertThat(verifyToken(verifier, signToken(oldKey, Map.of()))).isEqualTo("ana");

        publishedKeys = new JWKSet(newKey).toString();
        now = now.plusSeconds(2);
        assertThat(verifyToken(verifier, signToken(newKey, Map.of()))).isEqualTo("TOKEN_SIGNATURE_INVALID");

        assertThat(verifyToken(verifier, signToken(newKey, Map.of()))).isEqualTo("ana");
    }

    @ParameterizedTest
    @CsvSource({",TOKEN_SIGNATURE_INVALID", "new,TOKEN_INVALID"})
    void waitsForFetchWhenKeyWithoutIdHasNotSignedToken(@Nullable String newKeyId, String oldTokenError)
            throws Exception {
        JWK oldKey = generateKey("ES256", null);
        JWK newKey = generateKey("ES256", newKeyId);
        publishedKeys = new JWKSet(oldKey).toString();
        TokenVerifier verifier = createVerifier(null);
        assertThat(startVerification(verifier, signToken(oldKey, Map.of()), false))
                .isCompletedWithValue("ana");

        publishedKeys = new JWKSet(newKey).toString();
        CompletableFuture<String> newResult = startVerification(verifier, signToken(newKey, Map.of()), false);
        assertThat(fetchCount).hasValue(1);
        now = now.plusSeconds(2);
        verifier.refreshKeysIfDue();
        assertThat(newResult.join()).isEqualTo("ana");

        now = now.plusSeconds(2);
        assertThat(verifyToken(verifier, signToken(oldKey, Map.of()))).isEqualTo(oldTokenError);
        assertThat(fetchCount).hasValue(3);
    }

    @Test
    void dropsKeysAndAwaitsNewOnesWhenTheOnlySetBecomesEmpty() throws Exception {
        JWK key = generateKey("ES256", "key-1");
        publishedKeys = new JWKSet(key).toString();
        TokenVerifier verifier = createVerifier(null);

        publishedKeys = "{\"keys\":[]}";
        now = now.plus(Duration.ofMinutes(6));
        verifier.refreshKeysIfDue();
        assertThat(verifier.awaitsKeys()).isTrue();
        assertThat(verifier.listJwksFailures()).singleElement().matches(failure -> !failure.hasValidKeys());
        now = now.plusSeconds(2);
        assertThat(verifyToken(verifier, signToken(key, Map.of()))).isEqualTo("TOKEN_INVALID");

        publishedKeys = new JWKSet(key).toString();
        now = now.plusSeconds(2);
        verifier.refreshKeysIfDue();
        assertThat(verifier.awaitsKeys()).isFalse();
        assertThat(verifier.listJwksFailures()).isEmpty();
    }

    @Test
    void acceptsEmptySetBesideAnInlineKey() throws Exception {
        publishedKeys = "{\"keys\":[]}";
        TokenVerifier verifier = createVerifier(generateKey("HS256", "key-1"), true);

        now = now.plusSeconds(2);
        verifier.refreshKeysIfDue();

        assertThat(verifier.awaitsKeys()).isFalse();
        assertThat(verifier.listJwksFailures()).isEmpty();
        assertThat(fetchCount).hasValue(1);
    }

    @Test
    void abandonsResponseThatNeverEnds() throws Exception {
        server.createContext("/endless", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            while (true) {
                exchange.getResponseBody().write(' ');
                exchange.getResponseBody().flush();
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
            }
        });
        jwksPath = "/endless";
        fetchExecutor = ForkJoinPool.commonPool();

        TokenVerifier verifier = createVerifier(null);

        // The cache ends a fetch after 30 s.
        assertThat(await().atMost(Duration.ofSeconds(45)).until(verifier::listJwksFailures, list -> !list.isEmpty()))
                .singleElement()
                .satisfies(failure -> assertThat(failure.cause()).contains("InterruptedIOException"));
    }

    @ParameterizedTest
    @CsvSource({"nbf,1e300", "nbf,1e16", "iat,1e300", "exp,-1e300"})
    void refusesTimeThatOverflows(String claim, double seconds) throws Exception {
        JWK key = generateKey("HS256", "key-1");

        assertThat(verifyToken(createVerifier(key), signToken(key, Map.of(claim, seconds))))
                .isEqualTo("TOKEN_INVALID");
    }

    @Test
    void awaitsKeysWhileItHasNone() throws Exception {
        TokenVerifier verifier = createVerifier(null);
        assertThat(verifier.awaitsKeys()).isTrue();
        now = now.plus(Duration.ofHours(2));
        assertThat(verifier.awaitsKeys()).isTrue();

        publishedKeys = new JWKSet(generateKey("ES256", "key-1")).toString();
        verifier.refreshKeysIfDue();
        assertThat(verifier.awaitsKeys()).isFalse();
    }

    @Test
    void awaitsOneOfSeveralKeySourcesUntilItsKeysHaveExpiredOnOtherNodes() throws Exception {
        TokenVerifier verifier = createVerifier(generateKey("ES256", "key-1"), true);

        now = now.plus(Duration.ofMinutes(59));
        assertThat(verifier.awaitsKeys()).isTrue();
        now = now.plus(Duration.ofMinutes(2));
        assertThat(verifier.awaitsKeys()).isFalse();
    }

    @Test
    void keepsKeysForAnHourWhileFetchesFail() throws Exception {
        JWK key = generateKey("ES256", "key-1");
        publishedKeys = new JWKSet(key).toString(false);
        TokenVerifier verifier = createVerifier(null);
        publishedKeys = null;

        now = now.plus(Duration.ofMinutes(59));
        verifier.refreshKeysIfDue();
        assertThat(fetchCount).hasValue(2);
        assertThat(verifyToken(verifier, signToken(key, Map.of()))).isEqualTo("ana");
        now = now.plus(Duration.ofMinutes(2));
        assertThat(verifyToken(verifier, signToken(key, Map.of()))).isEqualTo("JWKS_UNAVAILABLE");
    }

    @Test
    void ignoresSymmetricAndEncryptionKeysFromUrl() throws Exception {
        List<JWK> keys = List.of(
                generateKey("HS256", "secret"),
                new ECKey.Builder(generateKey("ES256", "encryption").toECKey())
                        .keyUse(KeyUse.ENCRYPTION)
                        .build());
        publishedKeys = new JWKSet(keys).toString(false);

        for (JWK key : keys) {
            TokenVerifier verifier = createVerifier(null);
            now = now.plusSeconds(2);
            assertThat(verifyToken(verifier, signToken(key, Map.of()))).isEqualTo("TOKEN_INVALID");
        }
    }

    @Test
    void asksForJsonKeySet() throws Exception {
        JWK key = generateKey("ES256", "key-1");
        server.createContext("/negotiated", exchange -> {
            String acceptedTypes = exchange.getRequestHeaders().getFirst("Accept");
            boolean asksForJson = acceptedTypes.startsWith("application/json") && !acceptedTypes.contains("html");
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write((asksForJson ? new JWKSet(key).toString() : "<html>").getBytes(UTF_8));
            exchange.close();
        });
        jwksPath = "/negotiated";

        assertThat(verifyToken(createVerifier(null), signToken(key, Map.of()))).isEqualTo("ana");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"x5c": ["AAAA"]}                                | ana
            {"x5c": [], "x5t": 1, "x5u": "not a URL"}        | ana
            {"key_ops": ["verify", "connect"], "use": "sig"} | ana
            {"iat": "2027", "exp": "never", "nbf": {}}       | ana
            {"revoked": false, "alg": "", "use": ""}         | ana
            {"revoked": true}                                | TOKEN_INVALID
            {"revoked": {"revoked_at": 1}}                   | TOKEN_INVALID
            {"key_ops": ["encrypt"]}                         | TOKEN_INVALID
            {"key_ops": "encrypt"}                           | TOKEN_INVALID
            {"alg": "ES384"}                                 | TOKEN_INVALID
            {"issuer": 1}                                    | TOKEN_INVALID
            """)
    void refusesKeyOnlyForMembersThatRestrictIt(String extraMembers, String expected) throws Exception {
        JWK key = generateKey("ES256", "key-1");
        Map<String, Object> members = key.toPublicJWK().toJSONObject();
        members.putAll(JSONObjectUtils.parse(extraMembers));
        publishedKeys = JSONObjectUtils.toJSONString(Map.of("keys", List.of(members)));
        TokenVerifier verifier = createVerifier(null);
        now = now.plusSeconds(2);

        assertThat(verifyToken(verifier, signToken(key, Map.of()))).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "kid": 7                                              | ana
            "kid": "7", "jku": "not a URL", "jwk": {}, "typ": 1   | ana
            "kid": 8                                              | TOKEN_INVALID
            "kid": "7", "crit": ["jku"], "jku": "https://a.test"  | TOKEN_SIGNATURE_INVALID
            "kid": "7", "crit": ["b64"], "b64": false             | TOKEN_INVALID
            """)
    void refusesTokenOnlyForHeaderParametersThatItMustUnderstand(String parameters, String expected) throws Exception {
        JWK key = generateKey("ES256", "7");
        String signingInput = Base64URL.encode("{\"alg\": \"ES256\", %s}".formatted(parameters)) + "."
                + createClaims(Map.of()).toBase64URL();
        Base64URL signature =
                new ECDSASigner(key.toECKey()).sign(new JWSHeader(JWSAlgorithm.ES256), signingInput.getBytes(UTF_8));

        assertThat(verifyToken(createVerifier(key), signingInput + "." + signature))
                .isEqualTo(expected);
    }

    @Test
    void ignoresAudiencesThatAreNotText() throws Exception {
        JWK key = generateKey("HS256", "key-1");
        String token = signToken(key, Map.of("aud", List.of(17, "app", Map.of())));

        assertThat(createVerifier(key)
                        .verifyAuthorization("Bearer " + token, false)
                        .join()
                        .audiences())
                .containsExactly("app");
    }

    @ParameterizedTest
    @CsvSource({"90,86400,ana", "300,86400,ana", "301,86400,TOKEN_LIFETIME_TOO_LONG", "90,86401,TOKEN_LIFETIME_TOO_LONG"
    })
    void toleratesProviderWhoseClockIsAhead(long offsetSeconds, long lifetimeSeconds, String expected)
            throws Exception {
        JWK key = generateKey("HS256", "key-1");
        long issuedAt = now.getEpochSecond() + offsetSeconds;

        assertThat(verifyToken(
                        createVerifier(key),
                        signToken(key, Map.of("iat", issuedAt, "exp", issuedAt + lifetimeSeconds))))
                .isEqualTo(expected);
    }

    @Test
    void acceptsNumericTokenId() throws Exception {
        JWK key = generateKey("HS256", "key-1");

        assertThat(verifyToken(createVerifier(key), signToken(key, Map.of("jti", 17))))
                .isEqualTo("ana");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"kty\":\"EC\",\"crv\":\"brainpoolP256r1\",\"x\":\"AA\",\"y\":\"AA\"}",
                "{\"kty\":\"RSA\"}",
                "{\"kty\":\"AKP\"}",
                "7",
                "null"
            })
    void skipsUnsupportedKeyOfKeySet(String unsupportedKey) throws Exception {
        JWK key = generateKey("ES256", "key-1");
        publishedKeys = "{\"keys\":[%s,%s]}".formatted(unsupportedKey, key.toPublicJWK());

        assertThat(verifyToken(createVerifier(null), signToken(key, Map.of()))).isEqualTo("ana");
        assertThat(VerificationKey.parseInlineKeys(publishedKeys)).hasSize(1);
        assertThatThrownBy(() -> VerificationKey.parseInlineKeys("{\"keys\":[%s]}".formatted(unsupportedKey)))
                .hasMessageContaining("no supported key");
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            # key's issuer, configured issuer, iss, tid, expected result
            ,               ,      idp/b, ,  ana
            ,               idp/a, idp/a, ,  ana
            ,               idp/a, idp/b, ,  TOKEN_ISSUER_MISMATCH
            ,               idp/a, ,      ,  TOKEN_ISSUER_MISMATCH
            idp/a,          ,      idp/a, ,  ana
            idp/a,          ,      idp/b, ,  TOKEN_ISSUER_MISMATCH
            idp/a,          idp/b, idp/b, ,  TOKEN_ISSUER_MISMATCH
            idp/a,          idp/a, idp/a, ,  ana
            idp/a,          idp/b, idp/a, ,  TOKEN_ISSUER_MISMATCH
            idp/{tenantid}, sts/a, sts/a, a, TOKEN_ISSUER_MISMATCH
            https://login.microsoftonline.com/{tenantid}/v2.0, https://sts.windows.net/a/, https://sts.windows.net/a/, a, ana
            https://login.microsoftonline.com/{tenantid}/v2.0, https://sts.windows.net/a/, https://sts.windows.net/a/, b, TOKEN_ISSUER_MISMATCH
            https://login.microsoftonline.com/a/v2.0,          https://sts.windows.net/a/, https://sts.windows.net/a/, ,  ana
            https://login.microsoftonline.com/a/v2.0,          https://sts.windows.net/b/, https://sts.windows.net/b/, b, TOKEN_ISSUER_MISMATCH
            https://login.microsoftonline.com/a/v2.0,          ,                           https://sts.windows.net/a/, a, TOKEN_ISSUER_MISMATCH
            https://login.microsoftonline.com/{tenantid}/v2.0, https://other.example/a/,   https://other.example/a/,   a, TOKEN_ISSUER_MISMATCH
            idp/{tenantid}, sts/a, sts/b, b, TOKEN_ISSUER_MISMATCH
            idp/{tenantid}, ,      idp/b, b, TOKEN_ISSUER_MISMATCH
            idp/{tenantid}, idp/a, idp/a, a, ana
            idp/{tenantid}, idp/a, idp/b, b, TOKEN_ISSUER_MISMATCH
            idp/{tenantid}, idp/a, idp/a, b, TOKEN_ISSUER_MISMATCH
            """)
    void checksIssuerAgainstKeyAndConfiguration(
            @Nullable String keyIssuer,
            @Nullable String configuredIssuer,
            @Nullable String issuer,
            @Nullable String tenantId,
            String expected)
            throws Exception {
        JWK key = generateKey("ES256", "key-1");
        Map<String, Object> members = key.toPublicJWK().toJSONObject();
        members.put("issuer", keyIssuer);
        publishedKeys = JSONObjectUtils.toJSONString(Map.of("keys", List.of(members)));
        issuers = Stream.ofNullable(configuredIssuer).toList();
        Map<String, Object> claims = new TreeMap<>();
        claims.put("iss", issuer);
        claims.put("tid", tenantId);

        assertThat(verifyToken(createVerifier(null), signToken(key, claims))).isEqualTo(expected);
    }

    @Test
    @ExpectedToFail(
            value =
                    "Nothing links a key without an issuer to one; see journal/bugs/gateway/bug-key-signs-for-other-issuer.md",
            withExceptions = AssertionError.class)
    void refusesKeyWithoutIssuerForTokenOfAnotherListedProvider() throws Exception {
        JWK key = generateKey("ES256", "key-1");
        publishedKeys = new JWKSet(key).toString();
        issuers = List.of("https://first.example", "https://second.example");
        TokenVerifier verifier = createVerifier(null);

        assertThat(List.of(
                        verifyToken(verifier, signToken(key, Map.of("iss", issuers.get(0)))),
                        verifyToken(verifier, signToken(key, Map.of("iss", issuers.get(1))))))
                .contains("TOKEN_ISSUER_MISMATCH");
    }

    @ParameterizedTest
    @CsvSource({"false,JWKS_UNAVAILABLE", "true,ana"})
    void followsPlainTextRedirectOnlyIfAllowed(boolean isAllowed, String expected) throws Exception {
        JWK key = generateKey("ES256", "key-1");
        publishedKeys = new JWKSet(key).toString();
        jwksPath = "/redirect";
        allowsPlainText = isAllowed;
        TokenVerifier verifier = createVerifier(null);
        now = now.plusSeconds(2);

        assertThat(verifyToken(verifier, signToken(key, Map.of()))).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "outage,",
        "empty,",
        "added,",
        "removed,TOKEN_INVALID",
        "replaced,TOKEN_INVALID",
        "restricted,TOKEN_ISSUER_MISMATCH"
    })
    void revokesVerifiedTokenOnlyIfFetchedKeysRefuseIt(String change, @Nullable String expectedCode) throws Exception {
        JWK key = generateKey("ES256", "key-1");
        JWK otherKey = generateKey("ES256", "key-2");
        publishedKeys = new JWKSet(key).toString();
        TokenVerifier verifier = createVerifier(null);
        AuthenticatedUser user = verifier.verifyAuthorization("Bearer " + signToken(key, Map.of()), false)
                .join();

        publishedKeys = switch (change) {
            case "outage" -> null;
            case "empty" -> new JWKSet().toString();
            case "added" -> new JWKSet(List.of(otherKey, key)).toString();
            case "removed" -> new JWKSet(otherKey).toString();
            case "replaced" -> new JWKSet(generateKey("ES256", "key-1")).toString();
            default -> new JWKSet(key).toString().replace("\"kid\"", "\"issuer\":\"https://other.example\",\"kid\"");
        };
        now = now.plusSeconds(2 * 3600);
        verifier.refreshKeysIfDue();

        assertThat(fetchCount).hasValue(2);
        assertThat(verifier.findRevocation(user).map(ServiceException::getCode))
                .isEqualTo(Optional.ofNullable(expectedCode));
    }

    @Test
    void limitsRequestsThatWaitForKeyFetch() throws Exception {
        JWK key = generateKey("RS256", "key-1");
        publishedKeys = "{\"keys\":[%s]}".formatted(key.toPublicJWK());
        List<Runnable> fetches = new ArrayList<>();
        fetchExecutor = fetches::add;
        TokenVerifier verifier = createVerifier(null);
        String token = signToken(key, Map.of());

        List<CompletableFuture<String>> results = IntStream.rangeClosed(0, TokenVerifier.MAX_KEY_FETCH_WAITERS)
                .mapToObj(index -> startVerification(verifier, token, false))
                .toList();
        fetches.forEach(Runnable::run);

        assertThat(results.get(TokenVerifier.MAX_KEY_FETCH_WAITERS - 1).join()).isEqualTo("ana");
        assertThat(results.get(TokenVerifier.MAX_KEY_FETCH_WAITERS).join()).isEqualTo("LIMIT_EXCEEDED");
        assertThat(verifyToken(verifier, signToken(generateKey("RS256", "key-2"), Map.of())))
                .as("a later request with an unknown key, whose fetch never runs")
                .isEqualTo("JWKS_UNAVAILABLE");
    }

    @Test
    void verifiesUrgentRequestWhileOtherSignaturesWait() throws Exception {
        JWK key = generateKey("RS256", "key-1");
        signatureExecutor = task -> {};
        TokenVerifier verifier = createVerifier(key);

        assertThat(startVerification(verifier, signToken(key, Map.of()), false)).isNotDone();
        assertThat(startVerification(verifier, signToken(key, Map.of()), true)).isCompletedWithValue("ana");
    }

    @Test
    void reportsOutageForNewKeyWhileFetchesFail() throws Exception {
        publishedKeys = new JWKSet(generateKey("ES256", "key-1")).toString();
        TokenVerifier verifier = createVerifier(null);
        publishedKeys = null;
        now = now.plus(Duration.ofMinutes(30));
        verifier.refreshKeysIfDue();
        checkState(fetchCount.get() == 2, "fetchCount=%s", fetchCount);

        assertThat(verifyToken(verifier, signToken(generateKey("ES256", "key-2"), Map.of())))
                .isEqualTo("JWKS_UNAVAILABLE");
    }

    @Test
    void reportsOutageForNewKeyWhileFetchDoesNotEnd() throws Exception {
        publishedKeys = new JWKSet(generateKey("ES256", "key-1")).toString();
        var isBlocked = new AtomicBoolean();
        fetchExecutor = fetch -> {
            if (!isBlocked.get()) {
                fetch.run();
            }
        };
        TokenVerifier verifier = createVerifier(null);
        isBlocked.set(true);
        now = now.plusSeconds(2);

        assertThat(startVerification(verifier, signToken(generateKey("ES256", "key-2"), Map.of()), false)
                        .join())
                .isEqualTo("JWKS_UNAVAILABLE");
    }

    /** Uses the JWKS server if {@code inlineKey} is null. */
    private TokenVerifier createVerifier(@Nullable JWK inlineKey) {
        return createVerifier(inlineKey, inlineKey == null);
    }

    private TokenVerifier createVerifier(@Nullable JWK inlineKey, boolean usesJwks) {
        URI url =
                URI.create("http://127.0.0.1:%d%s".formatted(server.getAddress().getPort(), jwksPath));
        GatewaySettings settings = GatewaySettings.createDefault(
                new Address("127.0.0.1", 0),
                null,
                "app",
                new TokenSettings(
                        inlineKey == null ? List.of() : List.of(inlineKey.toJSONString()),
                        usesJwks ? List.of(url) : List.of(),
                        issuers,
                        allowsPlainText));
        return new TokenVerifier(settings, () -> now, signatureExecutor, Runnable::run, fetchExecutor);
    }

    /** Returns the user ID or the error code. */
    private static String verifyToken(TokenVerifier verifier, String token) {
        return startVerification(verifier, token, false).join();
    }

    private static CompletableFuture<String> startVerification(TokenVerifier verifier, String token, boolean isUrgent) {
        return verifier.verifyAuthorization("Bearer " + token, isUrgent)
                .thenApply(AuthenticatedUser::userId)
                .exceptionally(failure -> ServiceException.from(failure).getCode());
    }

    private static String createEdwardsSignature(KeyPair pair, String signingInput) throws Exception {
        Signature signer = Signature.getInstance("EdDSA");
        signer.initSign(pair.getPrivate());
        signer.update(signingInput.getBytes(UTF_8));
        return "." + Base64URL.encode(signer.sign());
    }

    private static JWK generateKey(String algorithmName, @Nullable String keyId) throws JOSEException {
        JWSAlgorithm algorithm = JWSAlgorithm.parse(algorithmName);
        JWKGenerator<?> generator = switch (algorithmName.substring(0, 2)) {
            case "HS" -> new OctetSequenceKeyGenerator(512);
            case "RS" -> new RSAKeyGenerator(2048);
            default ->
                new ECKeyGenerator(Curve.forJWSAlgorithm(algorithm).iterator().next());
        };
        return generator.keyID(keyId).algorithm(algorithm).generate();
    }

    private Payload createClaims(Map<String, ?> overrides) {
        Map<String, Object> claims = new TreeMap<>(
                Map.of("sub", "ana", "aud", "app", "iat", now.getEpochSecond(), "exp", now.getEpochSecond() + 600));
        claims.putAll(overrides);
        return new Payload(claims);
    }

    private String signToken(JWK key, Map<String, ?> claimOverrides) throws JOSEException {
        var token = new JWSObject(
                new JWSHeader.Builder((JWSAlgorithm) key.getAlgorithm())
                        .keyID(key.getKeyID())
                        .build(),
                createClaims(claimOverrides));
        token.sign(
                switch (key.getKeyType().getValue()) {
                    case "oct" -> new MACSigner(key.toOctetSequenceKey());
                    case "RSA" -> new RSASSASigner(key.toRSAKey());
                    default -> new ECDSASigner(key.toECKey());
                });
        return token.serialize();
    }
}
