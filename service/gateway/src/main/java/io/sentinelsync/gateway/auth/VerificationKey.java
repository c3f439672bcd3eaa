package io.sentinelsync.gateway.auth;

import com.google.common.collect.ImmutableMap;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSObject;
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
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A JWK prepared for verification. Thread-safe.
 *
 * @param issuer the JWK's member {@code issuer}, with which Microsoft Entra ID restricts the tokens that a key may sign
 */
record VerificationKey(
        @Nullable String keyId, @Nullable String issuer, Set<JWSAlgorithm> algorithms, SignatureCheck check) {
    private static final Logger LOG = LoggerFactory.getLogger(VerificationKey.class);
    /** Stands for the claim {@code tid} in the issuer of a key that signs for every tenant. */
    private static final String TENANT_PLACEHOLDER = "{tenantid}";

    /** The DER prefixes of SubjectPublicKeyInfo (RFC 8410), which the raw public key follows. */
    private static final ImmutableMap<Curve, String> EDWARDS_KEY_PREFIXES =
            ImmutableMap.of(Curve.Ed25519, "302a300506032b6570032100", Curve.Ed448, "3043300506032b6571033a00");

    interface SignatureCheck {
        boolean verifySignature(JWSObject token) throws JOSEException, GeneralSecurityException;
    }

    /** Parses one JWK, or a JWK set with at least one supported key, from the configuration. */
    static List<VerificationKey> parseInlineKeys(String json) {
        try {
            Map<String, Object> object = JSONObjectUtils.parse(json);
            List<VerificationKey> keys = object.containsKey("keys")
                    ? parseKeySet(object, key -> true, "an inline JWK set")
                    : List.of(createKey(JWK.parse(object), object));
            if (keys.isEmpty()) {
                throw new JOSEException("The set has no supported key.");
            }
            return keys;
        } catch (ParseException | JOSEException | GeneralSecurityException e) {
            throw new ServiceException(CoreError.INVALID_ARGUMENT, "An inline JWK is invalid: " + e.getMessage(), e);
        }
    }

    /** Returns the keys of {@code keySet} that pass {@code filter}, and skips unsupported ones (RFC 7517, section 5). */
    static List<VerificationKey> parseKeySet(Map<String, Object> keySet, Predicate<JWK> filter, String origin)
            throws ParseException {
        List<Object> elements = JSONObjectUtils.getJSONArray(keySet, "keys");
        if (elements == null) {
            throw new ParseException("The JWK set lacks the member \"keys\".", 0);
        }
        List<VerificationKey> keys = new ArrayList<>();
        for (int index = 0; index < elements.size(); index++) {
            try {
                @SuppressWarnings("unchecked") // A JSON object has string keys, and another value fails the cast.
                Map<String, Object> members = (Map<String, Object>) elements.get(index);
                JWK key = JWK.parse(members);
                if (filter.test(key)) {
                    keys.add(createKey(key, members));
                }
            } catch (ParseException | JOSEException | GeneralSecurityException | RuntimeException e) {
                LOG.warn("Ignoring the key at index={} of {}: {}", index, origin, e.getMessage());
            }
        }
        return keys;
    }

    private static VerificationKey createKey(JWK key, Map<String, Object> members)
            throws ParseException, JOSEException, GeneralSecurityException {
        String issuer = JSONObjectUtils.getString(members, "issuer");
        if (key instanceof OctetKeyPair keyPair) {
            return new VerificationKey(
                    key.getKeyID(),
                    issuer,
                    restrictAlgorithms(key, JWSAlgorithm.Family.ED),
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
                token -> token.verify(verifier));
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
            if (!new CriticalHeaderParamsDeferral().headerPasses(token.getHeader())) {
                return false;
            }
            Signature signature = Signature.getInstance("EdDSA");
            signature.initVerify(publicKey);
            signature.update(token.getSigningInput());
            return signature.verify(token.getSignature().decode());
        };
    }

    boolean isMultiTenant() {
        return issuer != null && issuer.contains(TENANT_PLACEHOLDER);
    }

    boolean allowsIssuer(Map<String, Object> claims) {
        return issuer == null
                || issuer.replace(TENANT_PLACEHOLDER, String.valueOf(claims.get("tid")))
                        .equals(claims.get("iss"));
    }

    boolean hasSigned(JWSObject token) {
        try {
            return check.verifySignature(token);
        } catch (JOSEException | GeneralSecurityException e) {
            // Verifiers throw for a signature of the wrong length or format.
            return false;
        }
    }
}
