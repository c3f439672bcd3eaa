package io.sentinelsync.gateway.auth;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Strings;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jwt.JWTClaimsSet;
import io.sentinelsync.core.Futures;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.GatewayError;
import io.sentinelsync.gateway.GatewaySettings;
import io.sentinelsync.gateway.GatewayStatistics.JwksFailure;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Verifies clients' JWTs against inline keys and JWKS URLs. Thread-safe. */
public final class TokenVerifier {
    private static final Pattern AUTHORIZATION = Pattern.compile("(?i:Token|Bearer) +(\\S+)");
    private static final int MAX_AUTHORIZATION_LENGTH = 32 * 1024;
    private static final long CLOCK_TOLERANCE_MILLIS = 60_000;
    /** How far a provider's clock can be ahead before its tokens of the maximum lifetime are refused. */
    private static final Duration ISSUE_TIME_TOLERANCE = Duration.ofMinutes(5);

    private static final Set<String> CHECKED_CLAIMS = Set.of("sub", "aud", "iat", "nbf", "exp", "parameters");
    private static final long KEY_FETCH_WAIT_MILLIS = JwksCache.MIN_FETCH_INTERVAL_MILLIS + 3_000;
    /** Nimbus converts a time to milliseconds, which overflows without an error. */
    private static final long MAX_TIME_SECONDS = Long.MAX_VALUE / 1000;
    /** Anyone can send a token with an unknown key ID, and its request stays in memory while it waits. */
    static final int MAX_KEY_FETCH_WAITERS = 1_000;

    private final List<VerificationKey> inlineKeys;
    private final List<JwksCache> caches;
    private final List<String> issuers;
    private final Duration maxLifetime;
    private final InstantSource clock;
    private final Executor signatureExecutor;
    private final Executor urgentSignatureExecutor;
    private final Semaphore keyFetchWaiters = new Semaphore(MAX_KEY_FETCH_WAITERS);

    /**
     * Parses the inline keys and starts the first fetch of each JWKS URL.
     *
     * @param signatureExecutor runs public-key verification, which is too slow for an event loop
     * @param urgentSignatureExecutor does so for checkpoint requests, which must not wait behind a mass reconnection
     * @param fetchExecutor runs blocking HTTP requests, at most one per URL at a time
     */
    public TokenVerifier(
            GatewaySettings settings,
            InstantSource clock,
            Executor signatureExecutor,
            Executor urgentSignatureExecutor,
            Executor fetchExecutor) {
        this.inlineKeys = settings.tokens().inlineKeys().stream()
                .flatMap(json -> VerificationKey.parseInlineKeys(json).stream())
                .toList();
        this.caches = settings.tokens().jwksUrls().stream()
                .map(url -> new JwksCache(url, settings.tokens().allowsPlainTextJwks(), clock, fetchExecutor))
                .toList();
        this.issuers = settings.tokens().issuers();
        this.maxLifetime = settings.limits().maxTokenLifetime();
        this.clock = clock;
        this.signatureExecutor = signatureExecutor;
        this.urgentSignatureExecutor = urgentSignatureExecutor;
        refreshKeysIfDue();
    }

    /** Must be called periodically. Does not block. */
    public void refreshKeysIfDue() {
        boolean lacksKeys = lacksKeys();
        caches.forEach(cache -> cache.refreshIfDue(lacksKeys));
    }

    /** Verifies an Authorization value, except its audience. The result fails with a {@link GatewayError}. */
    public CompletableFuture<AuthenticatedUser> verifyAuthorization(@Nullable String authorization, boolean isUrgent) {
        try {
            SignedToken token = parseToken(authorization);
            if (JWSAlgorithm.Family.HMAC_SHA.contains(token.header().getAlgorithm())) {
                return CompletableFuture.completedFuture(verifyToken(token));
            }
            return verifyWithPublicKeys(token, isUrgent ? urgentSignatureExecutor : signatureExecutor);
        } catch (ServiceException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Returns a value that increases whenever {@link #findRevocation} can have a new result. */
    public long getKeySetVersion() {
        return caches.stream().mapToLong(JwksCache::getChangeCount).sum();
    }

    /** Returns the cause if the JWKS URLs have since published keys that refuse the token of {@code user}. */
    public Optional<ServiceException> findRevocation(AuthenticatedUser user) {
        AuthenticatedUser.Signer signer = user.signer();
        if (signer == null || signer.keySetVersion() == getKeySetVersion()) {
            return Optional.empty();
        }
        List<VerificationKey> signingKeys = selectKeys(signer.keyId(), signer.algorithm(), JwksCache::getLastKnownKeys);
        signingKeys.removeIf(key -> !key.thumbprint().equals(signer.thumbprint()));
        if (signingKeys.isEmpty()) {
            return Optional.of(GatewayError.TOKEN_INVALID.createException(
                    "The key that signed the token with kid=%s was removed from its JWKS.".formatted(signer.keyId())));
        }
        try {
            checkIssuer(SignedToken.parseObject(user.claimsJson(), Integer.MAX_VALUE), signingKeys);
            return Optional.empty();
        } catch (ParseException | ServiceException e) {
            return Optional.of(ServiceException.from(e));
        }
    }

    /**
     * Returns true if this node has no key at all, or may refuse tokens that nodes which started earlier accept. The keys
     * of one URL among several do not count once they have expired on every node, because no other node is better then.
     */
    public boolean awaitsKeys() {
        return caches.stream().anyMatch(JwksCache::awaitsFirstFetch) || lacksKeys();
    }

    /** Returns the JWKS URLs whose last fetch failed and, if this node has no key at all, those with an empty set. */
    public List<JwksFailure> listJwksFailures() {
        boolean lacksKeys = lacksKeys();
        return caches.stream()
                .flatMap(cache -> cache.findFailure(lacksKeys).stream())
                .toList();
    }

    /** Returns the {@code sub} claim without verifying the token, for diagnosis only. */
    public static Optional<String> readClaimedSubject(@Nullable String authorization) {
        try {
            return Optional.ofNullable(parseToken(authorization).payload().toJSONObject())
                    .map(claims -> claims.get("sub"))
                    .map(Object::toString);
        } catch (ServiceException e) {
            return Optional.empty();
        }
    }

    private boolean lacksKeys() {
        return inlineKeys.isEmpty()
                && caches.stream().allMatch(cache -> cache.getKeys().isEmpty());
    }

    private static SignedToken parseToken(@Nullable String authorization) {
        String value = Strings.nullToEmpty(authorization);
        if (value.length() > MAX_AUTHORIZATION_LENGTH) {
            throw GatewayError.TOKEN_INVALID.createException(
                    "The token exceeds %d characters.".formatted(MAX_AUTHORIZATION_LENGTH));
        }
        Matcher matcher = AUTHORIZATION.matcher(value);
        if (!matcher.matches()) {
            throw GatewayError.TOKEN_MISSING.createException(
                    "Expected the authorization \"Token <jwt>\" or \"Bearer <jwt>\".");
        }
        try {
            return SignedToken.parse(matcher.group(1));
        } catch (ParseException | RuntimeException e) {
            throw GatewayError.TOKEN_INVALID.createException("The token is not a signed JWT: " + e.getMessage());
        }
    }

    private CompletableFuture<AuthenticatedUser> verifyWithPublicKeys(SignedToken token, Executor executor) {
        JWSHeader header = token.header();
        List<VerificationKey> keys = selectKeys(header);
        if (keys.isEmpty()) {
            return fetchMissingKey(() -> !selectKeys(header).isEmpty())
                    .thenApplyAsync(hasTimedOut -> verifyToken(token, hasTimedOut), executor);
        }
        CompletableFuture<AuthenticatedUser> result =
                CompletableFuture.completedFuture(token).thenApplyAsync(this::verifyToken, executor);
        if (caches.isEmpty() || hasKeyId(keys)) {
            // The key can have been replaced under the same ID. The fetch serves the client's retry.
            return result.whenComplete((user, failure) -> {
                if (failure != null && ServiceException.hasCode(failure, GatewayError.TOKEN_SIGNATURE_INVALID)) {
                    caches.forEach(cache -> Futures.logFailure(cache.refreshKeys()));
                }
            });
        }
        // A key without an ID matches every token, so a rotation shows only as a failed signature.
        return result.exceptionallyCompose(failure ->
                ServiceException.hasCode(failure, GatewayError.TOKEN_SIGNATURE_INVALID)
                        ? fetchMissingKey(() -> hasKeyId(selectKeys(header)))
                                .thenApplyAsync(hasTimedOut -> verifyToken(token, hasTimedOut), executor)
                        : result);
    }

    private static boolean hasKeyId(List<VerificationKey> keys) {
        return keys.stream().anyMatch(key -> key.keyId() != null);
    }

    /** Completes with true if the fetches have not ended within {@link #KEY_FETCH_WAIT_MILLIS}. */
    private CompletableFuture<Boolean> fetchMissingKey(BooleanSupplier isKeyCached) {
        if (!keyFetchWaiters.tryAcquire()) {
            throw GatewayError.LIMIT_EXCEEDED.createException(
                    "This node has %d requests that wait for a JWKS fetch. Retry later."
                            .formatted(MAX_KEY_FETCH_WAITERS));
        }
        // A running or recent fetch can predate the key, so only a later one shows that the key is unknown.
        CompletableFuture<Void> laterFetches = awaitCaches(JwksCache::requestNextFetch);
        return awaitCaches(JwksCache::refreshKeys)
                .thenCompose(ignored ->
                        isKeyCached.getAsBoolean() ? CompletableFuture.<Void>completedFuture(null) : laterFetches)
                .thenApply(ignored -> false)
                .completeOnTimeout(true, KEY_FETCH_WAIT_MILLIS, MILLISECONDS)
                .whenComplete((ignored, failure) -> keyFetchWaiters.release());
    }

    private CompletableFuture<Void> awaitCaches(Function<JwksCache, CompletableFuture<Void>> operation) {
        return CompletableFuture.allOf(caches.stream().map(operation).toArray(CompletableFuture<?>[]::new));
    }

    private List<VerificationKey> selectKeys(JWSHeader header) {
        return selectKeys(header.getKeyID(), header.getAlgorithm(), JwksCache::getKeys);
    }

    /** Returns the keys for {@code algorithm} among those with {@code tokenKeyId} or, if there are none, with no ID. */
    private List<VerificationKey> selectKeys(
            @Nullable String tokenKeyId, JWSAlgorithm algorithm, Function<JwksCache, List<VerificationKey>> keyReader) {
        List<VerificationKey> keys = new ArrayList<>(inlineKeys);
        caches.forEach(cache -> keys.addAll(keyReader.apply(cache)));
        boolean isKnownKeyId = keys.stream().anyMatch(key -> Objects.equals(key.keyId(), tokenKeyId));
        String keyId = isKnownKeyId ? tokenKeyId : null;
        keys.removeIf(
                key -> !Objects.equals(key.keyId(), keyId) || !key.algorithms().contains(algorithm));
        return keys;
    }

    private AuthenticatedUser verifyToken(SignedToken token) {
        return verifyToken(token, false);
    }

    private AuthenticatedUser verifyToken(SignedToken token, boolean hasFetchTimedOut) {
        long keySetVersion = getKeySetVersion();
        JWSHeader header = token.header();
        List<VerificationKey> keys = selectKeys(header);
        if (keys.isEmpty()) {
            String message =
                    "No key matches the token's kid=%s and alg=%s.".formatted(header.getKeyID(), header.getAlgorithm());
            // Only a successful fetch of every URL shows that the key does not exist.
            throw hasFetchTimedOut || caches.stream().anyMatch(JwksCache::isUnavailable)
                    ? GatewayError.JWKS_UNAVAILABLE.createException(message + " A JWKS URL could not be fetched.")
                    : GatewayError.TOKEN_INVALID.createException(message);
        }
        List<VerificationKey> signingKeys =
                keys.stream().filter(key -> key.hasSigned(token)).toList();
        if (signingKeys.isEmpty()) {
            throw GatewayError.TOKEN_SIGNATURE_INVALID.createException("The token's signature is invalid.");
        }
        try {
            String claimsJson = token.payload().toString();
            Map<String, Object> claims = SignedToken.parseObject(claimsJson, Integer.MAX_VALUE);
            checkIssuer(claims, signingKeys);
            checkTimeRanges(claims);
            // Nimbus would refuse a token for the type of a claim, or of an audience, that nothing here compares.
            claims.keySet().retainAll(CHECKED_CLAIMS);
            if (claims.get("aud") instanceof List<?> audiences) {
                claims.put(
                        "aud",
                        audiences.stream().filter(String.class::isInstance).toList());
            }
            VerificationKey signingKey = signingKeys.get(0);
            return checkClaims(
                    JWTClaimsSet.parse(claims),
                    claimsJson,
                    inlineKeys.contains(signingKey)
                            ? null
                            : new AuthenticatedUser.Signer(
                                    header.getKeyID(), header.getAlgorithm(), signingKey.thumbprint(), keySetVersion));
        } catch (ParseException e) {
            throw GatewayError.TOKEN_INVALID.createException("The token has an invalid claim: " + e.getMessage());
        }
    }

    private void checkIssuer(Map<String, Object> claims, List<VerificationKey> signingKeys) {
        Object issuer = claims.get("iss");
        boolean isListed = issuer != null && issuers.contains(issuer);
        if (!issuers.isEmpty() && !isListed) {
            throw GatewayError.TOKEN_ISSUER_MISMATCH.createException(
                    "The token's iss=%s is not in gateway.issuers.".formatted(issuer));
        }
        List<VerificationKey> issuerKeys = signingKeys.stream()
                .filter(key -> key.allowsIssuer(claims, isListed))
                .toList();
        if (issuerKeys.isEmpty()) {
            throw GatewayError.TOKEN_ISSUER_MISMATCH.createException(
                    isListed
                            ? "The token's iss=%s, with tid=%s, differs from the issuer of the key that signed it."
                                    .formatted(issuer, claims.get("tid"))
                            : "The token's iss=%s differs from the issuer of the key that signed it. Remedy for a version 1.0 token of Microsoft Entra ID: list the accepted issuers in gateway.issuers."
                                    .formatted(issuer));
        }
        if (issuers.isEmpty() && issuerKeys.stream().allMatch(VerificationKey::isMultiTenant)) {
            throw GatewayError.TOKEN_ISSUER_MISMATCH.createException(
                    "The key that signed the token of iss=%s signs for every tenant of its provider. Remedy: list the accepted issuers in gateway.issuers."
                            .formatted(issuer));
        }
    }

    private static void checkTimeRanges(Map<String, Object> claims) {
        for (String name : List.of("iat", "nbf", "exp")) {
            if (claims.get(name) instanceof Number seconds && Math.abs(seconds.doubleValue()) >= MAX_TIME_SECONDS) {
                throw GatewayError.TOKEN_INVALID.createException(
                        "The token's %s=%s is out of range.".formatted(name, seconds));
            }
        }
    }

    private AuthenticatedUser checkClaims(
            JWTClaimsSet claims, String claimsJson, AuthenticatedUser.@Nullable Signer signer) throws ParseException {
        for (String name : List.of("sub", "iat", "exp", "aud")) {
            if (claims.getClaim(name) == null || "".equals(claims.getClaim(name))) {
                throw GatewayError.TOKEN_INVALID.createException(
                        "The token lacks the required claim \"%s\".".formatted(name));
            }
        }
        // Throws unless the claim is absent or an object.
        claims.getJSONObjectClaim("parameters");
        Instant now = clock.instant();
        Instant expiresAt = claims.getExpirationTime().toInstant();
        if (expiresAt.plusMillis(CLOCK_TOLERANCE_MILLIS).isBefore(now)) {
            throw GatewayError.TOKEN_EXPIRED.createException("The token expired at exp=%s.".formatted(expiresAt));
        }
        if (claims.getNotBeforeTime() != null
                && claims.getNotBeforeTime().toInstant().isAfter(now.plusMillis(CLOCK_TOLERANCE_MILLIS))) {
            throw GatewayError.TOKEN_INVALID.createException("The token is not valid before nbf=%s."
                    .formatted(claims.getNotBeforeTime().toInstant()));
        }
        Instant issuedAt = claims.getIssueTime().toInstant();
        Duration lifetime = Duration.between(issuedAt, expiresAt);
        if (lifetime.compareTo(maxLifetime) > 0) {
            throw GatewayError.TOKEN_LIFETIME_TOO_LONG.createException(
                    "The token's lifetime of %d s exceeds maxTokenLifetime=%d s."
                            .formatted(lifetime.toSeconds(), maxLifetime.toSeconds()));
        }
        // An iat in the future must not extend the time for which a token is usable.
        if (Duration.between(now.plus(ISSUE_TIME_TOLERANCE), expiresAt).compareTo(maxLifetime) > 0) {
            throw GatewayError.TOKEN_LIFETIME_TOO_LONG.createException(
                    "The token's iat=%s is in the future, so it would be usable for more than maxTokenLifetime=%d s. Remedy: correct the clock of its provider or of this node."
                            .formatted(issuedAt, maxLifetime.toSeconds()));
        }
        return new AuthenticatedUser(
                claims.getSubject(), claims.getAudience(), expiresAt.toEpochMilli(), claimsJson, signer);
    }
}
