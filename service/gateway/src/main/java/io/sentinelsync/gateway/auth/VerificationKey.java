package io.sentinelsync.gateway.auth;

import com.google.common.collect.ImmutableMap;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.MACVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.crypto.impl.CriticalHeaderParamsDeferral;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.OctetKeyPair;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.util.JSONObjectUtils;
import io.sentinelsync.core.CoreError;
import io.sentinelsync.core.ServiceException;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A JWK prepared for verification. Thread-safe.
 *
 * @param issuer the JWK's member {@code issuer}, with which Microsoft Entra ID restricts the tokens that a key may sign
 * @param thumbprint identifies the key material (RFC 7638)
 */
record VerificationKey(
        @Nullable String keyId,
        @Nullable String issuer,
        Set<JWSAlgorithm> algorithms,
        String thumbprint,
        SignatureCheck check) {
    private static final Logger LOG = LoggerFactory.getLogger(VerificationKey.class);
    /** Stands for the claim {@code tid} in the issuer of a key that signs for every tenant. */
    private static final String TENANT_PLACEHOLDER = "{tenantid}";

    /** The group is the tenant. The second host is that of Azure in China. */
    private static final Pattern ENTRA_VERSION_1_ISSUER =
            Pattern.compile("https://sts\\.(?:windows\\.net|chinacloudapi\\.cn)/([^/]+)/");

    /** The members that identify a key and its algorithm, or hold its public or symmetric part. */
    private static final Set<String> USED_MEMBERS = Set.of("kty", "kid", "alg", "crv", "x", "y", "n", "e", "k");

    /** The DER prefixes of SubjectPublicKeyInfo (RFC 8410), which the raw public key follows. */
    private static final ImmutableMap<Curve, String> EDWARDS_KEY_PREFIXES =
            ImmutableMap.of(Curve.Ed25519, "302a300506032b6570032100", Curve.Ed448, "3043300506032b6571033a00");

    interface SignatureCheck {
        boolean verifySignature(SignedToken token) throws JOSEException, GeneralSecurityException;
    }

    /** Parses one JWK, or a JWK set with at least one supported key, from the configuration. */
    static List<VerificationKey> parseInlineKeys(String json) {
        try {
            Map<String, Object> object = JSONObjectUtils.parse(json);
            List<VerificationKey> keys = object.containsKey("keys")
                    ? parseKeySet(object, key -> true, "an inline JWK set")
                    : List.of(createKey(object));
            if (keys.isEmpty()) {
                throw new JOSEException("The set has no supported key.");
            }
            return keys;
        } catch (ParseException | JOSEException | GeneralSecurityException e) {
            throw new ServiceException(CoreError.INVALID_ARGUMENT, "An inline JWK is invalid: " + e.getMessage(), e);
        }
    }

    /** Returns the keys of {@code keySet} that pass {@code filter}, and skips unsupported ones (RFC 7517, section 5). */
    static List<VerificationKey> parseKeySet(
            Map<String, Object> keySet, Predicate<Map<String, Object>> filter, String origin) throws ParseException {
        List<Object> elements = JSONObjectUtils.getJSONArray(keySet, "keys");
        if (elements == null) {
            throw new ParseException("The JWK set lacks the member \"keys\".", 0);
        }
        List<VerificationKey> keys = new ArrayList<>();
        for (int index = 0; index < elements.size(); index++) {
            try {
                @SuppressWarnings("unchecked") // A JSON object has string keys, and another value fails the cast.
                Map<String, Object> members = (Map<String, Object>) elements.get(index);
                if (filter.test(members)) {
                    keys.add(createKey(members));
                }
            } catch (ParseException | JOSEException | GeneralSecurityException | RuntimeException e) {
                LOG.warn("Ignoring the key at index={} of {}: {}", index, origin, e.getMessage());
            }
        }
        return keys;
    }

    /**
     * Returns the members of a JWK or of a token's header that are in {@code names}, with a numeric {@code kid} as text.
     * Nimbus validates every member that it receives, so any other member could reject a key or token that verifies.
     */
    static Map<String, Object> selectMembers(Map<String, Object> members, Set<String> names) {
        Map<String, Object> selected = new HashMap<>(members);
        selected.keySet().retainAll(names);
        selected.computeIfPresent("kid", (name, value) -> value instanceof Number ? value.toString() : value);
        selected.remove("alg", "");
        return selected;
    }

    private static VerificationKey createKey(Map<String, Object> members)
            throws ParseException, JOSEException, GeneralSecurityException {
        JWK key = JWK.parse(selectMembers(members, USED_MEMBERS));
        Object revocation = members.get("revoked");
        if (revocation != null && !revocation.equals(false)) {
            throw new JOSEException("The key with kid=%s is revoked.".formatted(key.getKeyID()));
        }
        String issuer = JSONObjectUtils.getString(members, "issuer");
        String thumbprint = key.computeThumbprint().toString();
        if (key instanceof OctetKeyPair keyPair) {
            return new VerificationKey(
                    key.getKeyID(),
                    issuer,
                    restrictAlgorithms(key, JWSAlgorithm.Family.ED),
                    thumbprint,
                    createEdwardsCheck(keyPair));
        }
        JWSVerifier verifier;
        if (key instanceof RSAKey rsaKey) {
            verifier = new RSASSAVerifier(rsaKey);
        } else if (key instanceof ECKey ecKey) {
            verifier = new ECDSAVerifier(ecKey);
        } else {
            verifier = new MACVerifier(key.toOctetSequenceKey());
        }
        return new VerificationKey(
                key.getKeyID(),
                issuer,
                restrictAlgorithms(key, verifier.supportedJWSAlgorithms()),
                thumbprint,
                token -> verifier.verify(token.header(), token.getSigningInput(), token.signature()));
    }

    private static Set<JWSAlgorithm> restrictAlgorithms(JWK key, Set<JWSAlgorithm> supported) throws JOSEException {
        if (key.getAlgorithm() == null) {
            return supported;
        }
        JWSAlgorithm algorithm = JWSAlgorithm.parse(key.getAlgorithm().getName());
        if (!supported.contains(algorithm)) {
            throw new JOSEException("alg=%s does not suit the type or length of the key with kid=%s."
                    .formatted(algorithm, key.getKeyID()));
        }
        return Set.of(algorithm);
    }

    /** Uses the JDK's EdDSA, because Nimbus's verifier needs Tink and supports only Ed25519. */
    private static SignatureCheck createEdwardsCheck(OctetKeyPair key) throws GeneralSecurityException {
        String prefix = EDWARDS_KEY_PREFIXES.get(key.getCurve());
        if (prefix == null) {
            throw new InvalidKeyException("crv=%s is not a signature curve.".formatted(key.getCurve()));
        }
        byte[] encoded = HexFormat.of().parseHex(prefix + HexFormat.of().formatHex(key.getDecodedX()));
        PublicKey publicKey = KeyFactory.getInstance("EdDSA").generatePublic(new X509EncodedKeySpec(encoded));
        return token -> {
            // Nimbus's own verifiers apply the same policy to the header "crit" (RFC 7515, section 4.1.11).
            if (!new CriticalHeaderParamsDeferral().headerPasses(token.header())) {
                return false;
            }
            Signature signature = Signature.getInstance("EdDSA");
            signature.initVerify(publicKey);
            signature.update(token.getSigningInput());
            return signature.verify(token.signature().decode());
        };
    }

    /** Returns whether {@code other} accepts exactly the tokens that this key accepts. */
    boolean isEquivalentTo(VerificationKey other) {
        return equals(new VerificationKey(other.keyId, other.issuer, other.algorithms, other.thumbprint, check));
    }

    boolean isMultiTenant() {
        return issuer != null && issuer.contains(TENANT_PLACEHOLDER);
    }

    /**
     * Returns whether this key may sign for the issuer in {@code claims}. A key that names an issuer signs only for that one. The keys
     * of Entra ID name only a tenant's version 2.0 issuer, so its version 1.0 issuer counts too if the operator has listed it.
     */
    boolean allowsIssuer(Map<String, Object> claims, boolean isListed) {
        if (issuer == null) {
            return true;
        }
        String ownIssuer = issuer.replace(TENANT_PLACEHOLDER, String.valueOf(claims.get("tid")));
        String claimedIssuer = String.valueOf(claims.get("iss"));
        Matcher version1 = ENTRA_VERSION_1_ISSUER.matcher(claimedIssuer);
        return ownIssuer.equals(claimedIssuer)
                || (isListed && version1.matches() && ownIssuer.endsWith("/" + version1.group(1) + "/v2.0"));
    }

    boolean hasSigned(SignedToken token) {
        try {
            return check.verifySignature(token);
        } catch (JOSEException | GeneralSecurityException | RuntimeException e) {
            // Verifiers throw for a signature of the wrong length or format.
            return false;
        }
    }
}
