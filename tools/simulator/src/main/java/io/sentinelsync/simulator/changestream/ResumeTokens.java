package io.sentinelsync.simulator.changestream;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.BaseEncoding;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.simulator.query.RawDocuments;
import io.sentinelsync.simulator.query.ServerCode;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Base64;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;

/**
 * Encrypts log positions into tokens. A token is one AES block, so tokens reveal no order, and the nonce makes one
 * event's token differ between cursors. The key is public: it hides the order and protects nothing. Not thread-safe.
 */
final class ResumeTokens {
    private static final SecretKeySpec KEY = new SecretKeySpec("simulator-tokens".getBytes(UTF_8), "AES");
    private static final int BLOCK_BYTES = 16;
    private static final int TEXT_BYTES = 24;
    /** Identifies a well-formed token of format version 1. */
    private static final int FORMAT_MARKER = 0xA501;

    private static final String DATA_FIELD = "_data";
    private static final Bytes ID_TEMPLATE = RawDocuments.encodeElement(
            RawDocuments.ID_FIELD, new BsonDocument(DATA_FIELD, new BsonString("=".repeat(TEXT_BYTES))));

    /**
     * What a token contains.
     *
     * @param commitIndex the last commit that the cursor had passed
     * @param stateVersion the state's version when the cursor opened; faults after it apply to the token
     */
    record Position(long commitIndex, int stateVersion, int nonce) {}

    private final Cipher encryptor = createCipher(Cipher.ENCRYPT_MODE);
    private final byte[] plainBlock = new byte[BLOCK_BYTES];
    private final ByteBuffer plainBuffer = ByteBuffer.wrap(plainBlock);
    private final byte[] encryptedBlock = new byte[BLOCK_BYTES];
    private final byte[] text = new byte[TEXT_BYTES];
    private final byte[] idElement = ID_TEMPLATE.toArray().clone();

    /** Returns the {@code _id} element of an event, which is valid until the next call. */
    Bytes encodeIdElement(long commitIndex, Position origin) {
        encodeText(commitIndex, origin);
        // The terminators of the string and of the token document follow the text.
        System.arraycopy(text, 0, idElement, idElement.length - TEXT_BYTES - 2, TEXT_BYTES);
        return Bytes.wrap(idElement);
    }

    BsonDocument encodeToken(long commitIndex, Position origin) {
        encodeText(commitIndex, origin);
        return new BsonDocument(DATA_FIELD, new BsonString(new String(text, UTF_8)));
    }

    /** Rejects invalid tokens with Azure's codes. */
    static Position decodeToken(BsonValue token) {
        if (!(token instanceof BsonDocument document)) {
            throw ServerCode.TYPE_MISMATCH.createError(
                    "A resume token must be a document, found %s.", token.getBsonType());
        }
        if (!(document.get(DATA_FIELD) instanceof BsonString data)) {
            throw ServerCode.LOCATION40647.createError("The resume token has no string field _data.");
        }
        byte[] encrypted = BaseEncoding.base64().canDecode(data.getValue())
                ? BaseEncoding.base64().decode(data.getValue())
                : new byte[0];
        byte[] plain = new byte[BLOCK_BYTES];
        if (encrypted.length == BLOCK_BYTES) {
            transformBlock(createCipher(Cipher.DECRYPT_MODE), encrypted, plain);
        }
        ByteBuffer fields = ByteBuffer.wrap(plain);
        long markedIndex = fields.getLong();
        if ((markedIndex & 0xFFFF) != FORMAT_MARKER) {
            throw ServerCode.BAD_VALUE.createError("The resume token is malformed.");
        }
        return new Position(markedIndex >>> Short.SIZE, fields.getInt(), fields.getInt());
    }

    private void encodeText(long commitIndex, Position origin) {
        plainBuffer
                .clear()
                .putLong(commitIndex << Short.SIZE | FORMAT_MARKER)
                .putInt(origin.stateVersion())
                .putInt(origin.nonce());
        transformBlock(encryptor, plainBlock, encryptedBlock);
        Base64.getEncoder().encode(encryptedBlock, text);
    }

    private static void transformBlock(Cipher cipher, byte[] input, byte[] output) {
        try {
            cipher.update(input, 0, BLOCK_BYTES, output);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("Cannot transform a token block.", e);
        }
    }

    @SuppressWarnings("InsecureCryptoUsage") // A single block needs no chaining.
    private static Cipher createCipher(int mode) {
        try {
            Cipher cipher = Cipher.getInstance("AES/ECB/NoPadding");
            cipher.init(mode, KEY);
            return cipher;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("The JDK does not provide AES.", e);
        }
    }
}
