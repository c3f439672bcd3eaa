package io.sentinelsync.gateway.auth;

import com.google.common.collect.ImmutableMap;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.MACVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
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
import org.jspecify.annotations.Nullable;

/** A JWK prepared for verification. Thread-safe. */
record VerificationKey(@Nullable String keyId, Set<JWSAlgorithm> algorithms, SignatureCheck check) {
    /** The DER prefixes of SubjectPublicKeyInfo (RFC 8410), which the raw public key follows. */
    private static final ImmutableMap<Curve, String> EDWARDS_KEY_PREFIXES =
            ImmutableMap.of(Curve.Ed25519, "302a300506032b6570032100", Curve.Ed448, "3043300506032b6571033a00");

    interface SignatureCheck {
        boolean verifySignature(JWSObject token) throws JOSEException, GeneralSecurityException;
    }

    /** Parses one JWK or a JWK set from the configuration. */
    static List<VerificationKey> parseInlineKeys(String json) {
        try {
            Map<String, Object> object = JSONObjectUtils.parse(json);
            List<VerificationKey> keys = new ArrayList<>();
            for (JWK key : object.containsKey("keys") ? JWKSet.parse(object).getKeys() : List.of(JWK.parse(object))) {
                keys.add(fromJwk(key));
            }
            return keys;
        } catch (ParseException | JOSEException | GeneralSecurityException e) {
            throw new ServiceException(CoreError.INVALID_ARGUMENT, "An inline JWK is invalid: " + e.getMessage(), e);
        }
    }

    static VerificationKey fromJwk(JWK key) throws JOSEException, GeneralSecurityException {
        if (key instanceof OctetKeyPair keyPair) {
            return restrictAlgorithms(key, JWSAlgorithm.Family.ED, createEdwardsCheck(keyPair));
        }
        JWSVerifier verifier;
        if (key instanceof RSAKey rsaKey) {
            verifier = new RSASSAVerifier(rsaKey);
        } else if (key instanceof ECKey ecKey) {
            verifier = new ECDSAVerifier(ecKey);
        } else {
            verifier = new MACVerifier(key.toOctetSequenceKey());
        }
        return restrictAlgorithms(key, verifier.supportedJWSAlgorithms(), token -> token.verify(verifier));
    }

    private static VerificationKey restrictAlgorithms(JWK key, Set<JWSAlgorithm> supported, SignatureCheck check)
            throws JOSEException {
        if (key.getAlgorithm() == null) {
            return new VerificationKey(key.getKeyID(), supported, check);
        }
        JWSAlgorithm algorithm = JWSAlgorithm.parse(key.getAlgorithm().getName());
        if (!supported.contains(algorithm)) {
            throw new JOSEException("alg=%s does not suit the type or length of the key with kid=%s."
                    .formatted(algorithm, key.getKeyID()));
        }
        return new VerificationKey(key.getKeyID(), Set.of(algorithm), check);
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
            Signature signature = Signature.getInstance("EdDSA");
            signature.initVerify(publicKey);
            signature.update(token.getSigningInput());
            return signature.verify(token.getSignature().decode());
        };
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
