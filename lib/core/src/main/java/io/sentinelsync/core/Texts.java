package io.sentinelsync.core;

/** Operations on text that comes from users. */
public final class Texts {
    private static final String ELLIPSIS = "...";

    private Texts() {}

    /** Returns at most {@code maxLength} characters. A truncated text ends with an ellipsis, and never in half of a surrogate pair. */
    public static String truncateText(String text, int maxLength) {
        if (text.length() <= maxLength) {
            return text;
        }
        int end = maxLength - ELLIPSIS.length();
        return text.substring(0, Character.isLowSurrogate(text.charAt(end)) ? end - 1 : end) + ELLIPSIS;
    }
}
