package io.sentinelsync.control.clients;

import io.sentinelsync.core.BinaryReader;
import io.sentinelsync.core.BinaryWriter;
import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.Texts;
import io.sentinelsync.stream.ObservedRequest;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Identifies one device of one user by the hashes of their IDs. A user's stored keys are adjacent. */
public record ClientKey(long userKey, long deviceKey) {
    private static final int MAX_USER_ID_LENGTH = 256;
    private static final Pattern TRUNCATED_USER_ID = Pattern.compile("(?s).{100,}\\.\\.\\.#(\\p{XDigit}{16})");

    /** Returns the ID that the list shows. A truncated one ends with the user's key, by which {@link #parseUserKey} finds it. */
    static String truncateUserId(String userId) {
        return userId.length() <= MAX_USER_ID_LENGTH
                ? userId
                : Texts.truncateText(userId, MAX_USER_ID_LENGTH) + "#"
                        + HexFormat.of().toHexDigits(ObservedRequest.computeUserKey(userId));
    }

    /** {@code userId} is a whole ID or a result of {@link #truncateUserId}. */
    static long parseUserKey(String userId) {
        Matcher truncated = TRUNCATED_USER_ID.matcher(userId);
        return truncated.matches()
                ? HexFormat.fromHexDigitsToLong(truncated.group(1))
                : ObservedRequest.computeUserKey(userId);
    }

    public static ClientKey fromIds(String userId, String clientId) {
        return new ClientKey(
                ObservedRequest.computeUserKey(userId), Bytes.fromUtf8(clientId).computeHash());
    }

    static ClientKey readFrom(BinaryReader reader) {
        return new ClientKey(reader.readLong(), reader.readLong());
    }

    BinaryWriter writeTo(BinaryWriter writer) {
        return writer.writeLong(userKey).writeLong(deviceKey);
    }

    byte[] toArray() {
        return writeTo(new BinaryWriter(2 * Long.BYTES)).toArray();
    }
}
