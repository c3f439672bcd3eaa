package io.sentinelsync.gateway.transport;

import io.sentinelsync.core.Bytes;
import io.sentinelsync.core.ServiceException;
import io.sentinelsync.gateway.protocol.Deflate;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Inflates the messages of one WebSocket. Calls must not overlap.
 *
 * <p>The event loop's work is proportional to the bytes that the client sends: beyond SETUP and the stream request, the messages
 * together may expand by only a small factor.
 *
 * <p>Some clients ignore {@code client_no_context_takeover}. Such a client refers to an earlier message within its first few, whose
 * headers repeat each other. So the window is kept for those, and afterwards only if one of them has needed it.
 */
final class MessageInflater {
    private static final int WINDOW_BYTES = 32 * 1024;

    /** SETUP, the stream request, and two credits or keepalives. */
    private static final int PROBED_MESSAGE_COUNT = 4;

    /** Credits and keepalives have at most 14 bytes, and no compressed message has fewer than 3. */
    private static final int MAX_EXPANSION_FACTOR = 8;

    private static final byte[] NO_HISTORY = new byte[0];

    /** Ends with the window. It holds up to two windows, so that a small message does not copy a whole one. */
    private byte[] history = NO_HISTORY;

    private int historyLength;
    private long messageCount;
    private boolean usesWindow;
    private long availableBytes = 2L * UploadLimiter.MAX_ANONYMOUS_BYTES;

    /** Counts a message of {@code compressedBytes}, and returns the size to which the event loop may inflate it. */
    int admitMessage(int compressedBytes) {
        availableBytes += (long) MAX_EXPANSION_FACTOR * compressedBytes;
        return (int) Math.min(UploadLimiter.MAX_ANONYMOUS_BYTES, availableBytes);
    }

    /** Like {@link Deflate#inflateMessage}. After a result of null, the same message can be inflated with a higher limit. */
    @Nullable
    Bytes inflateMessage(Bytes message, int maxBytes) {
        Bytes content = inflateWithWindowIfNeeded(message, maxBytes);
        if (content != null) {
            availableBytes =
                    Math.max(0, availableBytes - Math.min(content.length(), UploadLimiter.MAX_ANONYMOUS_BYTES));
            if (usesWindow || messageCount < PROBED_MESSAGE_COUNT) {
                appendHistory(content);
            }
        }
        return content;
    }

    /** Must follow each message, compressed or not. */
    void finishMessage() {
        if (++messageCount == PROBED_MESSAGE_COUNT && !usesWindow) {
            history = NO_HISTORY;
            historyLength = 0;
        }
    }

    private @Nullable Bytes inflateWithWindowIfNeeded(Bytes message, int maxBytes) {
        if (!usesWindow) {
            try {
                return Deflate.inflateMessage(message, Bytes.EMPTY, maxBytes);
            } catch (ServiceException e) {
                if (historyLength == 0) {
                    throw e;
                }
                usesWindow = true;
            }
        }
        int windowLength = Math.min(WINDOW_BYTES, historyLength);
        return Deflate.inflateMessage(
                message, Bytes.wrap(history, historyLength - windowLength, windowLength), maxBytes);
    }

    private void appendHistory(Bytes content) {
        int addedLength = Math.min(WINDOW_BYTES, content.length());
        if (historyLength + addedLength > history.length) {
            int keptLength = Math.min(historyLength, WINDOW_BYTES - addedLength);
            int startIndex = historyLength - keptLength;
            history = Arrays.copyOfRange(
                    history, startIndex, startIndex + (usesWindow ? 2 : 1) * (keptLength + addedLength));
            historyLength = keptLength;
        }
        System.arraycopy(
                content.array(),
                content.offset() + content.length() - addedLength,
                history,
                historyLength,
                addedLength);
        historyLength += addedLength;
    }
}
