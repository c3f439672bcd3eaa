package io.sentinelsync.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.Header;
import com.nimbusds.jose.JOSEObject;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jose.util.JSONObjectUtils;
import java.text.ParseException;
import java.util.Map;
import java.util.Set;

/**
 * A JWT whose signature is not yet verified.
 *
 * @param header has only the parameters that verification uses. Nimbus's {@code SignedJWT} would validate all of them, and
 *     refuse a token for a malformed {@code jku} that nobody reads
 */
record SignedToken(JWSHeader header, Payload payload, Base64URL signature) {
    private static final Set<String> USED_PARAMETERS = Set.of("alg", "kid", "crit", "b64");

    static SignedToken parse(String text) throws ParseException {
        Base64URL[] parts = JOSEObject.split(text);
        if (parts.length != 3 || parts[2].toString().isEmpty()) {
            throw new ParseException("Expected a header, a payload and a signature.", 0);
        }
        Map<String, Object> parameters = parseObject(parts[0].decodeToString(), Header.MAX_HEADER_STRING_LENGTH);
        JWSHeader header = JWSHeader.parse(VerificationKey.selectMembers(parameters, USED_PARAMETERS), parts[0]);
        if (!header.isBase64URLEncodePayload()) {
            throw new ParseException("A JWT cannot have b64=false.", 0);
        }
        return new SignedToken(header, new Payload(parts[1]), parts[2]);
    }

    /** Nimbus returns null for the JSON text {@code null}, and throws for every other value that is no object. */
    static Map<String, Object> parseObject(String json, int maxLength) throws ParseException {
        Map<String, Object> object = JSONObjectUtils.parse(json, maxLength);
        if (object == null) {
            throw new ParseException("Expected a JSON object, found null.", 0);
        }
        return object;
    }

    /** Returns the header and the payload as they were received. */
    byte[] getSigningInput() {
        return (header.getParsedBase64URL() + "." + payload.toBase64URL()).getBytes(UTF_8);
    }
}
