package io.sentinelsync.rules.compiler;

import java.util.Locale;

/** A token as written, and its character offset in the query. */
record SqlToken(String image, int offset) {
    boolean hasImage(String expectedImage) {
        return image.equalsIgnoreCase(expectedImage);
    }

    boolean isQuotedIdentifier() {
        return image.startsWith("\"");
    }

    boolean isStringLiteral() {
        return image.startsWith("'");
    }

    /** Returns the content of a quoted identifier or a string literal. */
    String removeQuotes() {
        String quote = image.substring(0, 1);
        return image.substring(1, image.length() - 1).replace(quote + quote, quote);
    }

    /** Returns the identifier, in lower case unless it is quoted. */
    String getName() {
        return isQuotedIdentifier() ? removeQuotes() : image.toLowerCase(Locale.ROOT);
    }

    boolean isCaseFolded() {
        return !isQuotedIdentifier() && !image.equals(getName());
    }

    /** Returns an identifier that is matched against data, where case folding would silently match nothing. */
    String getExactName() {
        if (isCaseFolded()) {
            throw createError(
                    "The unquoted name %s is ambiguous, because SQL converts it to lower case. Write \"%s\" in double quotes, or %s."
                            .formatted(image, image, getName()));
        }
        return getName();
    }

    QueryException createError(String message) {
        return new QueryException(offset, message);
    }
}
